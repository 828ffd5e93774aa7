// Draws a list of conditions: related ones on one line, each with its mark, its bar and its reasons.

import { fold } from "./catalogue.js";
import { button, element, isolated, number } from "./dom.js";

const FIRST_ROWS = 20;
const MORE_ROWS = 200;

const mark = (words = "shorter list") => element("span", { className: "short" }, words);

function reasons({ speak_for = [], speak_against = [] }) {
  const line = (label, findings) =>
    findings.length &&
    element("p", { className: "hint why" }, `${label}: `, isolated(findings.join("; ")));
  return [line("For", speak_for), line("Against", speak_against)];
}

// Support spans orders of magnitude, so a bar's length is the root of its share of the best.
function bar({ assured_support: support }, strongest) {
  if (!strongest || !support) return null;
  const filled = element("span", { className: "bar" });
  filled.style.width = `${100 * Math.sqrt(support / strongest)}%`;
  const ariaLabel = `support ${Number(support.toPrecision(2))} of 1`;
  return element("span", { className: "track", role: "img", ariaLabel }, filled);
}

const row = (each, strongest) =>
  element(
    "li",
    {},
    isolated(each.text),
    each.must_not_miss && element("span", { className: "short grave" }, "must not be missed"),
    each.isMarked && mark(),
    each.isUnassured && element("span", { className: "hint" }, "support from few hospitals or none"),
    bar(each, strongest),
    ...reasons(each),
  );

const strongestOf = (compared = []) => compared.reduce((most, e) => Math.max(most, e.assured_support), 0);

export function everyRow(conditions, compared) {
  const strongest = strongestOf(compared);
  return element("ul", { className: "rows" }, ...conditions.map((each) => row(each, strongest)));
}

// A group stands where its first kind would, and has the bar of its strongest.
function lines(conditions, strongest, isOpen) {
  const groups = new Map();
  for (const each of conditions) {
    const key = (!each.must_not_miss && each.group) || each;
    groups.set(key, [...(groups.get(key) ?? []), each]);
  }
  return [...groups.values()].map((kinds) => {
    if (kinds.length === 1) return row(kinds[0], strongest);
    const marked = kinds.filter((each) => each.isMarked).length;
    const summary = element(
      "summary",
      {},
      element("span", {}, isolated(kinds[0].group), `, ${kinds.length} kinds`),
      marked && mark(`${marked} on the shorter list`),
      bar({ assured_support: strongestOf(kinds) }, strongest),
    );
    const open = isOpen || kinds.some((each) => reasons(each).some(Boolean));
    const list = element("ul", { className: "rows" }, ...kinds.map((each) => row(each, strongest)));
    return element("li", { className: "group" }, element("details", { open }, summary, list));
  });
}

// A list may hold thousands, so it is drawn a part at a time, and can be searched.
// Bars are drawn only beside some `compared` conditions, whose best fills one.
export function rows(conditions, compared) {
  const list = element("ul", { className: "rows" });
  const strongest = strongestOf(compared);
  if (conditions.length <= FIRST_ROWS) {
    list.append(...lines(conditions, strongest));
    return list;
  }
  const placeholder = `Find among these ${number(conditions.length)}`;
  const search = element("input", { type: "search", placeholder, ariaLabel: placeholder });
  let shown;
  const more = button(() => draw(shown + MORE_ROWS), { className: "link" });
  const draw = (most) => {
    const wanted = fold(search.value);
    const matches = wanted ? conditions.filter(({ text }) => fold(text).includes(wanted)) : conditions;
    list.replaceChildren(...lines(matches.slice(0, most), strongest, Boolean(wanted)));
    more.textContent = `Show more of the other ${number(matches.length - most)}`;
    more.hidden = matches.length <= (shown = most);
  };
  search.oninput = () => draw(FIRST_ROWS);
  draw(FIRST_ROWS);
  return element("div", {}, search, list, more);
}
