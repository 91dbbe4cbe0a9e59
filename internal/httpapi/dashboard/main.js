import { createCharts } from "./charts.js";
import { getElement } from "./dom.js";
import { GroupTable } from "./groups.js";
import { SampleHistory } from "./history.js";
import { renderLeaderChanges, renderStatus } from "./status.js";

const requestTimeoutMillis = 10_000;

/** @type {Map<string, string>} the latest failure of each path that is failing */
const failures = new Map();

/** @param {string} path */
async function fetchAdmin(path) {
  // A page whose URL holds a password may not fetch relative to it.
  const url = new URL(`v1/admin/${path}`, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(requestTimeoutMillis) });
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}

function renderFailures() {
  const [message] = failures.values();
  const notice = getElement("connection-error");
  notice.hidden = failures.size === 0;
  notice.textContent = `This node does not answer (${message}). The figures below are out of date. Any other node serves the same page.`;
  document.body.classList.toggle("is-stale", failures.size > 0);
}

/**
 * Requests path forever, one request at a time, while the page is visible.
 * @param {string} path
 * @param {number} intervalMillis
 * @param {(body: any) => void} render
 */
async function pollAdmin(path, intervalMillis, render) {
  for (;;) {
    if (!document.hidden) {
      try {
        render(await fetchAdmin(path));
        failures.delete(path);
      } catch (error) {
        failures.set(path, error instanceof Error ? error.message : String(error));
      }
      renderFailures();
    }
    await new Promise((resolve) => setTimeout(resolve, intervalMillis));
  }
}

const sampleHistory = new SampleHistory();
const charts = createCharts();
const groupTable = new GroupTable();

pollAdmin("cluster/summary", 1000, (summary) => {
  sampleHistory.addSummary(summary);
  charts.forEach((chart) => chart.setSamples(sampleHistory.samples));
});
pollAdmin("cluster/status", 2000, renderStatus);
pollAdmin("groups", 4000, (response) => groupTable.setGroups(response.groups ?? []));
pollAdmin("cluster/leader-changes", 4000, renderLeaderChanges);
