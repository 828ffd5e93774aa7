// Confirming a diagnosis. That is often days later, and the page stores nothing, so the form takes
// the answer's id and its question as text.

import { button, byId, element, show } from "./dom.js";

const SUGGESTIONS = 8;
const NOT_SAVED = "It may not have been saved. Your text is kept, so try again in a while.";
const REFUSALS = {
  not_found: "No such answer is on record. Check its id. Answers are usually kept for 90 days.",
  forbidden: "Only the token that asked this question can confirm it.",
  unauthorized: "This token is not valid. It may be expired or withdrawn.",
};

// Suggestions come from the whole catalogue, since the set's own would steer the clinician.
export function startConfirming(send, search) {
  byId("diagnosis").addEventListener("input", ({ target }) => {
    const found = target.value.trim() ? search(target.value).slice(0, SUGGESTIONS) : [];
    byId("diagnoses").replaceChildren(...found.map(({ text }) => element("option", { value: text })));
  });
  byId("confirm").addEventListener("input", () => show("confirmed", ""));
  byId("confirm").addEventListener("submit", async (event) => {
    event.preventDefault();
    const read = () => ["answer-id", "answer-question", "diagnosis"].map((id) => byId(id).value.trim());
    const [answer_id, question, answer] = read();
    show("confirmed", "Saving…");
    const reply = await send({ answer_id, question, answer });
    if (read()[0] === answer_id) show("confirmed", outcome(reply));
  });
}

export function forgetConfirming() {
  byId("confirm").reset();
  byId("diagnoses").replaceChildren();
  show("confirmed", "");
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
  const fill = () => {
    forgetConfirming();
    [byId("answer-id").value, byId("answer-question").value] = [id, question];
    byId("confirming").open = true;
    byId("diagnosis").focus();
  };
  const request =
    "This answer was picked at random to check the service. Please confirm its diagnosis once it is " +
    `known, whether or not it is above. To do so later, keep the question's exact text, and the id ${id}. ` +
    "The consortium will then keep the question and the diagnosis.";
  return element(
    "div",
    { id: "invitation", className: sampled ? "notice" : "" },
    sampled && element("p", {}, request),
    button(fill, { className: "link" }, "Confirm the diagnosis"),
  );
}
