// Shows how a question was read, and lets the clinician correct each finding's mark.

import { button, element, isolated } from "./dom.js";

const MARKS = { present: "present", past: "in the past", absent: "absent", relative: "a relative's", sought: "only looked for" };
const LEADS = { present: "", past: "past: ", absent: "no ", relative: "relative: ", sought: "looked for: " };

const markOf = ({ mark, past }) => (past && mark === "present" ? "past" : mark);
const wordsOf = ({ text, code, value, unit }) => [text || code, value, unit].filter((each) => each != null).join(" ");
const mayMean = ({ may_mean: names = [] }) => names.length && `, which may mean ${names.join(" or ")}`;
export const haveSameMarks = (some, others) => some.every((each, at) => markOf(each) === markOf(others[at]));

// `reading` has the `findings` on show, those that the hub `first` read, and what it left `unread`.
// `correct` gets all the findings as they should be, and the id of the control that was used.
export function readingSection({ findings, first, unread }, correct) {
  const chip = (finding, at) => {
    const [mark, words] = [markOf(finding), wordsOf(finding)];
    const change = (to, id) => {
      const changed = { ...finding, mark: to === "past" ? "present" : to, past: to === "past" || undefined };
      correct(findings.with(at, changed), id);
    };
    const other = mark === "present" ? "absent" : "present";
    const ariaLabel = `${words} is ${MARKS[mark]}. Mark it ${other}`;
    const [id, menuId] = [`finding-${at}`, `mark-${at}`];
    const label = [element("b", {}, LEADS[mark]), isolated(words)];
    const flip = button(() => change(other, id), { id, ariaLabel, title: ariaLabel }, ...label);
    const options = Object.entries(MARKS).map(([value, text]) => new Option(text, value, false, value === mark));
    const onchange = ({ target }) => change(target.value, menuId);
    const menu = element("select", { id: menuId, ariaLabel: `The mark of ${words}`, onchange }, ...options);
    const className = mark + (mark === markOf(first[at]) ? "" : " corrected") + (finding.understood === false ? " unknown" : "");
    return element("li", { className }, flip, element("span", {}, menu));
  };
  const unknown = findings.filter(({ understood }) => understood === false);
  const isCorrected = !haveSameMarks(findings, first);
  return element(
    "section",
    { id: "reading" },
    findings.length &&
      element(
        "p",
        { className: "hint" },
        isCorrected ? "As you corrected it. " : "Read as follows. If a finding is marked wrongly, click it.",
        isCorrected && button(() => correct(first, "finding-0"), { className: "link" }, "Undo the corrections"),
      ),
    element("ul", { ariaLabel: "The findings, as they were read" }, ...findings.map(chip)),
    unknown.length &&
      element(
        "p",
        { id: "not-understood", className: "notice" },
        element("strong", {}, "Not understood: "),
        ...unknown.flatMap((each) => ["“", isolated(wordsOf(each)), "”", mayMean(each), ". "]),
        "The hospitals got only those letters. Write it out, with any unit, to have it count.",
      ),
    unread.length &&
      element(
        "p",
        { id: "unread", className: "notice" },
        element("strong", {}, "Not read: "),
        ...unread.flatMap((part) => ["“", isolated(part), "”. "]),
        "That may be in another language or an unclear layout, or past the limit of length. " +
          "To have it count, write it in plain English.",
      ),
  );
}
