import { createElement, getElement } from "./dom.js";
import { formatBytes, formatCount, formatFacts, formatQuantity, formatRate } from "./format.js";

/** The warnings that do not end without an operator. */
const urgentWarningKinds = new Set(["disk_filling", "consumer_behind", "rack_majority"]);

/** @param {ClusterStatus} status */
export function getHealth(status) {
  // The count of leaderless groups includes the metadata group, and group_count does not.
  const leaderlessDataCount = status.leaderless_group_count - Number(status.metadata_leader < 0);
  if (status.leaderless_group_count) return { label: leaderlessDataCount < status.group_count ? "Partly unavailable" : "Unavailable", tone: "bad" };
  if (status.is_healthy) return { label: "Healthy", tone: "good" };
  return { label: formatQuantity(status.problems?.length ?? 0, "problem"), tone: "warning" };
}

/** @param {ClusterStatus} status */
export function renderStatus(status) {
  const nodes = status.nodes ?? [];
  const problems = status.problems ?? [];
  const { tone } = getHealth(status);
  getElement("cluster").textContent = formatFacts([
    `${nodes.filter((node) => node.is_alive).length} of ${formatQuantity(nodes.length, "node")} up`,
    formatQuantity(status.topic_count, "topic"),
    formatQuantity(status.group_count, "group"),
    `served by node ${status.answered_by}`,
  ]);
  getElement("problems").replaceChildren(
    ...problems.map((problem) => createElement("li", `notice ${tone}`, problem.message)),
    ...(status.warnings ?? []).map((warning) => createElement("li", `notice ${urgentWarningKinds.has(warning.kind) ? "warning" : "busy"}`, warning.message)),
  );
  const racks = [...new Set(nodes.map((node) => node.rack))].sort((a, b) => a.localeCompare(b, "en", { numeric: true }));
  getElement("racks").replaceChildren(...racks.map((rack) => createRack(rack, nodes.filter((node) => node.rack === rack))));
}

/**
 * @param {string} rack
 * @param {NodeStatus[]} nodes
 */
function createRack(rack, nodes) {
  const title = createElement("h2", "", createElement("span", "muted", "Rack "), rack || "(none)");
  return createElement("section", "card", title, createElement("div", "nodes", ...nodes.map(createNode)));
}

/**
 * @param {NodeStatus} node
 * @returns {[label: string, tone: string]}
 */
function getNodeCondition(node) {
  if (!node.is_alive) return ["down", "bad"];
  if (node.is_overloaded) return ["overloaded", "warning"];
  if (!node.is_ready) return node.catch_up.replica_count ? ["catching up", "busy"] : ["not ready", "warning"];
  if (node.state !== "active") return [node.state, "warning"];
  if (node.is_quarantined) return ["quarantined", "busy"];
  return ["in step", "good"];
}

/** @param {NodeStatus} node */
function describeNode(node) {
  if (!node.is_alive) return [`${formatQuantity(node.placed_count, "replica")} offline`, node.http_address];
  const { replica_count, remaining_bytes, bytes_per_second } = node.catch_up;
  // A node that is catching up syncs its replicas together at the end, so until then none is in step.
  const [count, label] = replica_count ? [replica_count, "to fetch"] : [node.in_step_count, "in step"];
  return [
    `${formatCount(count)}/${formatCount(node.replica_count)} ${label} · leads ${formatCount(node.leader_count)}`,
    replica_count ? `${formatBytes(remaining_bytes)} left · ${formatRate(bytes_per_second)}` : `${formatBytes(node.disk_free_bytes)} free`,
  ];
}

/** @param {NodeStatus} node */
function createNode(node) {
  const [label, tone] = getNodeCondition(node);
  const title = createElement("div", "node-title", `Node ${node.id}`, createElement("span", "badge", label));
  const progress = createElement("progress", "");
  progress.ariaLabel = "Replicas in step";
  progress.max = Math.max(node.replica_count, 1);
  progress.value = node.in_step_count;
  const element = createElement("div", `node ${tone}`, title, progress, ...describeNode(node).map((line) => createElement("div", "muted", line)));
  element.title = `${node.http_address} ${node.version}`;
  return element;
}
