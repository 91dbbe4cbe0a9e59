import { createCharts } from "./charts.js";
import { AdminClient } from "./client.js";
import { ConnectionMonitor } from "./connection.js";
import { createConsumerGroupTable } from "./consumers.js";
import { startDetailDialog } from "./detail.js";
import { createCardReceiver, setText } from "./dom.js";
import { GroupTable } from "./groups.js";
import { SampleHistory } from "./history.js";
import { renderLeaderChanges } from "./leader-changes.js";
import { renderStatus } from "./status.js";
import { createTopicTable, sumTopics } from "./topics.js";

const client = new AdminClient();
const connection = new ConnectionMonitor(client);
const sampleHistory = new SampleHistory();
const charts = createCharts();
const groupTable = new GroupTable();
const topicTable = createTopicTable((topic) => groupTable.showTopic(topic));
const consumerGroupTable = createConsumerGroupTable();

/** @param {Summary} summary */
function renderSummary(summary) {
  sampleHistory.addSummary(summary);
  charts.forEach((chart) => chart.setPoints(sampleHistory.points));
}

/** @param {{groups: Group[]}} response */
function renderGroups({ groups }) {
  groupTable.setGroups(groups);
  topicTable.setRows(sumTopics(groups));
}

/** @param {ConsumerGroups} response */
function renderConsumerGroups({ consumer_groups, is_incomplete }) {
  consumerGroupTable.setRows(consumer_groups);
  if (is_incomplete) setText("consumer-groups-error", "Not every coordinator answered, so consumer groups may be missing.");
}

let wasHealthy = true;

/**
 * Withdraws the cards' errors from before a recovery. They stay dimmed until their next answer, which it requests.
 * @param {boolean} isHealthy
 */
function noteHealth(isHealthy) {
  if (isHealthy && !wasHealthy) {
    document.querySelectorAll(".error").forEach((element) => element.replaceChildren());
    client.pollNow();
  }
  wasHealthy = isHealthy;
}

client.pollPath("cluster/status", 2000, {
  onBody(/** @type {ClusterStatus} */ status) {
    const isCurrent = connection.acceptStatus(status);
    if (isCurrent) {
      renderStatus(status);
      sampleHistory.expectedNodeIDs = (status.nodes ?? []).filter((node) => node.placed_count).map((node) => node.id);
    }
    noteHealth(isCurrent && status.is_healthy);
  },
  onError(message) {
    connection.recordStatusError(message);
    noteHealth(false);
  },
});
client.pollPath("cluster/summary", 1000, createCardReceiver("charts", renderSummary));
client.pollPath("groups", 4000, createCardReceiver("groups", renderGroups));
client.pollPath("consumer-groups", 4000, createCardReceiver("consumer-groups", renderConsumerGroups));
client.pollPath("cluster/leader-changes", 4000, createCardReceiver("leader-changes", renderLeaderChanges));
startDetailDialog(client);
