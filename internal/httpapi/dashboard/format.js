const countFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const shortFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });

/** @param {number} count */
export function formatCount(count) {
  return countFormat.format(count);
}

/**
 * @param {number} count
 * @param {string} noun
 */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} bytes */
export function formatBytes(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"]; // as in the server's messages
  const exponent = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), units.length - 1);
  return `${shortFormat.format(Math.round(bytes) / 1024 ** exponent)} ${units[exponent]}`;
}

/** @param {number} bytesPerSecond */
export function formatRate(bytesPerSecond) {
  return `${formatBytes(bytesPerSecond)}/s`;
}

/** @param {number} milliseconds */
export function formatLatency(milliseconds) {
  return `${shortFormat.format(milliseconds)} ms`;
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  if (seconds < 90) return `${Math.ceil(seconds)} s`;
  if (seconds < 5400) return `${Math.round(seconds / 60)} min`;
  return `${(seconds / 3600).toFixed(1)} h`;
}

/** @param {Date} time */
export function formatTime(time) {
  return time.toLocaleTimeString("en-GB");
}

/**
 * Adds the date unless it is today's.
 * @param {string} timestamp in RFC 3339
 */
export function formatTimestamp(timestamp) {
  const time = new Date(timestamp);
  if (time.toDateString() === new Date().toDateString()) return formatTime(time);
  return `${time.toLocaleDateString("en-GB", { day: "numeric", month: "short" })} ${formatTime(time)}`;
}

/**
 * Joins short phrases so that a line breaks only between them.
 * @param {string[]} facts
 */
export function formatFacts(facts) {
  return facts.map((fact) => fact.replaceAll(" ", "\u00a0")).join(" · ");
}
