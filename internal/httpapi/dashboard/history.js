const retainedSeconds = 600;
const windowSeconds = 5;
// Summaries are a second apart. An average over a longer interval would show traffic during an outage.
const maxIntervalSeconds = 2.5;

/**
 * What the nodes counted between two summaries.
 * @typedef {{endTime: number, seconds: number, recordCount: number, appendBytes: number, refusalCount: number, buckets: number[]}} Interval
 * @typedef {{latencyP99: number | null, latencyTarget: number, recordRate: number, byteRate: number, refusalRate: number, catchUp: CatchUp,
 *   missingNodeCount: number}} Sample
 * @typedef {{time: number, sample: Sample | null}} Point without a sample during a gap
 */

/** The server keeps no history, so the page derives one from consecutive summaries. */
export class SampleHistory {
  /** @type {Point[]} */
  points = [];
  /** @type {number[]} the nodes with replicas, whose backlog a summary lacks unless they answer */
  expectedNodeIDs = [];
  /** @type {Interval[]} */
  #window = [];
  /** @type {Summary | undefined} */
  #previous;

  /** @param {Summary} summary */
  addSummary(summary) {
    const previous = this.#previous;
    this.#previous = summary;
    if (!previous) return;
    const interval = subtractSummaries(summary, previous);
    if (interval.seconds <= 0) return;
    const time = interval.endTime;
    this.points = this.points.filter((point) => point.time > time - retainedSeconds);
    if (interval.seconds > maxIntervalSeconds) {
      this.#addGap(interval);
      return;
    }
    this.#window = [...this.#window.filter((earlier) => earlier.endTime > time - windowSeconds), interval];
    /** @param {(interval: Interval) => number} getValue */
    const sumWindow = (getValue) => this.#window.reduce((sum, each) => sum + getValue(each), 0);
    const seconds = sumWindow((each) => each.seconds);
    const buckets = interval.buckets.map((_, index) => sumWindow((each) => each.buckets[index]));
    const sample = {
      latencyP99: estimateQuantile(0.99, buckets, summary.latency_bounds_ms),
      latencyTarget: summary.latency_target_ms,
      recordRate: sumWindow((each) => each.recordCount) / seconds,
      byteRate: sumWindow((each) => each.appendBytes) / seconds,
      refusalRate: sumWindow((each) => each.refusalCount) / seconds,
      catchUp: summary.catch_up,
      missingNodeCount: this.expectedNodeIDs.filter((id) => !summary.nodes?.some((node) => node.id === id)).length,
    };
    this.points.push({ time, sample });
  }

  /** @param {Interval} interval */
  #addGap({ endTime, seconds }) {
    this.#window = [];
    for (let time = endTime - Math.min(seconds, retainedSeconds) + 1; time < endTime; time++) {
      this.points.push({ time, sample: null });
    }
  }
}

/**
 * Skips nodes that restarted in between, or that are missing from either summary.
 * @param {Summary} summary
 * @param {Summary} previous
 * @returns {Interval}
 */
function subtractSummaries(summary, previous) {
  const endTime = Date.parse(summary.time) / 1000;
  const interval = {
    endTime,
    seconds: endTime - Date.parse(previous.time) / 1000,
    recordCount: 0,
    appendBytes: 0,
    refusalCount: 0,
    buckets: Array(summary.latency_bounds_ms.length + 1).fill(0),
  };
  const previousNodes = new Map(previous.nodes?.map((node) => [node.id, node]));
  for (const node of summary.nodes ?? []) {
    const before = previousNodes.get(node.id);
    if (!before || before.uptime_seconds > node.uptime_seconds || before.record_count > node.record_count) continue;
    interval.recordCount += node.record_count - before.record_count;
    interval.appendBytes += node.append_bytes - before.append_bytes;
    interval.refusalCount += node.refusal_count - before.refusal_count;
    node.append_latency.forEach((count, index) => (interval.buckets[index] += count - before.append_latency[index]));
  }
  return interval;
}

/**
 * Interpolates within a bucket as Prometheus does. The unbounded bucket gives the last bound.
 * @param {number} quantile
 * @param {number[]} buckets
 * @param {number[]} bounds
 */
function estimateQuantile(quantile, buckets, bounds) {
  let rank = quantile * buckets.reduce((sum, count) => sum + count, 0);
  if (rank === 0) return null;
  for (const [index, upper] of bounds.entries()) {
    const lower = bounds[index - 1] ?? 0;
    if (rank <= buckets[index]) return lower + ((upper - lower) * rank) / buckets[index];
    rank -= buckets[index];
  }
  return bounds[bounds.length - 1];
}
