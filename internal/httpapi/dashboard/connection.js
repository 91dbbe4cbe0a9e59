import { getPageURL } from "./client.js";
import { createLink, getElement, setText } from "./dom.js";
import { formatDuration } from "./format.js";
import { getHealth } from "./status.js";

// The summary is requested every second, and the node answers within 0.8 s even if other nodes do not.
const disconnectTimeoutMillis = 2500;
const renderIntervalMillis = 100;
// The node's own explanation suggests lost data, so it is shown only when a start takes longer than this.
const startTimeoutMillis = 30_000;
const maxLinkCount = 8;

/** @typedef {{label: string, tone: string, message?: string, links?: [text: string, url: string][]}} Condition */

/** Owns the health badge and the banner. The badge shows the cluster's health only while the status is current. */
export class ConnectionMonitor {
  #client;
  /** @type {ClusterStatus | undefined} the latest status that described the cluster */
  #status;
  #statusTime = 0;
  #isStatusCurrent = false;
  /** @type {Condition | undefined} why the latest status request did not describe the cluster */
  #obstacle;
  /** @type {number | undefined} */
  #startingSince;
  #visibleSince = performance.now();
  #renderedLinks = "";

  /** @param {import("./client.js").AdminClient} client */
  constructor(client) {
    this.#client = client;
    document.addEventListener("visibilitychange", () => {
      this.#visibleSince = performance.now();
      this.#isStatusCurrent = false;
      this.#renderCondition();
    });
    setInterval(() => this.#renderCondition(), renderIntervalMillis);
  }

  /**
   * Returns whether status describes the cluster.
   * @param {ClusterStatus} status
   */
  acceptStatus(status) {
    this.#isStatusCurrent = Boolean(status.nodes?.length);
    if (this.#isStatusCurrent) {
      this.#status = status;
      this.#statusTime = Date.now();
      this.#obstacle = this.#startingSince = undefined;
    } else {
      this.#obstacle = this.#describeStart(status);
    }
    this.#renderCondition();
    return this.#isStatusCurrent;
  }

  /** @param {string} message */
  recordStatusError(message) {
    this.#isStatusCurrent = false;
    this.#obstacle = { label: "Reconnecting", tone: "warning", message: `The status request failed (${message}).` };
    this.#renderCondition();
  }

  /**
   * @param {ClusterStatus} status
   * @returns {Condition}
   */
  #describeStart(status) {
    const explanation = `${status.problems?.[0]?.message}.`;
    const links = this.#listOtherNodes();
    if (status.cluster === "0") return { label: "Not joined", tone: "warning", message: explanation, links };
    this.#startingSince ??= performance.now();
    const isOverdue = performance.now() - this.#startingSince > startTimeoutMillis;
    return { label: "Starting", tone: "warning", message: isOverdue ? explanation : `Node ${status.answered_by} is starting.`, links };
  }

  #isDisconnected() {
    return !document.hidden && performance.now() - Math.max(this.#client.answerTime, this.#visibleSince) > disconnectTimeoutMillis;
  }

  /** @returns {Condition} */
  #getCondition() {
    const { loginFailure } = this.#client;
    if (loginFailure) return { label: "Signed out", tone: "bad", message: `${loginFailure}.`, links: [["Sign in again", getPageURL()]] };
    if (this.#isDisconnected()) {
      const subject = this.#status ? `Node ${this.#status.answered_by}` : "This node";
      return { label: "Disconnected", tone: "bad", message: `${subject} does not answer.`, links: this.#listOtherNodes() };
    }
    if (this.#status && this.#isStatusCurrent) return getHealth(this.#status);
    return this.#obstacle ?? { label: "Loading", tone: "" };
  }

  /**
   * Lists first the nodes that are likeliest to answer: those that were alive, in another rack.
   * @returns {[text: string, url: string][]}
   */
  #listOtherNodes() {
    const nodes = this.#status?.nodes ?? [];
    const ownNode = nodes.find((node) => node.id === this.#status?.answered_by);
    /** @param {NodeStatus} node */
    const getRank = (node) => (node.is_alive ? Number(node.rack === ownNode?.rack) : 2);
    return nodes
      .filter((node) => node !== ownNode && node.http_address)
      .sort((a, b) => getRank(a) - getRank(b))
      .slice(0, maxLinkCount)
      .map((node) => [`Open node ${node.id}`, `${location.protocol}//${node.http_address}/`]);
  }

  #renderCondition() {
    if (this.#isDisconnected() || this.#client.loginFailure) {
      this.#isStatusCurrent = false;
      this.#obstacle = this.#startingSince = undefined;
    }
    const { label, tone, message = "", links = [] } = this.#getCondition();
    setText("health", label);
    getElement("health").className = `badge ${tone}`;
    document.body.classList.toggle("is-stale", !this.#isStatusCurrent);

    const banner = getElement("connection-error");
    banner.hidden = !message;
    banner.className = `notice ${tone}`;
    setText("connection-message", message);
    setText("data-age", message && this.#status ? `The data below is ${formatDuration((Date.now() - this.#statusTime) / 1000)} old.` : "");
    if (this.#renderedLinks !== String(links)) { // Replacing a link would cancel a click on it.
      this.#renderedLinks = String(links);
      getElement("connection-links").replaceChildren(...links.map(([text, url]) => createLink(text, url)));
    }
  }
}
