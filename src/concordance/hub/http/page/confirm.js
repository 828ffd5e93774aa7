// The form that confirms, corrects or erases a diagnosis, and the notices of unfinished saves.
// That is often days later, and the page stores no question, so the form takes one as text.
//
// Everything here is drawn afresh from saving.js, for whichever answer's id the form holds.

import { button, byId, element, show } from "./dom.js";
import { asText, Confirmation, unfinished } from "./saving.js";

const SUGGESTIONS = 8;
const READ_AGAIN_MS = 5_000;
const FIELDS = ["answer-id", "answer-question", "diagnosis"];
const REFUSALS = {
  not_found: "no such answer is on record. Check its id. Answers are usually kept for 90 days",
  forbidden: "only the token that asked this question can see or change its diagnosis",
  too_large: "the text is too long",
};

const confirmations = new Map(); // this user's, by answer id
let signedIn; // gives the hubs, or null
let refused; // hears that some hubs refused their token
let isEdited = false; // since the last write ended, whose outcome then no longer describes the form

const values = () => FIELDS.map((id) => byId(id).value.trim());
const showStatus = () => byId("confirm-status").scrollIntoView({ block: "nearest" });
const inForm = () => confirmations.get(values()[0]);

// Measured afresh, since an observer hears of a scroll a frame or more late.
function isOnScreen() {
  const { top, bottom } = byId("confirm-status").getBoundingClientRect();
  return byId("confirming").open && bottom > 0 && top <= innerHeight;
}

// Suggestions come from the whole catalogue, since the set's own would steer the clinician.
export function startConfirming(hubs, search, onUnauthorized) {
  signedIn = hubs;
  refused = (reply, through) => through === hubs() && onUnauthorized(reply);
  const write = async (fields) => {
    isEdited = false;
    await opened().write(hubs(), fields);
    if (isOnScreen()) showStatus(); // which has grown
  };
  byId("diagnosis").addEventListener("input", ({ target }) => {
    const found = target.value.trim() ? search(target.value).slice(0, SUGGESTIONS) : [];
    byId("diagnoses").replaceChildren(...found.map(({ text }) => element("option", { value: text })));
  });
  byId("confirm").addEventListener("input", () => {
    isEdited = inForm()?.state.phase !== "writing"; // an outcome that is still to come must be seen
    draw();
  });
  byId("answer-id").addEventListener("change", readAgain);
  byId("confirm").addEventListener("submit", (event) => {
    event.preventDefault();
    if (values().every(Boolean)) write(values().slice(1));
    else show("confirmed", "Fill in all three fields.");
    showStatus();
  });
  byId("erase").addEventListener("click", () => {
    byId("erasing").open = false;
    write();
  });
  byId("confirming").addEventListener("toggle", draw);
  new IntersectionObserver(drawUnsaved).observe(byId("confirm-status"));
  setInterval(() => inForm()?.isUnsure && readAgain(), READ_AGAIN_MS);
  addEventListener("beforeunload", (event) => hasUnsavedText() && event.preventDefault());
}

function opened() {
  const [id] = values();
  if (!confirmations.has(id)) confirmations.set(id, new Confirmation(id, draw, refused));
  return confirmations.get(id);
}

export function readAgain() {
  if (values()[0] && signedIn()) opened().read(signedIn());
  draw();
}

function fill(fields) {
  emptyForm();
  fields.forEach((value, at) => (byId(FIELDS[at]).value = value));
  byId("confirming").open = true;
  byId(FIELDS[Math.min(fields.length, 2)]).focus();
  readAgain();
}

// Beside another patient's question, a form for an earlier answer would pass for this patient's.
export function closeForm() {
  byId("confirming").open = false;
  emptyForm();
}

export function emptyForm() {
  byId("confirm").reset();
  byId("diagnoses").replaceChildren();
  byId("erasing").open = isEdited = false;
  draw();
}

// Whoever signs in next may learn that a save is unfinished, but not what it said.
export function forgetConfirmations() {
  confirmations.clear();
  closeForm();
}

export const hasUnsavedText = () =>
  unfinished.ids().some((id) => (confirmations.get(id)?.state.phase ?? "idle") !== "idle");

function draw() {
  const state = inForm()?.state;
  const isOutcomeShown = state && !isEdited;
  show("confirmed", isOutcomeShown ? outcome(state) : "");
  show("held", state ? holding(state) : "");
  byId("confirmed").className = isOutcomeShown && hasFailed(state) ? "notice alarm" : "";
  byId("save").textContent = state?.held?.answer ? "Replace it" : "Confirm";
  byId("erasing").hidden = !state || Boolean(state.held?.erased);
  drawUnsaved();
}

const hasFailed = ({ phase }) => phase === "refused" || phase === "doubtful";
const reason = ({ code, detail }) => REFUSALS[code] ?? detail;

function outcome({ phase, last }) {
  if (phase === "idle") return "";
  if (phase === "writing") return "Saving…";
  const { isErasure, reply } = last;
  const done = isErasure ? "erased" : "saved";
  if (phase === "refused") return `Not ${done}: ${reason(reply)}.`;
  if (phase === "doubtful") return `It may not have been ${done}. Your text is kept, so try again.`;
  if (isErasure) return reply.remark ? `Erased, but ${reply.remark}.` : "Erased.";
  return `Saved: ${reply.answer.text}.`;
}

function holding({ phase, last, held, mayChange }) {
  if (phase === "writing") return "";
  if (!held) return "Asking what the hubs hold…";
  const caveat = mayChange ? " A change that got no reply may still take effect." : "";
  if (held.code in REFUSALS) return held.code === last?.reply.code ? "" : `Not shown: ${reason(held)}.`;
  if (held.code) return `The hubs can't say what they hold just now.${caveat}`;
  if (held.erased) return "The hubs hold no diagnosis for this answer, and take no new one.";
  if (!held.answer) return `The hubs hold no diagnosis for this answer.${caveat}`;
  if (held.set_is_gone) return `The hubs hold: ${held.answer.text}. The set is no longer on record.${caveat}`;
  return `The hubs hold: ${held.answer.text}. The set ${held.covered ? "held" : "missed"} it.${caveat}`;
}

// Each unfinished save has a notice, unless the form is telling of it in plain sight.
function drawUnsaved() {
  const isInSight = (id) => inForm()?.id === id && isOnScreen();
  const notice = (id) => {
    const { phase, mayChange } = confirmations.get(id)?.state ?? {};
    const ending = phase === "refused" && !mayChange ? "was not saved" : "may not have been saved";
    if (phase === "writing") return element("li", {}, `Still saving for the answer ${id}…`);
    const showAgain = () => fill([id, ...(confirmations.get(id)?.fields ?? [])]);
    const dismiss = () => (unfinished.delete(id), drawUnsaved());
    return element(
      "li",
      {},
      `The change to the diagnosis for the answer ${id} ${ending}. `,
      signedIn() && button(showAgain, { className: "link" }, "Show it again"),
      " ",
      button(dismiss, { className: "link" }, "Dismiss"),
    );
  };
  const notices = unfinished.ids().filter((id) => !isInSight(id)).map(notice);
  const said = (items) => items.map((each) => each.textContent).join();
  // A button that is replaced between the press and the release gets no click.
  if (said(notices) !== said([...byId("unsaved").children])) byId("unsaved").replaceChildren(...notices);
  byId("unsaved").hidden = !notices.length;
}

// What goes under a set. It was `asked` as text, or else as corrected findings.
export function invitation(asked, { answer_id: id, sampled }) {
  const question = asText(asked);
  const request =
    "This answer was picked at random to check the service. Please confirm its diagnosis once it is " +
    `known, whether or not it is above. To do so later, keep the question exactly as the form below gives it, and the id ${id}. ` +
    "The consortium will then keep the question and the diagnosis.";
  return element(
    "div",
    { id: "invitation", className: sampled ? "notice" : "" },
    sampled && element("p", {}, request),
    button(() => fill([id, question]), { className: "link" }, "Confirm the diagnosis"),
  );
}
