// What to check next, and what the clinician then learns. That only reorders the set on show.

import { button, element, isolated } from "./dom.js";

const MOST_CONDITIONS = 1_000; // as in wire/api.py
const MOST_CHECKS = 3;

const hint = (...text) => element("p", { className: "hint" }, ...text);

// It always names the first set in its first order, with all that was learnt since.
export const checksRequest = ({ answers, reading }, learned) => ({
  conditions: answers.slice(0, MOST_CONDITIONS).map(({ text }) => text),
  reading,
  learned,
});

// It sorts the answer's own conditions, so no reply can add or drop one.
export function reordered(answers, order = []) {
  const places = new Map(order.map((text, at) => [text, at]));
  const place = ({ text }) => places.get(text) ?? order.length;
  return answers.toSorted((a, b) => place(a) - place(b));
}

// A check stays on show until it is marked, since its result may be on its way.
export function stillToCheck({ checks: earlier = [] } = {}, checks, learned) {
  const waiting = earlier.filter(({ finding }) => !learned.some(({ text }) => text === finding));
  const fresh = checks.filter((each) => !waiting.some(({ finding }) => finding === each.finding));
  return [...waiting, ...fresh].slice(0, MOST_CHECKS);
}

// `next` has what was `learned`, the hub's `checks` for that, and any `words` of a refusal.
// `learn` gets all that has been learnt.
export function checksSection({ learned = [], checks, words } = {}, learn) {
  const status = (text) => element("p", { className: "hint", role: "status", tabIndex: -1 }, text);
  if (!checks) {
    const offer = button(() => learn([]), { className: "quiet" }, "What should I check next?");
    return element("div", { id: "checks" }, offer, status(words));
  }
  const learnt = (finding) =>
    element(
      "li",
      {},
      element("span", {}, isolated(finding.text), `: ${finding.mark}`),
      button(
        () => learn(learned.filter((each) => each !== finding)),
        { className: "link", ariaLabel: `Undo ${finding.text}` },
        "Undo",
      ),
    );
  const check = ({ finding, speaks_for, speaks_against }) => {
    const result = (mark, label) =>
      button(
        () => learn([...learned, { text: finding, mark, verbatim: true }]),
        { className: "quiet", ariaLabel: `${finding} is ${mark}` },
        label,
      );
    const side = (label, names) => names.length && hint(element("i", {}, `If present, ${label}: `), isolated(names.join("; ")));
    const name = element("b", {}, isolated(finding));
    const results = [result("present", "Present"), result("absent", "Absent")];
    return element("li", {}, name, ...results, side("for", speaks_for), side("against", speaks_against));
  };
  const explanation = checks.length
    ? "Advice from the consortium's past cases, with no guarantee. What you mark only reorders the set."
    : "The consortium has too few past cases of these conditions to suggest anything more.";
  return element(
    "section",
    { id: "checks" },
    element("h3", {}, "What to check next"),
    status(words ?? explanation),
    checks.length && element("ul", { id: "to-check" }, ...checks.map(check)),
    learned.length && element("ul", { id: "learned", ariaLabel: "What you have learnt" }, ...learned.map(learnt)),
  );
}
