// A large response on a slow link may take longer, as long as it keeps arriving.
const idleTimeoutMillis = 10_000;

/** Reads the admin API of the node that served the page. */
export class AdminClient {
  /** The time of the node's latest answer, even an error, on the clock of performance.now. */
  answerTime = performance.now();
  /** @type {string | undefined} why the node refuses the login; once it is set, polling ends */
  loginFailure;
  /** @type {Map<symbol, (value?: unknown) => void>} what ends the current interval of each pollPath */
  #intervalEnders = new Map();

  /** Starts the next request of every path without waiting for its interval. */
  pollNow() {
    this.#intervalEnders.forEach((endInterval) => endInterval());
  }

  /**
   * Requests path, one request at a time, while the page is visible.
   * @template Body
   * @param {string} path
   * @param {number} intervalMillis
   * @param {{onRequest?: () => void, onBody: (body: Body) => void, onError: (message: string) => void, signal?: AbortSignal}} receiver
   */
  async pollPath(path, intervalMillis, { onRequest, onBody, onError, signal }) {
    const poller = Symbol(path);
    while (!signal?.aborted && !this.loginFailure) {
      const intervalEnd = new Promise((resolve) => {
        setTimeout(resolve, intervalMillis);
        this.#intervalEnders.set(poller, resolve);
      });
      onRequest?.();
      try {
        const body = await this.#fetchBody(path);
        if (!signal?.aborted) onBody(body);
      } catch (error) {
        if (!signal?.aborted) onError(error instanceof Error ? error.message : String(error));
      }
      await intervalEnd;
      if (document.hidden) await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
    }
    this.#intervalEnders.delete(poller);
  }

  /** @param {string} path */
  async #fetchBody(path) {
    const request = new AbortController();
    const startTimer = () => setTimeout(() => request.abort(new Error("the request timed out")), idleTimeoutMillis);
    let timer = startTimer();
    try {
      const response = await fetch(new URL(`v1/admin/${path}`, getPageURL()), {
        headers: { "X-Requested-With": "pacelog-dashboard" }, // The server then sends no login challenge.
        signal: request.signal,
      });
      if (response.status === 401) this.loginFailure = "The node no longer accepts your login";
      if (response.status === 403) this.loginFailure = "Your user no longer has the admin right";
      const observer = new TransformStream({
        transform: (chunk, output) => {
          clearTimeout(timer);
          timer = startTimer();
          if (response.ok) this.answerTime = performance.now();
          output.enqueue(chunk);
        },
      });
      const body = await new Response(response.body?.pipeThrough(observer)).json();
      this.answerTime = performance.now();
      if (!response.ok) throw new Error(body.message);
      return body;
    } finally {
      clearTimeout(timer);
    }
  }
}

/** Returns the page's URL without a password, which fetch would refuse. */
export function getPageURL() {
  return location.origin + location.pathname;
}
