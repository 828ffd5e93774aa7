// The clinician's own list: the search, the text box, and how that text was read.

import { Catalogue } from "./catalogue.js";
import { button, byId, counted, element, isolated, number, show } from "./dom.js";
import { asLine, readList } from "./pasted.js";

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
    this.entries = readList(pasted, this.#catalogue, commasInNames && !this.#isOpen);
    const used = this.entries.filter(({ known }) => known || !this.#isOpen);
    const unknown = this.entries.filter(({ known }) => !known && this.#isOpen);
    byId("comma-field").hidden = this.#isOpen || !pasted.includes(",");
    show("read-title", pasted.trim() && `Read as ${counted(used.length, "condition")}:`);
    byId("read").replaceChildren(...used.slice(0, ENTRIES_SHOWN).map((each) => this.#chip(each)));
    const more = unknown.length - UNKNOWN_SHOWN;
    byId("unknown").hidden = !unknown.length;
    byId("unknown").replaceChildren(
      ...unknown.slice(0, UNKNOWN_SHOWN).map((entry) => this.#correction(entry)),
      ...(more > 0 ? [element("li", {}, `Nor are ${number(more)} more.`)] : []),
    );
    this.#showMatches();
  }

  #changed() {
    this.refresh();
    this.#onChange();
  }

  #rewrite(entries, focused) {
    byId("list").value = entries.map(asLine).join("\n");
    this.#changed();
    byId(focused).focus();
  }

  #chip(entry) {
    const remove = () => this.#rewrite(this.entries.filter((each) => each !== entry), "list");
    const label = { ariaLabel: `Remove ${entry.text}` };
    return element("li", {}, isolated(entry.text), button(remove, label, "×"));
  }

  #correction(entry) {
    const nearest = this.#catalogue.nearest(entry.text);
    // Words that the correction doesn't account for may be other names, so they stay on the list.
    const rest = (text) => readList(text.replace(LOOSE_ENDS, ""), this.#catalogue, false);
    const correct = () => {
      const { before, text, after } = nearest;
      const named = [...rest(before), { text, known: true }, ...rest(after)];
      this.#rewrite(this.entries.flatMap((each) => (each === entry ? named : each)), "list");
    };
    return element(
      "li",
      {},
      "“",
      isolated(entry.text),
      "” is not among the consortium's conditions. ",
      nearest && button(correct, { className: "link" }, "Use ", isolated(nearest.text)),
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
