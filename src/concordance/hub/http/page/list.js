// The clinician's own list: the search, the text box, and how that text was read.

import { Catalogue } from "./catalogue.js";
import { button, byId, counted, element, isolated, number, show } from "./dom.js";
import { asLine, columnsOf, readList } from "./pasted.js";

const MATCHES_SHOWN = 8;
const ENTRIES_SHOWN = 1_000;
const UNKNOWN_SHOWN = 10;
const LOOSE_ENDS = /^[\s/&+:,;)–—-]+|[\s/&+:,;(–—-]+$/g;

// The text box holds the list. Choosing a match or removing an entry only rewrites that text.
export class ListField {
  #catalogue = new Catalogue([]);
  #isOpen = false;
  #onChange;
  entries = [];
  isAmbiguous = false; // then the hospitals must not be asked to weigh it

  constructor(onChange) {
    this.#onChange = onChange;
    byId("list").addEventListener("input", () => this.#changed());
    byId("commas-in-names").addEventListener("change", () => this.#changed());
    byId("search").addEventListener("input", () => this.#showMatches());
    byId("search").addEventListener("keydown", (event) => {
      if (event.key !== "Enter" || event.isComposing) return;
      event.preventDefault();
      byId("matches").querySelector("button")?.click();
    });
  }

  // `conditions` are the catalogue of an open epoch, or else the default list.
  follow(epoch, conditions) {
    this.#catalogue = new Catalogue(conditions);
    this.#isOpen = Boolean(epoch.conditions);
    const [title, hint] = wording(epoch);
    show("list-title", title);
    show("list-hint", hint);
    byId("search-field").hidden = !conditions.length;
    byId("list-part").open ||= !conditions.length;
    this.refresh();
  }

  search(query) {
    return this.#catalogue.search(query);
  }

  refresh() {
    const [pasted, commasInNames] = [byId("list").value, byId("commas-in-names").checked];
    const { entries, setAside } = readList(pasted, this.#catalogue, commasInNames && !this.#isOpen);
    this.entries = entries;
    // In an open epoch, whatever is not in the catalogue is shown as such, and never weighed.
    const isChecked = this.#isOpen || this.entries.every(({ known }) => known);
    const columns = isChecked ? [] : columnsOf(pasted, this.entries);
    const isUsed = ({ known, doubt }) => (this.#isOpen ? known : !doubt);
    const used = columns.length ? [] : this.entries.filter(isUsed);
    const unused = columns.length ? [] : this.entries.filter((each) => !isUsed(each));
    this.isAmbiguous = !isChecked && used.length < this.entries.length;
    byId("comma-field").hidden = this.#isOpen || !pasted.includes(",") || columns.length > 0;
    show("read-title", pasted.trim() && !columns.length ? `Read as ${counted(used.length, "condition")}:` : "");
    byId("read").replaceChildren(...used.slice(0, ENTRIES_SHOWN).map((each) => this.#chip(each)));
    const numbering = columns.length ? "" : setAside.join(" ");
    show("set-aside", numbering && `Taken for numbering or joining words: ${numbering}`);
    const more = unused.length - UNKNOWN_SHOWN;
    const notices = [
      columns.length && this.#columnChoice(columns),
      ...unused.slice(0, UNKNOWN_SHOWN).map((each) => (this.#isOpen ? this.#correction(each) : doubtful(each))),
      more > 0 && element("li", {}, `The same goes for ${number(more)} more.`),
    ].filter(Boolean);
    byId("unknown").hidden = !notices.length;
    byId("unknown").replaceChildren(...notices);
    this.#showMatches();
  }

  #changed() {
    this.refresh();
    this.#onChange();
  }

  #rewrite(entries, focused) {
    byId("list").value = entries.map((each) => asLine(each, this.#catalogue)).join("\n");
    this.#changed();
    byId(focused).focus();
  }

  #chip(entry) {
    const remove = () => this.#rewrite(this.entries.filter((each) => each !== entry), "list");
    const label = { ariaLabel: `Remove ${entry.text}` };
    return element("li", {}, isolated(entry.text), button(remove, label, "×"));
  }

  #correction(entry) {
    // Words that a correction doesn't account for may be other names, so they stay on the list.
    const rest = (text) => readList(text.replace(LOOSE_ENDS, ""), this.#catalogue, false).entries;
    const offer = ({ before, text, after }) => {
      const correct = () => {
        const named = [...rest(before), { text, known: true }, ...rest(after)];
        this.#rewrite(this.entries.flatMap((each) => (each === entry ? named : each)), "list");
      };
      return button(correct, { className: "link" }, "Use ", isolated(text));
    };
    const offers = this.#catalogue.offers(entry.text).map(offer);
    return element("li", {}, "“", isolated(entry.text), "” is not among the consortium's conditions. ", ...offers);
  }

  #columnChoice(columns) {
    const heading = element("input", { type: "checkbox" });
    const choice = (chosen, ...label) => {
      const cells = () => chosen.flat().filter(({ row }) => row || !heading.checked);
      return button(() => this.#rewrite(cells(), "list"), { className: "link" }, ...label);
    };
    const first = (column) => isolated(column[0].text);
    return element(
      "li",
      {},
      "This is a table. Which column has the conditions?",
      element("label", { className: "hint" }, heading, " Its first row is a heading"),
      ...columns.slice(0, UNKNOWN_SHOWN).map((each) => choice([each], "Use the column with ", first(each))),
      choice(columns, "Use them all"),
    );
  }

  #showMatches() {
    const query = byId("search").value.trim();
    const matches = query ? this.#catalogue.search(query) : [];
    const choice = ({ text, id }) => {
      const choose = () => {
        byId("search").value = "";
        this.#rewrite([...this.entries, { text, known: true }], "search");
      };
      const code = id && element("small", {}, isolated(id));
      return element("li", {}, button(choose, {}, isolated(text), code));
    };
    byId("matches").replaceChildren(...matches.slice(0, MATCHES_SHOWN).map(choice));
    const more = matches.length - MATCHES_SHOWN;
    const rest = more > 0 ? `${number(more)} more match. Type more of the name.` : "";
    show("match-count", query && !matches.length ? "No condition matches." : rest);
  }
}

const ADVICE = {
  stray:
    "is only a number or a code. If it is part of a name, put that name in double quotes. " +
    "Otherwise take it out, or give its condition a line of its own.",
  numbered: "may start with its place in the list. Take such numbering out, or put the whole name in double quotes.",
  qualifier: "looks like the end of another name. Put that whole name in double quotes.",
};

function doubtful({ text, doubt }) {
  return element("li", {}, "“", isolated(text), `” ${ADVICE[doubt]}`);
}

function wording({ conditions, default_candidates: defaults, longest_list: longest }) {
  if (conditions) {
    return [
      "Narrow to chosen conditions (optional)",
      `All ${number(conditions)} conditions are always weighed. A list only changes what you see.`,
    ];
  }
  const limit = `The hospitals weigh only the conditions that you list, up to ${number(longest)}.`;
  if (!defaults.length) return ["Conditions to weigh", limit];
  return [`Use your own list in place of the consortium's ${number(defaults.length)}`, limit];
}
