/**
 * Strings among children become text nodes, so nothing from the server is ever parsed as HTML.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with ID ${id}`);
  return element;
}

/**
 * Leaves an equal text alone, which a screen reader would announce again.
 * @param {string} id
 * @param {string} text
 */
export function setText(id, text) {
  const element = getElement(id);
  if (element.textContent !== text) element.textContent = text;
}

/**
 * Replaces the children of parent, and keeps the keyboard focus on the same link.
 * @param {HTMLElement} parent
 * @param {Node[]} children
 */
export function replaceContent(parent, children) {
  const focusedURL = parent.querySelector("a:focus")?.getAttribute("href");
  parent.replaceChildren(...children);
  Array.from(parent.querySelectorAll("a")).find((link) => link.getAttribute("href") === focusedURL)?.focus({ preventScroll: true });
}

/**
 * @param {string} text
 * @param {string} url
 */
export function createLink(text, url) {
  const link = createElement("a", "", text);
  link.href = url;
  return link;
}

/**
 * @param {"group" | "consumer-group"} kind
 * @param {string} name
 */
export function createDetailLink(kind, name) {
  return createLink(name, `#${new URLSearchParams({ [kind]: name })}`);
}

/**
 * Returns a receiver for AdminClient.pollPath. After a failure it dims `${name}-card` and explains in `${name}-error`.
 * The banner explains a failure during an outage of the node, so that message is dropped: it would outlast the outage.
 * @template Body
 * @param {string} name
 * @param {(body: Body) => void} renderBody
 */
export function createCardReceiver(name, renderBody) {
  const isStale = () => document.body.classList.contains("is-stale");
  let wasStaleAtRequest = false;
  const onRequest = () => {
    wasStaleAtRequest = isStale();
  };
  /** @param {string} message */
  const onError = (message) => {
    setText(`${name}-error`, wasStaleAtRequest || isStale() ? "" : message);
    getElement(`${name}-card`).classList.toggle("has-error", message !== "");
  };
  /** @param {Body} body */
  const onBody = (body) => {
    onError("");
    renderBody(body);
  };
  return { onRequest, onBody, onError };
}
