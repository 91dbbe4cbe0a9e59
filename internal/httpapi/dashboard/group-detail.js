import { createElement } from "./dom.js";
import { formatBytes, formatCount, formatFacts, formatRate } from "./format.js";
import { createHealthBadge } from "./groups.js";
import { createChangeTable } from "./leader-changes.js";
import { createNumberColumn, createTable } from "./table.js";

/** @param {GroupDetail} group */
export function createGroupDetail(group) {
  const hasLeader = group.replicas.some((replica) => replica.report?.role === "leader");
  const facts = [
    `term ${formatCount(group.term)}`, `log ${formatCount(group.log_start)} to ${formatCount(group.log_end)}`,
    `${formatBytes(group.stored_bytes)} stored`, `${formatCount(group.records_per_second)} records/s`, formatRate(group.bytes_per_second),
  ];
  /** @type {import("./table.js").Column<Replica>[]} */
  const replicaColumns = [
    { title: "Node", className: "", createContent: (replica) => String(replica.node) },
    { title: "Rack", className: "name secondary", createContent: (replica) => replica.rack },
    { title: "Role", className: "", createContent: (replica) => replica.report?.role ?? "–" },
    { title: "State", className: "name", createContent: describeReplica },
    createNumberColumn("Lag in offsets", (replica) => (hasLeader && replica.report ? replica.lag_offsets : null), formatCount),
  ];
  return [
    createElement("p", "", createHealthBadge(group), " ", hasLeader ? formatFacts(facts) : "No leader reports the log's end, so the lag is unknown."),
    createElement("h2", "", "Replicas"),
    createTable(replicaColumns, group.replicas),
    createElement("h2", "", "Leader changes ", createElement("span", "muted", "latest first")),
    createChangeTable(group.leader_changes.toReversed(), { title: "Term", className: "", createContent: (change) => `term ${change.term}` }),
  ];
}

/** @param {Replica} replica */
function describeReplica({ report }) {
  if (!report) return "no report";
  if (report.catch_up) return `catching up, ${formatBytes(report.catch_up.remaining_bytes)} left`;
  return report.is_in_step ? "in step" : "not in step";
}
