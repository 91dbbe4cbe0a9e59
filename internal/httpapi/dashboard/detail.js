import { createConsumerGroupDetail } from "./consumers.js";
import { createCardReceiver, getElement, replaceContent, setText } from "./dom.js";
import { createGroupDetail } from "./group-detail.js";

const pollIntervalMillis = 2000;

/** @type {Map<string, {title: string, path: string, createContent: (body: any) => Node[]}>} */
const views = new Map([
  ["group", { title: "Group", path: "groups/", createContent: createGroupDetail }],
  ["consumer-group", { title: "Consumer group", path: "consumer-groups/detail?name=", createContent: createConsumerGroupDetail }],
]);

/**
 * Shows in a dialog what the URL's fragment names, so that a detail view can be linked to.
 * @param {import("./client.js").AdminClient} client
 */
export function startDetailDialog(client) {
  const dialog = /** @type {HTMLDialogElement} */ (getElement("detail-card"));
  const content = getElement("detail");
  let polling = new AbortController();

  function showFragment() {
    polling.abort();
    const parameters = new URLSearchParams(location.hash.slice(1));
    for (const [kind, view] of views) {
      const name = parameters.get(kind);
      if (!name) continue;
      setText("detail-title", `${view.title} ${name}`);
      setText("detail-error", "");
      content.replaceChildren();
      polling = new AbortController();
      const receiver = createCardReceiver("detail", (body) => replaceContent(content, view.createContent(body)));
      client.pollPath(view.path + encodeURIComponent(name), pollIntervalMillis, { ...receiver, signal: polling.signal });
      dialog.showModal();
      return;
    }
    dialog.close();
  }

  dialog.addEventListener("close", () => {
    if (dialog.open) return; // The event is queued, and another view was opened meanwhile.
    polling.abort();
    location.hash = "overview"; // An empty fragment would scroll to the top.
  });
  getElement("close-detail").addEventListener("click", () => dialog.close());
  addEventListener("hashchange", showFragment);
  showFragment();
}
