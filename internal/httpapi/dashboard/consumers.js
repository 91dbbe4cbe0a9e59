import { createDetailLink, createElement } from "./dom.js";
import { formatCount, formatFacts, formatQuantity, formatTimestamp } from "./format.js";
import { createNumberColumn, createTable, SortableTable } from "./table.js";

const maxPartitionRowCount = 100;
const stateTones = new Map([["Stable", "good"], ["PreparingRebalance", "busy"], ["CompletingRebalance", "busy"], ["Assigning", "busy"], ["Reconciling", "busy"]]);

/** @type {import("./table.js").Column<ConsumerGroup>[]} */
const groupColumns = [
  { title: "Name", className: "name", getSortKey: ({ name }) => name, createContent: ({ name }) => createDetailLink("consumer-group", name) },
  { title: "State", className: "", getSortKey: (group) => group.state, createContent: createStateBadge },
  createNumberColumn("Members", (group) => group.member_count, formatCount, "secondary"),
  { title: "Last commit", className: "number secondary", getSortKey: (group) => group.last_commit_time ?? "", createContent: formatLastCommit },
  { title: "Lag", className: "number", getSortKey: (group) => group.lag, createContent: formatLag },
];

export function createConsumerGroupTable() {
  return new SortableTable("consumer-group", groupColumns, "Lag");
}

/** @param {ConsumerGroup} group */
function createStateBadge({ state }) {
  return createElement("span", `badge ${stateTones.get(state) ?? ""}`, state.endsWith("Rebalance") ? "rebalancing" : state.toLowerCase());
}

/** @param {ConsumerGroup} group */
function formatLastCommit(group) {
  return group.last_commit_time ? formatTimestamp(group.last_commit_time) : "never";
}

/** @param {ConsumerGroup} group */
function formatLag(group) {
  if (!group.topics?.length) return "–";
  return (group.unreported_partition_count ? "≥ " : "") + formatCount(group.lag);
}

/** @param {ConsumerGroupDetail} group */
export function createConsumerGroupDetail(group) {
  const memberNames = new Map(group.members.map((member) => [member.id, `${member.client_id} at ${member.host}`]));
  /** @type {import("./table.js").Column<ConsumerPartition>[]} */
  const columns = [
    { title: "Partition", className: "name", createContent: ({ topic, partition }) => createDetailLink("group", `${topic}:${partition}`) },
    { title: "Member", className: "name", createContent: (partition) => memberNames.get(partition.member_id ?? "") ?? "–" },
    createNumberColumn("Committed", (partition) => partition.committed_offset, formatCount, "secondary"),
    createNumberColumn("Log end", (partition) => partition.log_end, formatCount, "secondary"),
    createNumberColumn("Lag", (partition) => partition.lag, formatCount),
  ];
  const facts = [
    `lag ${formatLag(group)}`, formatQuantity(group.member_count, "member"),
    `last commit ${formatLastCommit(group)}`, `coordinated by node ${group.coordinator}`,
  ];
  const partitions = group.partitions.toSorted((a, b) => (b.lag ?? -1) - (a.lag ?? -1)).slice(0, maxPartitionRowCount);
  const note = `${formatCount(partitions.length)} of ${formatCount(group.partitions.length)}, largest lag first`;
  return [
    createElement("p", "", createStateBadge(group), " ", formatFacts(facts)),
    createElement("h2", "", "Partitions ", createElement("span", "muted", note)),
    createTable(columns, partitions),
  ];
}
