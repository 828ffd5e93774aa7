// The clinician's own list: the search, the text box, and the table that shows how that text was read.

import { Catalogue, fold } from "./catalogue.js";
import { button, byId, counted, element, isolated, number, show } from "./dom.js";
import { conditionsIn, hasLetter, readTable } from "./pasted.js";

const MATCHES_SHOWN = 8;
const ROWS_AT_A_TIME = 200;
const NOTICES_AT_A_TIME = 10;
const LOOSE_ENDS = /^(?:[\s/&+:,;.?)–—-]|(?:and|or)\b)+|(?:[\s/&+:,;.?(–—-]|\b(?:and|or))+$/g;

// The page never rewrites the pasted text. What the clinician says of it is kept beside it.
export class ListField {
  #catalogue = new Catalogue([]);
  #isOpen = false;
  #onChange;
  #pasted = "";
  #chosen = new Map(); // the answers to choices, by their keys
  #edits = new Map(); // the names that stand in place of a row's own
  #unticked = new Set(); // the keys of rows that are left out
  #picked = []; // from the search
  #rowsShown = ROWS_AT_A_TIME;
  #noticesShown = NOTICES_AT_A_TIME;
  #rows = [];
  entries = []; // each has its `text`, and says whether it is `known` to the catalogue
  isUnsettled = false; // then the hospitals must not be asked to weigh it

  constructor(onChange) {
    this.#onChange = onChange;
    byId("list").addEventListener("input", () => this.#changed());
    byId("search").addEventListener("input", () => this.#showMatches());
    byId("search").addEventListener("keydown", (event) => {
      if (event.key !== "Enter" || event.isComposing) return;
      event.preventDefault();
      byId("matches").querySelector("button")?.click();
    });
  }

  // `conditions` are the catalogue of an open epoch, or else the default list.
  follow(epoch, conditions, areNew) {
    this.#catalogue = new Catalogue(conditions);
    this.#isOpen = Boolean(epoch.conditions);
    const [title, hint] = wording(epoch);
    show("list-title", title);
    show("list-hint", hint);
    byId("search-field").hidden = !conditions.length;
    byId("list-part").open ||= !conditions.length;
    this.#refresh({ keepsTable: !areNew });
  }

  search(query) {
    return this.#catalogue.search(query);
  }

  // After the form has been reset.
  clear() {
    this.#picked = [];
    this.#forgetAnswers();
    this.#refresh({});
  }

  #forgetAnswers() {
    for (const each of [this.#chosen, this.#edits, this.#unticked]) each.clear();
    [this.#rowsShown, this.#noticesShown] = [ROWS_AT_A_TIME, NOTICES_AT_A_TIME];
  }

  #changed(how = {}) {
    this.#refresh(how);
    this.#onChange();
  }

  // A cell that is being typed in must stay, so `keepsTable` draws only what is around the table.
  #refresh({ keepsTable, focused }) {
    const pasted = byId("list").value;
    if (!isEditOf(this.#pasted, pasted)) this.#forgetAnswers();
    this.#pasted = pasted;
    const table = readTable(pasted, this.#chosen, this.#catalogue);
    const picked = this.#picked.map((name) => ({ key: `picked ${name}`, cells: [], name }));
    this.#rows = [...table.rows, ...picked].flatMap((row) => this.#edited(row));
    const ticked = this.#rows.filter((row) => row.name !== undefined && !this.#unticked.has(row.id));
    const entries = ticked.filter(({ name }) => name.trim()).flatMap(({ name }) => this.#entriesOf(name));
    this.entries = [...new Map(entries.map((each) => [fold(each.text), each])).values()];
    const isAmiss = ({ name, known }) => !known && (this.#isOpen || !hasLetter(name));
    const amiss = ticked.filter(isAmiss);
    const isOpenChoice = table.choices.some(({ answer }) => answer === undefined);
    this.isUnsettled = !this.#isOpen && (isOpenChoice || amiss.length > 0);

    const count = counted(this.entries.filter(({ known }) => known || !this.#isOpen).length, "condition");
    const title = isOpenChoice ? "Say how to read your list:" : `Read as ${count}. Edit or untick any row.`;
    show("read-title", this.#rows.length ? title : "");
    if (!keepsTable) {
      byId("choices").replaceChildren(...table.choices.map((each) => this.#choice(each)));
      this.#drawTable(table);
    }
    this.#drawNotices(amiss);
    this.#showMatches();
    if (focused) byId(focused)?.focus();
  }

  // A correction may find several names in a row, and each then has a row of its own.
  #edited(row) {
    const editKey = `${row.key}\n${row.name}`; // an edit is of one reading of the row
    return (this.#edits.get(editKey) ?? [row.name]).map((name, part) => {
      const known = conditionsIn(name ?? "", this.#catalogue).length > 0;
      return { ...(part ? { cells: [] } : row), id: part ? `${part} ${editKey}` : row.key, editKey, part, name, known };
    });
  }

  #rename({ editKey, part }, ...names) {
    this.#edits.set(editKey, (this.#edits.get(editKey) ?? []).toSpliced(part, 1, ...names));
  }

  #entriesOf(name) {
    const conditions = conditionsIn(name, this.#catalogue);
    return conditions.length ? conditions.map(({ text }) => ({ text, known: true })) : [{ text: name.trim() }];
  }

  #choice({ key, label, options, answer }) {
    const id = `choice-${key.replaceAll(" ", "_")}`;
    const onchange = ({ target }) => {
      this.#chosen.set(key, target.value);
      this.#changed({ focused: id });
    };
    const listed = Object.entries(options).map(([value, text]) => new Option(text, value, false, value === String(answer)));
    const isOpen = answer === undefined;
    const prompt = isOpen && element("option", { value: "", disabled: true, selected: true }, "Choose…");
    const select = element("select", { id, onchange }, prompt, ...listed);
    return element("p", { className: isOpen ? "notice" : "hint" }, element("label", { htmlFor: id }, label), select);
  }

  #drawTable({ column, width }) {
    const drawn = this.#rows.slice(0, this.#rowsShown).map((row, at) => this.#row(row, at, column, width));
    const rest = this.#rows.length - drawn.length;
    const more = () => ((this.#rowsShown += ROWS_AT_A_TIME), this.#refresh({}));
    byId("read").replaceChildren(
      element("table", { ariaLabel: "Your list, as it was read" }, element("tbody", {}, ...drawn)),
      rest ? button(more, { className: "link" }, `Show more of the other ${number(rest)}`) : "",
    );
    byId("read").hidden = !drawn.length;
  }

  #row(row, at, column, width) {
    const onchange = ({ target }) => {
      this.#unticked[target.checked ? "delete" : "add"](row.id);
      this.#changed({ keepsTable: true });
    };
    const oninput = ({ target }) => {
      this.#rename(row, target.value);
      this.#changed({ keepsTable: true });
    };
    const checked = !this.#unticked.has(row.id);
    const tick = element("input", { type: "checkbox", checked, onchange, ariaLabel: `Use row ${at + 1}` });
    const field = { id: `row-${at}`, value: row.name, oninput, dir: "auto", spellcheck: false };
    const input = element("input", { ...field, ariaLabel: `The condition in row ${at + 1}` });
    const name = element("div", {}, row.start && element("s", {}, row.start), input);
    const cell = (place) =>
      row.name !== undefined && place === (column ?? 0)
        ? element("td", { className: "name" }, name)
        : element("td", { className: "hint" }, isolated(row.cells[place]));
    const cells = Array.from({ length: width || 1 }, (_, place) => cell(place));
    return element("tr", {}, element("td", {}, tick), ...cells);
  }

  #drawNotices(amiss) {
    const rest = amiss.length - this.#noticesShown;
    const more = () => ((this.#noticesShown += NOTICES_AT_A_TIME), this.#drawNotices(amiss));
    byId("unknown").hidden = !amiss.length;
    byId("unknown").replaceChildren(
      ...amiss.slice(0, this.#noticesShown).map((row) => this.#notice(row)),
      rest > 0 ? element("li", {}, button(more, { className: "link" }, `Show more of the other ${number(rest)}`)) : "",
    );
  }

  #notice(row) {
    const [name, at] = [row.name.trim(), this.#rows.indexOf(row)];
    if (!name) {
      const beside = row.cells.filter(Boolean).join(", ");
      const words = beside ? [", which has “", isolated(beside), "”,"] : [];
      return element("li", {}, `Row ${at + 1}`, ...words, " has no name in that column. Write it in, or untick the row.");
    }
    if (!this.#isOpen) return element("li", {}, "“", isolated(name), "” is only a number. Write its name, or untick its row.");
    // Words that a correction doesn't account for may be other names, so they stay on the list.
    const offer = ({ before, text, after }) => {
      const [first, last] = [before, after].map((each) => each.replace(LOOSE_ENDS, ""));
      const correct = () => {
        this.#rename(row, ...[first, text, last].filter(Boolean));
        this.#changed({ focused: `row-${at}` });
      };
      return button(correct, { className: "link" }, "Use ", isolated(text));
    };
    const offers = this.#catalogue.offers(name).map(offer);
    return element("li", {}, "“", isolated(name), "” is not among the consortium's conditions. ", ...offers);
  }

  #showMatches() {
    const query = byId("search").value.trim();
    const matches = query ? this.#catalogue.search(query) : [];
    const choice = ({ text, id }) => {
      const choose = () => {
        byId("search").value = "";
        this.#picked = [...new Set([...this.#picked, text])];
        this.#unticked.delete(`picked ${text}`);
        this.#edits.delete(`picked ${text}\n${text}`);
        this.#changed({ focused: "search" });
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

// Whether most of the longer text is in both, at their starts and ends. Answers about one list say
// nothing of another that is pasted over it.
function isEditOf(before, after) {
  const shortest = Math.min(before.length, after.length);
  let [start, end] = [0, 0];
  while (start < shortest && before[start] === after[start]) start++;
  while (start + end < shortest && before.at(-1 - end) === after.at(-1 - end)) end++;
  return start + end === shortest ? Boolean(after) || !before : 2 * (start + end) > Math.max(before.length, after.length);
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
