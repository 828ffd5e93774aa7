// Confirming a diagnosis. That is often days later, and the page stores nothing, so the form takes
// the answer's id and its question as text.

import { button, byId, element, show } from "./dom.js";

const SUGGESTIONS = 8;
const NOT_SAVED = "It may not have been saved. Your text is kept, so try again in a while.";
const FIELDS = ["answer-id", "answer-question", "diagnosis"];
const REFUSALS = {
  not_found: "No such answer is on record. Check its id. Answers are usually kept for 90 days.",
  forbidden: "Only the token that asked this question can confirm it.",
  unauthorized: "This token is not valid. It may be expired or withdrawn.",
};

let shown = null; // the save that the form stands for, until the form changes
const newest = new Map(); // by answer id: the last save that was sent, while it is open or has failed

// Suggestions come from the whole catalogue, since the set's own would steer the clinician.
export function startConfirming(send, search) {
  byId("diagnosis").addEventListener("input", ({ target }) => {
    const found = target.value.trim() ? search(target.value).slice(0, SUGGESTIONS) : [];
    byId("diagnoses").replaceChildren(...found.map(({ text }) => element("option", { value: text })));
  });
  byId("confirm").addEventListener("input", () => {
    if (shown?.hasFailed) newest.delete(shown.id); // the clinician is at the form, and has seen why
    leaveSave();
  });
  byId("confirm").addEventListener("submit", async (event) => {
    event.preventDefault();
    const fields = FIELDS.map((id) => byId(id).value.trim());
    const [answer_id, question, answer] = fields;
    if (!fields.every(Boolean)) return show("confirmed", "Not saved: fill in all three fields.");
    const save = (shown = { id: answer_id, fields });
    newest.set(answer_id, save);
    showUnsaved();
    show("confirmed", "Saving…");
    const reply = await send({ answer_id, question, answer });
    if (newest.get(answer_id) !== save) return;
    if (shown === save) show("confirmed", outcome(reply));
    if (reply.code) save.hasFailed = true;
    else newest.delete(answer_id);
    showUnsaved();
  });
}

function leaveSave() {
  shown = null;
  show("confirmed", "");
  showUnsaved();
}

// A failed save is reported apart once the form has left it, since the form may have been off screen.
function showUnsaved() {
  const notice = ([id, { fields }]) => {
    const dismiss = () => (newest.delete(id), showUnsaved());
    return element(
      "li",
      {},
      `The diagnosis for the earlier answer ${id} may not have been saved. `,
      fields && button(() => fill(fields), { className: "link" }, "Show it again"),
      " ",
      button(dismiss, { className: "link" }, "Dismiss"),
    );
  };
  const failed = [...newest].filter(([, save]) => save.hasFailed && save !== shown);
  byId("unsaved").replaceChildren(...failed.map(notice));
  byId("unsaved").hidden = !failed.length;
}

function fill(fields) {
  forgetConfirming();
  fields.forEach((value, at) => (byId(FIELDS[at]).value = value));
  byId("confirming").open = true;
  byId("diagnosis").focus();
}

// Whoever signs in next may learn that a save failed, but not what it said.
export function forgetSavedText() {
  for (const save of newest.values()) delete save.fields;
  showUnsaved();
}

export function forgetConfirming() {
  byId("confirm").reset();
  byId("diagnoses").replaceChildren();
  leaveSave();
}

function outcome({ code, detail, answer, covered }) {
  if (!code) {
    return `Saved: ${answer.text}. The set ${covered ? "held" : "missed"} it. To correct this, confirm again.`;
  }
  const isExplained = code === "invalid_request" || code === "conflict";
  return isExplained ? `Not saved: ${detail}.` : (REFUSALS[code] ?? NOT_SAVED);
}

// What goes under a set.
export function invitation(question, { answer_id: id, sampled }) {
  const request =
    "This answer was picked at random to check the service. Please confirm its diagnosis once it is " +
    `known, whether or not it is above. To do so later, keep the question's exact text, and the id ${id}. ` +
    "The consortium will then keep the question and the diagnosis.";
  return element(
    "div",
    { id: "invitation", className: sampled ? "notice" : "" },
    sampled && element("p", {}, request),
    button(() => fill([id, question]), { className: "link" }, "Confirm the diagnosis"),
  );
}
