import { createElement, getElement } from "./dom.js";
import { formatBytes, formatCount, formatQuantity, formatRate, formatTime } from "./format.js";

/** @param {ClusterStatus} status */
export function renderStatus(status) {
  const nodes = status.nodes ?? [];
  const problems = status.problems ?? [];
  const tone = status.leaderless_group_count > 0 ? "bad" : "warning";
  const health = getElement("health");
  health.className = `badge ${status.is_healthy ? "good" : tone}`;
  health.textContent = status.is_healthy ? "Healthy" : formatQuantity(problems.length, "problem");
  getElement("cluster").textContent = [
    `${nodes.filter((node) => node.is_alive).length} of ${formatQuantity(nodes.length, "node")} up`,
    formatQuantity(status.topic_count, "topic"),
    formatQuantity(status.group_count, "group"),
    `served by node ${status.answered_by}`,
  ].join(" · ");
  getElement("problems").replaceChildren(
    ...problems.map((problem) => createElement("li", `notice ${tone}`, problem.message)),
    ...(status.warnings ?? []).map((warning) => createElement("li", "notice busy", warning.message)),
  );
  const racks = [...new Set(nodes.map((node) => node.rack))].sort((a, b) => a.localeCompare(b, "en", { numeric: true }));
  getElement("racks").replaceChildren(...racks.map((rack) => createRack(rack, nodes.filter((node) => node.rack === rack))));
}

/**
 * @param {string} rack
 * @param {NodeStatus[]} nodes
 */
function createRack(rack, nodes) {
  const title = createElement("h2", "", createElement("span", "muted", "Rack "), rack);
  return createElement("section", "card", title, createElement("div", "nodes", ...nodes.map(createNode)));
}

/**
 * @param {NodeStatus} node
 * @returns {[label: string, tone: string]}
 */
function getNodeCondition(node) {
  if (!node.is_alive) return ["down", "bad"];
  if (node.is_overloaded) return ["overloaded", "warning"];
  if (!node.is_ready) return ["catching up", "busy"];
  if (node.state !== "active") return [node.state, "warning"];
  if (node.is_quarantined) return ["quarantined", "warning"];
  return ["in step", "good"];
}

/** @param {NodeStatus} node */
function describeNode(node) {
  if (!node.is_alive) return [`${formatQuantity(node.placed_count, "replica")} offline`, node.http_address];
  const { replica_count, remaining_bytes, bytes_per_second } = node.catch_up;
  return [
    `${formatCount(node.in_step_count)}/${formatCount(node.replica_count)} in step · leads ${formatCount(node.leader_count)}`,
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

/** @param {{changes: LeaderChange[] | null}} response */
export function renderLeaderChanges({ changes }) {
  const rows = (changes ?? []).map((change) =>
    createElement(
      "tr", "",
      createElement("td", "muted", formatTime(new Date(change.time))),
      createElement("td", "", change.group),
      createElement("td", "", createElement("span", "replica leader", String(change.leader))),
      createElement("td", "prose", change.reason, createElement("div", "muted", change.detail ?? "")),
    ),
  );
  getElement("leader-changes").replaceChildren(...rows);
}
