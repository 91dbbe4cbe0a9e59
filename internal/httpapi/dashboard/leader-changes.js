import { createDetailLink, createElement, getElement, replaceContent } from "./dom.js";
import { formatCount, formatQuantity, formatTimestamp } from "./format.js";
import { createTable } from "./table.js";

/**
 * @template {LeaderChange} Change
 * @param {Change[]} changes
 * @param {import("./table.js").Column<Change>} subjectColumn
 */
export function createChangeTable(changes, subjectColumn) {
  return createTable([
    { title: "Time", className: "muted", createContent: (change) => formatTimestamp(change.time) },
    subjectColumn,
    { title: "Leader", className: "", createContent: (change) => createElement("span", "replica leader", String(change.leader)) },
    { title: "Reason", className: "prose", createContent: createReason },
  ], changes);
}

/** @param {LeaderChange} change */
function createReason({ reason, detail = "" }) {
  return createElement("span", "", reason, " ", createElement("span", "muted", detail));
}

/** @param {LeaderChanges} response */
export function renderLeaderChanges({ changes, recent_counts, unreported_group_count }) {
  replaceContent(getElement("leader-changes"), [
    createChangeTable(changes ?? [], { title: "Group", className: "name", createContent: (change) => createDetailLink("group", change.group) }),
  ]);
  const counts = Object.entries(recent_counts ?? {}).sort(([, a], [, b]) => b - a);
  const badges = counts.map(([reason, count]) => createElement("span", "badge", `${reason} ${formatCount(count)}`));
  if (unreported_group_count) {
    badges.push(createElement("span", "badge warning", `history unavailable for ${formatQuantity(unreported_group_count, "group")}`));
  }
  getElement("change-counts").replaceChildren("Last 10 minutes:", ...(badges.length ? badges : [" none"]));
}
