import { createDetailLink, createElement, getElement } from "./dom.js";
import { formatBytes, formatCount, formatRate } from "./format.js";
import { createNumberColumn, SortableTable } from "./table.js";

/** The health values, worst first, with their tones. */
const healthTones = new Map([["leaderless", "bad"], ["at_risk", "warning"], ["degraded", "warning"], ["moving", "busy"], ["healthy", "good"]]);
const healthOrder = [...healthTones.keys()];

/** @param {"term" | "log_end" | "stored_bytes" | "records_per_second" | "bytes_per_second"} field */
function selectLeaderField(field) {
  return (/** @type {Group} */ group) => (group.leader < 0 || group.is_unreported ? null : group[field]);
}

/** @type {import("./table.js").Column<Group>[]} */
const columns = [
  { title: "Group", className: "name", getSortKey: (group) => group.name, createContent: (group) => createDetailLink("group", group.name) },
  { title: "Health", className: "", getSortKey: (group) => healthOrder.indexOf(group.health), createContent: createHealthBadge },
  { title: "Replicas", className: "secondary", createContent: createReplicas },
  createNumberColumn("Term", selectLeaderField("term"), formatCount, "secondary"),
  createNumberColumn("Log end", selectLeaderField("log_end"), formatCount, "secondary"),
  createNumberColumn("Stored", selectLeaderField("stored_bytes"), formatBytes, "secondary"),
  createNumberColumn("Records/s", selectLeaderField("records_per_second"), formatCount),
  createNumberColumn("Rate", selectLeaderField("bytes_per_second"), formatRate, "secondary"),
];

/** The searchable list of groups. A group whose whole name is a search term comes first. */
export class GroupTable {
  /** @type {Group[]} */
  #groups = [];
  #table = new SortableTable("group", columns, "Health");
  #search = /** @type {HTMLInputElement} */ (getElement("search"));

  constructor() {
    this.#search.addEventListener("input", () => this.#applySearch());
  }

  /** @param {Group[]} groups */
  setGroups(groups) {
    this.#groups = groups;
    const terms = this.#search.value.toLowerCase().split(/\s+/);
    const matches = groups.filter((group) => terms.every((term) => matchesTerm(group, term)));
    this.#table.setRows(matches, (group) => terms.includes(group.name.toLowerCase()));
  }

  /** @param {string} topic */
  showTopic(topic) {
    this.#search.value = `topic:${topic}`;
    this.#applySearch();
    getElement("groups-card").scrollIntoView({ block: "nearest" });
  }

  #applySearch() {
    this.setGroups(this.#groups);
    this.#table.showPage(0);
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
    term === `topic:${group.topic.toLowerCase()}` ||
    term === `leader:${group.leader}` ||
    (group.voters ?? []).some((node) => term === `node:${node}`)
  );
}

/** @param {Group} group */
export function createHealthBadge(group) {
  return createElement("span", `badge ${healthTones.get(group.health)}`, group.health.replace("_", " "));
}

/** @param {Group} group */
function createReplicas(group) {
  const replicas = (group.voters ?? []).map((node) => {
    const condition = node === group.leader ? "leader" : group.in_step?.includes(node) ? "" : "behind";
    return createElement("span", `replica ${condition}`, String(node));
  });
  return createElement("span", "", ...replicas);
}
