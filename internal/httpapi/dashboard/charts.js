import { createElement, getElement } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatLatency, formatQuantity, formatRate, formatTime } from "./format.js";

/**
 * @typedef {import("./history.js").Sample} Sample
 * @typedef {import("./history.js").Point} Point
 * @typedef {object} ChartSpecification
 * @property {string} id
 * @property {string} color a CSS variable
 * @property {number} minimumTop the least top of the vertical axis
 * @property {(sample: Sample) => number | null} getValue
 * @property {string} [nullText] shown for a sample without a value
 * @property {(sample: Sample) => number} [getLimit] drawn as a dashed line
 * @property {(value: number) => string} formatValue
 * @property {number[]} [tickSteps] the permitted distances between ticks; decimal by default
 * @property {(sample: Sample) => string} formatNote
 */

const chartHeight = 140;
const minimumSpanSeconds = 30;
// A tap moves the cursor, but no event follows that would remove it.
const tapCursorMillis = 3000;
const binarySteps = Array.from({ length: 51 }, (_, exponent) => 2 ** exponent);

/** @type {ChartSpecification[]} */
const specifications = [
  {
    id: "latency", color: "--blue", minimumTop: 1, formatValue: formatLatency,
    getValue: (sample) => sample.latencyP99,
    getLimit: (sample) => sample.latencyTarget,
    formatNote: (sample) => `target ${formatLatency(sample.latencyTarget)}`,
  },
  {
    id: "catch-up", color: "--teal", minimumTop: 2 ** 20, formatValue: formatRate, tickSteps: binarySteps,
    getValue: (sample) => sample.catchUp.bytes_per_second,
    formatNote: ({ catchUp }) => (catchUp.replica_count ? `into ${formatQuantity(catchUp.replica_count, "replica")}` : "no backfill"),
  },
  {
    id: "backlog", color: "--violet", minimumTop: 2 ** 20, formatValue: formatBytes, tickSteps: binarySteps,
    // Only a node itself knows what it lacks.
    getValue: ({ catchUp, missingNodeCount }) => (missingNodeCount && !catchUp.remaining_bytes ? null : catchUp.remaining_bytes),
    nullText: "unknown",
    formatNote: ({ catchUp, missingNodeCount }) => {
      if (missingNodeCount) return `without ${formatQuantity(missingNodeCount, "silent node")}`;
      return catchUp.estimated_seconds ? `about ${formatDuration(catchUp.estimated_seconds)} left` : "";
    },
  },
  {
    id: "append", color: "--muted", minimumTop: 10,
    formatValue: (value) => `${formatCount(value)}/s`,
    getValue: (sample) => sample.recordRate,
    formatNote: (sample) => formatRate(sample.byteRate) + (sample.refusalRate ? `, ${formatCount(sample.refusalRate)}/s refused` : ""),
  },
];

/** @param {string} variable */
function getColor(variable) {
  return getComputedStyle(document.documentElement).getPropertyValue(variable).trim();
}

/** A time series, under a figure that shows the latest sample or the one at the pointer. */
class Chart {
  /** @type {Point[]} */
  #points = [];
  #specification;
  #plot;

  /** @param {ChartSpecification} specification */
  constructor(specification) {
    this.#specification = specification;
    const container = getElement(`${specification.id}-chart`);
    const axis = { stroke: () => getColor("--muted"), font: "11px Inter, system-ui, sans-serif", ticks: { show: false } };
    const getSeriesColor = () => getColor(specification.color);
    const options = {
      width: container.clientWidth,
      height: chartHeight,
      padding: [8, 24, 0, 0],
      legend: { show: false },
      cursor: { y: false, drag: { x: false }, sync: { key: "time" } },
      hooks: { setCursor: [(/** @type {uPlot} */ plot) => this.#renderFigure(plot.cursor.idx)] },
      scales: {
        x: { range: () => this.#getTimeRange() },
        y: { range: (/** @type {uPlot} */ _, /** @type {number} */ _low, /** @type {number} */ high) => [0, Math.max(high * 1.15, specification.minimumTop)] },
      },
      axes: [
        { ...axis, size: 22, space: 70, grid: { show: false }, values: formatTicks((time) => formatTime(new Date(time * 1000))) },
        { ...axis, size: 68, space: 26, ...(specification.tickSteps && { incrs: specification.tickSteps }), grid: { stroke: () => getColor("--line"), width: 1 }, values: formatTicks(specification.formatValue) },
      ],
      series: [
        {},
        { stroke: getSeriesColor, fill: () => `color-mix(in srgb, ${getSeriesColor()} 14%, transparent)`, width: 2, points: { show: false } },
        { stroke: () => getColor("--bad"), dash: [6, 4], width: 1.5, points: { show: false } },
      ],
    };
    this.#plot = new uPlot(options, [[], [], []], container);
    new ResizeObserver(() => this.#plot.setSize({ width: container.clientWidth, height: chartHeight })).observe(container);
  }

  #getTimeRange() {
    const start = this.#points[0]?.time ?? Date.now() / 1000;
    return [start, Math.max(this.#points.at(-1)?.time ?? start, start + minimumSpanSeconds)];
  }

  /** @param {Point[]} points */
  setPoints(points) {
    const { getValue, getLimit = () => null } = this.#specification;
    this.#points = points;
    const series = [getValue, getLimit].map((getSeriesValue) => points.map(({ sample }) => sample && getSeriesValue(sample)));
    this.#plot.setData([points.map((point) => point.time), ...series]);
    this.#renderFigure(this.#plot.cursor.idx);
  }

  removeCursor() {
    this.#plot.setCursor({ left: -10, top: -10 });
  }

  /** @param {number | null | undefined} pointerIndex */
  #renderFigure(pointerIndex) {
    const { id, getValue, getLimit, formatValue, formatNote, nullText = "no appends" } = this.#specification;
    const point = this.#points.at(pointerIndex ?? -1);
    if (!point) return;
    const { time, sample } = point;
    const value = sample && getValue(sample);
    const text = value === null ? (sample ? nullText : "no data") : formatValue(value);
    const note = typeof pointerIndex === "number" || !sample ? `at ${formatTime(new Date(time * 1000))}` : formatNote(sample);
    const figure = getElement(`${id}-value`);
    figure.replaceChildren(text, createElement("span", "muted", note));
    figure.classList.toggle("bad", sample !== null && (value ?? 0) > (getLimit?.(sample) ?? Infinity));
  }
}

/** @param {(value: number) => string} formatValue */
function formatTicks(formatValue) {
  return (/** @type {uPlot} */ _, /** @type {number[]} */ ticks) => ticks.map(formatValue);
}

export function createCharts() {
  const charts = specifications.map((specification) => new Chart(specification));
  let cursorTimer = 0;
  getElement("charts-card").addEventListener("pointerup", (event) => {
    if (event.pointerType === "mouse") return;
    clearTimeout(cursorTimer);
    cursorTimer = setTimeout(() => charts.forEach((chart) => chart.removeCursor()), tapCursorMillis);
  });
  return charts;
}
