// Calls whichever hub will answer, and never takes an older epoch than one already seen.

const NEXT_HUB_AFTER_MS = 1_000; // on top of the epoch's deadline
const PATIENCE_MS = 10_000;
const NOT_READY_PAUSE_MS = 250;
const LIMITED_PAUSE_MS = 1_000;
const LIMITED_TRIES = 3;
const ROUNDS_OF_REASONS = 5; // of questions to the hospitals
const REVISIONS = "v1/confirmation-revisions";
const LACKS_RECORD = "this hub may lack the answer's record"; // as in wire/api.py
const CALL_HEADER = "Concordance-Call"; // as in wire/calls.py
const QUESTION_HEADER = "Concordance-Question"; // likewise
const DELETE = Symbol("in place of a body");
// Another hub might not refuse with these. If all do, the one that comes first here is reported.
const PASSING = [
  "too_many_missing",
  "overloaded",
  "epoch_not_ready",
  "not_calibrated",
  "not_saved",
  "provider_unavailable",
  "internal_error",
  "unreachable",
];

const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
export const randomId = () => crypto.getRandomValues(new BigUint64Array(2)).join("-");
const pathOf = (answerId) => `v1/confirmations/${encodeURIComponent(answerId)}`;
const isPassing = (reply) => PASSING.includes(reply.code);
// Behind a load balancer, asking again is how to find a hub that is ready.
const isUnready = (reply) =>
  reply.code === "epoch_not_ready" ||
  (reply.code === "not_saved" && reply.detail?.startsWith(LACKS_RECORD));

// A proxy may pass on another request's reply, so hubs echo an id.
async function fetchOwnReply(url, request, ids) {
  const id = randomId();
  const response = await fetch(url, { ...request, headers: { ...request.headers, ...ids, [CALL_HEADER]: id } });
  if ((response.headers.get(CALL_HEADER) ?? id) !== id) throw new Error("another request's reply");
  return response;
}

// One signed-in user's way to the hubs. A failure is a reply with a `code`, and is never thrown.
export class Hubs {
  service = ""; // the one to ask. With none, paths name none, as hubs with a single service allow.
  #token;
  #urls; // the one that last answered comes first
  #highestEpoch = 0;
  #lastRevision = Promise.resolve();
  #lastSaves = new Map(); // by the answer's id

  constructor(token) {
    const listed = document.querySelector("meta[name=hubs]").content.split(" ");
    const others = listed.map((url) => new URL(url.replace(/\/?$/, "/")).href);
    this.#token = token;
    this.#urls = [...new Set([new URL(".", location).href, ...others])];
  }

  // A path such as "status", in the chosen service.
  pathOf(name) {
    return this.service ? `v1/services/${this.service}/${name}` : `v1/${name}`;
  }

  // With `insists`, it waits for as long as that is true and the token is over its rate.
  get(path, insists) {
    return this.#withinRate(() => this.#race(path, undefined, 0), insists);
  }

  // It stops trying further hubs once `isWanted()` is false. Calls with one `id` are sampled as one.
  ask(request, deadlineMs, isWanted, id) {
    return this.#inNewestEpoch(this.pathOf("answers"), request, deadlineMs, isWanted, id);
  }

  reasons(request, deadlineMs, isWanted) {
    return this.#inNewestEpoch(this.pathOf("reasons"), request, ROUNDS_OF_REASONS * deadlineMs, isWanted);
  }

  checks(request, isWanted) {
    return this.#onceReady(() => this.#race(this.pathOf("checks"), JSON.stringify(request), 0, isWanted));
  }

  #inNewestEpoch(path, request, deadlineMs, isWanted, id = randomId()) {
    const ids = { [QUESTION_HEADER]: id };
    return this.#onceReady(() => {
      const body = JSON.stringify({ ...request, min_epoch: this.#highestEpoch });
      return this.#race(path, body, deadlineMs, isWanted, ids);
    });
  }

  // If an earlier save of the same answer lands first and gets in the way, this one goes again.
  async confirm(confirmation) {
    const id = confirmation.answer_id;
    const isCorrection = this.#lastSaves.has(id);
    this.#lastSaves.set(id, confirmation);
    const reply = await this.#save(confirmation);
    const isNewest = this.#lastSaves.get(id) === confirmation;
    return reply.code === "conflict" && isCorrection && isNewest ? this.#save(confirmation) : reply;
  }

  // Every copy of one save names one revision, so a late copy can't undo a later save. Revisions
  // are taken one after another. Saving takes a majority of hubs, so each hub is given longer.
  async #save(confirmation) {
    const post = (path, body) => this.#onceReady(() => this.#race(path, body, PATIENCE_MS));
    const taken = await (this.#lastRevision = this.#lastRevision.then(() => post(REVISIONS, "{}")));
    if (taken.code) return taken;
    const path = `v1/confirmations?revision=${taken.revision}&request=${randomId()}`;
    return post(path, JSON.stringify(confirmation));
  }

  held(answerId) {
    return this.#onceReady(() => this.#race(pathOf(answerId), undefined, NEXT_HUB_AFTER_MS));
  }

  // An erasure is final, so no copy of any write can undo it.
  erase(answerId) {
    return this.#onceReady(() => this.#race(pathOf(answerId), DELETE, PATIENCE_MS));
  }

  async #onceReady(call) {
    const untilMs = performance.now() + PATIENCE_MS;
    for (;;) {
      const reply = await this.#withinRate(call);
      if (!isUnready(reply) || performance.now() > untilMs) return reply;
      await pause(NOT_READY_PAUSE_MS);
    }
  }

  // The page makes calls in pairs, and a token may be allowed only one at a time.
  async #withinRate(call, insists = () => false) {
    for (let tries = 1; ; tries++) {
      const reply = await call();
      if (reply.code !== "rate_limited" || (tries >= LIMITED_TRIES && !insists())) return reply;
      await pause(reply.waitMs || LIMITED_PAUSE_MS);
    }
  }

  // Starts on the next hub when one fails, or is silent for too long. The first to answer wins.
  async #race(path, body, deadlineMs, isWanted = () => true, ids = {}) {
    const [attempts, losers] = [[], new AbortController()];
    let settle;
    const settled = new Promise((resolve) => (settle = resolve));
    for (const url of this.#urls) {
      if (!isWanted()) return { code: "unreachable" };
      const attempt = this.#fetch(url + path, body, deadlineMs, losers.signal, ids).then((reply) => {
        if (!isPassing(reply)) settle({ url, reply });
        return reply;
      });
      attempts.push(attempt);
      const first = await Promise.race([settled, attempt, pause(NEXT_HUB_AFTER_MS + deadlineMs)]);
      if (first?.reply) break;
    }
    const { url, reply, failures } = await Promise.race([
      settled,
      Promise.all(attempts).then((failures) => ({ failures })),
    ]);
    losers.abort();
    if (failures) {
      return failures.sort((a, b) => PASSING.indexOf(a.code) - PASSING.indexOf(b.code))[0];
    }
    this.#urls = [...new Set([url, ...this.#urls])];
    return reply;
  }

  async #fetch(url, body, deadlineMs, lost, ids) {
    if (!/^[!-~]+$/.test(this.#token)) return { code: "unauthorized" };
    const giveUp = new AbortController();
    lost.addEventListener("abort", () => giveUp.abort());
    const timer = setTimeout(() => giveUp.abort(), PATIENCE_MS + deadlineMs);
    try {
      const request = {
        ...(body === DELETE ? { method: "DELETE" } : { method: body ? "POST" : "GET", body }),
        headers: { Authorization: `Bearer ${this.#token}`, "Content-Type": "application/json" },
        cache: "no-store",
        redirect: "error", // it would drop the token, so the next hub is tried instead
        signal: giveUp.signal,
      };
      const response = await fetchOwnReply(url, request, ids);
      if (!body) clearTimeout(timer); // a large catalogue may take long on a slow network
      const reply = await response.json();
      const waitMs = 1_000 * response.headers.get("Retry-After");
      if (!response.ok) return reply.code ? { ...reply, waitMs } : { code: "unreachable" };
      return /\/(answers|reasons)$/.test(url) ? this.#inOrder(reply) : reply;
    } catch {
      return { code: "unreachable" };
    } finally {
      clearTimeout(timer);
    }
  }

  // A slow answer can be overtaken by one from a newer epoch.
  #inOrder(answer) {
    if (!(answer.epoch >= this.#highestEpoch)) return { code: "epoch_not_ready" };
    this.#highestEpoch = answer.epoch;
    return answer;
  }
}
