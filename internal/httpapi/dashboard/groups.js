import { createElement, getElement } from "./dom.js";
import { formatBytes, formatCount, formatRate } from "./format.js";

// Only one page is in the document, so the cost of drawing does not grow with the cluster.
const pageRowCount = 50;

/** The health values, worst first, with their tones. */
const healthTones = new Map([["leaderless", "bad"], ["at_risk", "warning"], ["degraded", "warning"], ["moving", "busy"], ["healthy", "good"]]);

/** The searchable list of groups, unhealthy ones first. */
export class GroupTable {
  /** @type {Group[]} */
  #groups = [];
  #pageIndex = 0;
  #search = /** @type {HTMLInputElement} */ (getElement("search"));

  constructor() {
    this.#search.addEventListener("input", () => this.#showPage(0));
    getElement("previous-page").addEventListener("click", () => this.#showPage(this.#pageIndex - 1));
    getElement("next-page").addEventListener("click", () => this.#showPage(this.#pageIndex + 1));
  }

  /** @param {Group[]} groups */
  setGroups(groups) {
    const healthOrder = [...healthTones.keys()];
    this.#groups = groups.toSorted((a, b) => healthOrder.indexOf(a.health) - healthOrder.indexOf(b.health) || a.id - b.id);
    this.#showPage(this.#pageIndex);
  }

  /** @param {number} pageIndex */
  #showPage(pageIndex) {
    const terms = this.#search.value.toLowerCase().split(/\s+/);
    const matches = this.#groups.filter((group) => terms.every((term) => matchesTerm(group, term)));
    const lastPageIndex = Math.max(Math.ceil(matches.length / pageRowCount) - 1, 0);
    this.#pageIndex = Math.min(pageIndex, lastPageIndex);
    const start = this.#pageIndex * pageRowCount;
    const page = matches.slice(start, start + pageRowCount);
    getElement("groups").replaceChildren(...page.map(createRow));
    getElement("group-count").textContent = page.length
      ? `${formatCount(start + 1)}–${formatCount(start + page.length)} of ${formatCount(matches.length)}`
      : "none found";
    getElement("previous-page").toggleAttribute("disabled", this.#pageIndex === 0);
    getElement("next-page").toggleAttribute("disabled", this.#pageIndex === lastPageIndex);
  }
}

/**
 * @param {Group} group
 * @param {string} term
 */
function matchesTerm(group, term) {
  return (
    group.name.toLowerCase().includes(term) ||
    group.health.includes(term) ||
    term === `leader:${group.leader}` ||
    (group.voters ?? []).some((node) => term === `node:${node}`)
  );
}

/**
 * @param {Group} group
 * @param {number} node
 */
function createReplica(group, node) {
  const condition = node === group.leader ? "leader" : group.in_step?.includes(node) ? "" : "behind";
  return createElement("span", `replica ${condition}`, String(node));
}

/** @param {Group} group */
function createRow(group) {
  const figures = [formatCount(group.term), formatCount(group.log_end), formatBytes(group.stored_bytes), formatRate(group.bytes_per_second)];
  return createElement(
    "tr", "",
    createElement("td", "", group.name),
    createElement("td", "", createElement("span", `badge ${healthTones.get(group.health)}`, group.health.replace("_", " "))),
    createElement("td", "", ...(group.voters ?? []).map((node) => createReplica(group, node))),
    ...figures.map((figure) => createElement("td", "number", group.leader < 0 ? "–" : figure)),
  );
}
