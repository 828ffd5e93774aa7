// The clinician's page. Text from users and from the hub is only ever set as textContent.

const LARGE_SET = 10;
const PATIENCE_MS = 10_000; // on top of the epoch's deadline
const TRY_AGAIN = "Nothing is wrong with the question. Try again in a moment.";
const REFUSALS = {
  too_many_missing:
    "More hospitals failed to reply in time than the budget allows. A set from " +
    "the rest would not carry the guarantee, so none is given. This says nothing about the " +
    "candidates. Try again shortly, and tell the consortium's operator if it goes on.",
  not_calibrated: "The consortium has not been calibrated yet. Tell its operator.",
  epoch_not_ready: `The hub is switching to a new calibration. ${TRY_AGAIN}`,
  overloaded: `The hub is too busy. ${TRY_AGAIN}`,
  rate_limited: `This token has asked too often. ${TRY_AGAIN}`,
  unauthorized: "The hub does not know this token. Check it, or ask for a new one.",
  unreachable: `The hub did not reply. ${TRY_AGAIN}`,
};

const byId = (id) => document.getElementById(id);
const hospitals = (count) => `${count} ${count === 1 ? "hospital" : "hospitals"}`;
const percent = (share) => `${Number((100 * share).toFixed(2))}%`;

let epoch = null; // the active epoch's summary
let highestEpoch = 0;

function element(tag, className = "", ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

function show(id, text) {
  Object.assign(byId(id), { textContent: text, hidden: !text });
}

// Resolves to the reply's body. Every failure is a problem document, with a `code`.
async function call(path, body) {
  const token = byId("token").value.trim();
  if (!/^[ -~]+$/.test(token)) return { code: "unauthorized" };
  try {
    const response = await fetch(path, {
      method: body ? "POST" : "GET",
      headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
      body: body && JSON.stringify(body),
      signal: AbortSignal.timeout(PATIENCE_MS + (epoch?.deadline_ms ?? 0)),
    });
    const reply = await response.json();
    return response.ok || reply.code ? reply : { code: "unreachable" };
  } catch {
    return { code: "unreachable" };
  }
}

// Resolves to the hub's status, or to null.
async function loadStatus() {
  const status = await call("v1/status");
  if (status.code === "unauthorized") byId("token-field").hidden = false;
  if (status.code || !status.epoch) return null;
  epoch = status.epoch;
  for (const place of document.querySelectorAll(".coverage")) {
    place.textContent = percent(1 - epoch.alpha);
  }
  show("allowance", `${epoch.budget} of the ${hospitals(epoch.members.length)}`);
  show("candidates-hint", candidatesHint());
  byId("candidates").required = !listedByConsortium();
  return status;
}

// How many candidates a question has when it comes with no list.
function listedByConsortium() {
  return epoch?.conditions || epoch?.default_candidates.length;
}

function candidatesHint() {
  const listed = listedByConsortium();
  if (epoch.conditions) {
    return `Optional. All ${listed} conditions are weighed, and a list only narrows what is shown.`;
  }
  const fallback = listed ? ` Leave it empty to use the consortium's list of ${listed}.` : "";
  return `Up to ${epoch.longest_list}.${fallback}`;
}

function showStrip(title, missing, muted, used = missing.length) {
  byId("hospitals").hidden = !epoch;
  if (!epoch) return;
  const cells = epoch.members.map((name) => {
    const state = missing.includes(name) ? "missing" : muted.includes(name) ? "muted" : "counted";
    const cell = element("li", `cell ${state}`, { missing: "×", muted: "–", counted: "" }[state]);
    cell.title = cell.ariaLabel = `${name}: ${state}`;
    return cell;
  });
  const pips = Array.from({ length: epoch.budget }, (_, index) =>
    element("i", index < used ? "pip used" : "pip"),
  );
  byId("strip").replaceChildren(...cells);
  byId("budget").replaceChildren(...pips);
  show("strip-title", `${hospitals(cells.length)}, ${title}`);
  show("budget-text", `Budget in use: ${used} of ${epoch.budget}`);
  show("missing", missing.length ? `Missing: ${missing.join(", ")}` : "");
  show("muted", muted.length ? `Muted: ${muted.join(", ")}` : "");
}

async function showStripNow() {
  const status = await loadStatus();
  if (byId("ask").disabled) return; // an answer is on its way, with a strip of its own
  if (!status) return;
  const missing = status.nodes.filter((node) => node.member && node.missing);
  showStrip("now", missing.map((node) => node.name), epoch.muted, status.budget_in_use);
}

function showResult(result) {
  const { headline, notice = "", kept = [], footnote = "", refused = false } = result;
  byId("result").classList.toggle("refused", refused);
  show("headline", headline);
  show("notice", notice);
  show("footnote", footnote);
  byId("set").hidden = !kept.length;
  byId("kept").replaceChildren(...kept.map(row));
  showNotExcluded(result.notExcluded ?? []);
}

// Those with some support are listed, and the rest are folded away.
function showNotExcluded(conditions) {
  const items = (wanted) =>
    conditions
      .filter(({ backed }) => backed === wanted)
      .map(({ text }) => element("li", "", element("bdi", "", text)));
  const backed = items(true);
  const unbacked = items(false);
  byId("not-excluded").hidden = !conditions.length;
  byId("backed").replaceChildren(...backed);
  byId("unbacked-list").replaceChildren(...unbacked);
  Object.assign(byId("unbacked"), { hidden: !unbacked.length, open: false });
  show("unbacked-title", `${unbacked.length}${backed.length ? " more" : ""} with no real support`);
}

function row({ text, assured_support: support, precaution }) {
  const bar = element("div", "bar");
  bar.style.width = percent(support);
  const name = element("span", "", element("bdi", "", text));
  if (precaution) name.append(element("span", "hint", " (precaution)"));
  const cells = [name, element("div", "track", bar), support.toFixed(2)];
  return element("tr", "", ...cells.map((content) => element("td", "", content)));
}

function explainSize(answers, asked) {
  const kept = answers.length;
  const precautions = answers.filter(({ precaution }) => precaution).length;
  if (precautions) {
    return (
      `Kept only as a precaution: ${precautions}. Some hospitals took the question and did not ` +
      "finish it, and might have supported those candidates. The guarantee counts them too."
    );
  }
  if (kept === 0) {
    return (
      "The hospitals replied, but no candidate had enough support. The right answer may be absent " +
      "from the list, or too rare in their records. Do not read this as ruling any candidate out."
    );
  }
  if (kept > LARGE_SET || (kept === asked && asked > 1)) {
    return (
      "This set is very large, so it narrows things down little. The hospitals' records do not " +
      "tell these candidates apart, or some hospitals are inflating the set. The guarantee still " +
      "holds. A more specific question may help."
    );
  }
  return "";
}

function showAnswer(answer, asked) {
  const kept = answer.answers.length;
  const inexact = answer.exact ? "" : " · may be larger than the exact set";
  showResult({
    headline: kept ? `${kept} of ${asked} candidates to consider` : "The set is empty",
    notice: explainSize(answer.answers, asked),
    kept: answer.answers,
    notExcluded: answer.not_excluded,
    footnote: `Epoch ${answer.epoch} · answer ${answer.answer_id}${inexact}`,
  });
  showStrip("for this answer", answer.missing, answer.muted);
}

function showRefusal(problem) {
  const notice = REFUSALS[problem.code] ?? `The hub can't take this: ${problem.detail}`;
  showResult({ headline: "No set was given", notice, footnote: problem.code, refused: true });
  if (problem.code === "unauthorized") byId("token-field").hidden = false;
  if (problem.missing) showStrip("for this question", problem.missing, epoch?.muted ?? []);
  else byId("hospitals").hidden = true;
}

async function ask() {
  const lines = byId("candidates").value.split("\n").map((line) => line.trim());
  const candidates = [...new Set(lines.filter(Boolean))];
  const reply = await call("v1/answers", {
    question: byId("question").value,
    candidates: candidates.length ? candidates : undefined,
    min_epoch: highestEpoch,
  });
  if (reply.epoch && reply.epoch !== epoch?.number) await loadStatus();
  if (reply.code) return showRefusal(reply);
  highestEpoch = reply.epoch;
  showAnswer(reply, candidates.length || listedByConsortium() || "the");
}

// One question at a time, so that answers can't arrive out of order.
async function submit(event) {
  event.preventDefault();
  if (byId("ask").disabled) return;
  byId("ask").disabled = true;
  showResult({ headline: "Asking…" });
  try {
    await ask();
  } finally {
    byId("ask").disabled = false;
  }
  byId("result").scrollIntoView({ block: "nearest" });
}

// The token lasts as long as the tab, and leaves the address bar at once.
function takeToken() {
  const given = new URLSearchParams(location.hash.slice(1)).get("token");
  if (given) {
    sessionStorage.setItem("token", given);
    history.replaceState(null, "", location.pathname);
  }
  byId("token").value = sessionStorage.getItem("token") ?? "";
  byId("token-field").hidden = Boolean(byId("token").value);
  showStripNow();
}

byId("form").addEventListener("submit", submit);
byId("form").addEventListener("keydown", (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) byId("form").requestSubmit();
});
byId("token").addEventListener("change", () => {
  sessionStorage.setItem("token", byId("token").value);
  showStripNow();
});
addEventListener("hashchange", takeToken);
takeToken();
