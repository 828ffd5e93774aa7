// Reads a list as people type or paste it: in lines, numbered, or with commas, tabs or semicolons.
//
// Names have commas too, as "diabetes mellitus, type 2" does. So a line is cut at every separator,
// and pieces are joined again wherever together they are a name in the catalogue. Where no
// catalogue can tell a name from what stands beside it, the clinician has to.
//
// No letter or digit is ever dropped unseen. Each is in an entry, or among what was `setAside`, and
// `undecorated` and `unmarked` are the only functions that take any off.

import { fold } from "./catalogue.js";

const MOST_PIECES_IN_A_NAME = 8;
const LONGEST_PAIR = 300;
const pattern = (...parts) => new RegExp(String.raw(...parts), "iu");
const LETTER_OR_DIGIT = /[\p{L}\p{N}]/u;
// Any other sign may be part of a name, as in "↓ sodium". Word's bullets are letters in a font.
const SURE_BULLETS = String.raw`•‣⁃■□▪▫▶▸►◆◇○●◦☐-☒❖➔➜➢➣➤\uf0a7\uf0b7`;
const BULLET = String.raw`[\s${SURE_BULLETS}·∙*/§–—→⇒»✓✔✅🔸🔹👉\ufe0f\p{Co}-]|#+\s|>(?!\d)|\[[ x✓]?\]|\( ?\)|[oØü](?=\t)`;
const ORDINAL = String.raw`\(?\d{1,4}(?:\.?\)|[.:](?!\d))|\[\d{1,4}\]|(?!\([lr]\))\(?(?:[a-z]|[ivx]{2,4})\)(?!-)`;
const MARKER = pattern`^(?:${BULLET})*(?:(?:${ORDINAL})(?=.*[\p{L}\p{N}])\s*)?`;
const ROW_NUMBER = /^\s*\d{1,4}\t(?=.*\p{L})/u;
const LETTER_MARKER = /^[a-z]\. /i; // or the start of "E. coli", so it goes only if that finds a name
// Quoted text, brackets, and the commas of "2,8-" and "46,XY" are never cut. A slash cuts
// only between spaces, as "HIV/AIDS" is one name.
const SEPARATORS = String.raw`;\t|；${SURE_BULLETS}`;
const COMMAS = ",，、";
const QUOTED = String.raw`\s*["“](?:[^"“”]|""|“[^"“”]*”)*["”](?!\s*(?!and |or )[\p{L}\p{N}(])`;
const BRACKETED = String.raw`[(\[{](?:[^()\[\]{}]|[(\[{][^()\[\]{}]*[)\]}])*[)\]}]`;
const cutBy = (more) => new RegExp(String.raw`${QUOTED}|(?:${BRACKETED}|${more})+`, "giu");
const PIECE = cutBy(String.raw`\d,(?=(?:\d\d?,)*\d\d?-)|\b4\d, ?(?=X[XYO0]*\b(?!-))|(?!\s\/\s)[^${SEPARATORS}${COMMAS}]`);
const PIECE_WITH_COMMAS = cutBy(String.raw`(?!\s\/\s)[^${SEPARATORS}]`);
const IN_QUOTES = /^["“](.*)["”]$/;
const LINE_BREAKS = /[\r\n\v\f\u0085\u2028\u2029]+/;
const NUMBERS = /^\d{1,2}(?:(?: and | or | ?[/&+-] ?)\d{1,2})*$/; // the tail of "trisomy 13, 18 or 21"
const CODE = /^(?:\S+[:_] ?|ICD\S* )?\d?[A-Z]{0,2}\d\d[\dA-Z.\-*†]*$/; // but not T2DM or H1N1
const CODE_AND_NAME = / ?(?:[-–—:=] ?|[([])| /g; // what stands between them
// "5 alpha reductase deficiency" is a name, and "5 asthma" is a row. Karyotypes and locants are sure.
const MAYBE_NUMBERED = /^(?!4\d[, ]+X[XYO0]*\b|(?:\d\d?,)+\d\d?-)(?:\d{1,4}(?:\.\d+)*[,，、 ]|[ai]\. )/i;
const QUALIFIER = pattern`^(?:(?:type|stage|grade|class|group) (?:\d+|[ivx]+)?[a-z]?|(?:with|without|due to) .*|unspecified|nos|(?:sub)?acute|chronic|recurrent|primary|secondary|mild|moderate|severe|left|right|bilateral)$`;

// Returns the distinct `entries`, and the numbering and joining words that were `setAside`. An entry
// has its `text`, and says whether it is `known` to the catalogue. If it may be no whole name, its
// `doubt` says why.
export function readList(pasted, catalogue, commasInNames) {
  const [entries, setAside] = [new Map(), []];
  for (const line of pasted.split(LINE_BREAKS)) {
    const items = catalogue.find(line).length ? [line] : numberedItems(line);
    const read = items.flatMap((item) => readItem(item, catalogue, commasInNames, setAside));
    const hasNames = read.some(({ text }) => !CODE.test(text));
    for (const entry of read) {
      entry.doubt = doubtAbout(entry, hasNames);
      if (!entries.has(fold(entry.text))) entries.set(fold(entry.text), entry);
    }
  }
  const worded = setAside.filter((each) => LETTER_OR_DIGIT.test(each)).map((each) => each.trim());
  return { entries: [...entries.values()], setAside: [...new Set(worded)] };
}

function doubtAbout({ text, known, isQuoted }, isAmongNames) {
  if (known) return undefined;
  if (NUMBERS.test(text) || (isAmongNames && CODE.test(text))) return "stray";
  if (isQuoted) return undefined;
  return MAYBE_NUMBERED.test(text) ? "numbered" : QUALIFIER.test(text) ? "qualifier" : undefined;
}

// If it is a table, its columns, each as the entries that it would give. Numbering and bullets before
// a tab make no column. Without tabs, it is a table only if its rows are equally long and some hold codes.
export function columnsOf(pasted, entries) {
  const lines = pasted.split(LINE_BREAKS).filter((line) => line.trim());
  const hasTabs = pasted.includes("\t");
  const cellsIn = (line) => (hasTabs ? line.split("\t") : (line.match(PIECE) ?? []));
  const rows = lines.map(cellsIn);
  const isEven = rows.every((row) => row.length === rows[0].length);
  if (rows.length < 2 || !(hasTabs || (isEven && entries.some(({ doubt }) => doubt === "stray")))) return [];
  const columns = [];
  for (const [row, cells] of rows.entries()) {
    cells.forEach((cell, at) => (columns[at] ??= []).push({ text: undecorated(cell), row }));
  }
  const filled = columns.map((column) => column.filter(({ text }) => text)).filter(({ length }) => length);
  const isWide = lines.some((line) => cellsIn(unmarked(line)).filter((cell) => undecorated(cell)).length > 1);
  return isWide ? filled : [];
}

// A line that `readList` reads back as this one entry. One that is in doubt stays so.
export function asLine({ text, doubt }, catalogue) {
  const [first, ...more] = readList(text, catalogue, false).entries;
  const isPlain = first && (first.known || first.text === text) && !first.doubt && !more.length;
  return doubt || isPlain ? text : `"${text.replaceAll('"', '""')}"`;
}

// Cuts "1. a 2. b" only at the number that comes next, so that "type 2." can end a name.
function numberedItems(line) {
  const items = [];
  let [rest, next] = [line, Number(/^\s*\(?(\d{1,4})[.)]/.exec(line)?.[1]) + 1];
  while (next) {
    const marker = `\\s\\(?${next++}[.)]`;
    const at = rest.search(new RegExp(`${marker}(?!${marker})(?:\\s+\\S|\\p{L})`, "u"));
    if (at < 0) break;
    items.push(rest.slice(0, at));
    rest = rest.slice(at);
  }
  return [...items, rest];
}

function readItem(written, catalogue, commasInNames, setAside) {
  const startsWithName = catalogue.find(written.split("\t")[0]).length;
  const item = startsWithName ? written : unmarked(written, setAside);
  const pieces = [...item.matchAll(commasInNames ? PIECE_WITH_COMMAS : PIECE)];
  const joined = (first, last) =>
    item.slice(pieces[first].index, pieces[last].index + pieces[last][0].length);
  const entries = [];
  for (let first = 0, last; first < pieces.length; first = last + 1) {
    last = Math.min(first + MOST_PIECES_IN_A_NAME, pieces.length) - 1;
    while (last > first && !conditionsIn(joined(first, last), catalogue)) last--;
    entries.push(...readName(joined(first, last), catalogue, setAside));
  }
  return entries;
}

function readName(written, catalogue, setAside) {
  const text = undecorated(written, catalogue.find(written).length ? [] : setAside);
  const conditions = conditionsIn(written, catalogue);
  if (conditions) return conditions.map((condition) => ({ text: condition.text, known: true }));
  const isQuoted = IN_QUOTES.test(written.trim());
  return LETTER_OR_DIGIT.test(text) ? [{ text, known: false, isQuoted }] : [];
}

// One known name, or several that are joined. Names can hold "and", so slashes alone go first.
function conditionsIn(written, catalogue) {
  const text = undecorated(written);
  const readings = [[written], text.split("/"), text.split(/ (?:and|or|vs\.?) |[/&+]/i)];
  const found = readings.map((parts) => parts.map((part) => lookUp(part, catalogue)));
  return found.find((parts) => parts.every((part) => part.length))?.flat();
}

function lookUp(written, catalogue) {
  const bare = undecorated(written);
  const tries = [written, written.trim().replace(MARKER, ""), bare, bare.replace(LETTER_MARKER, "")];
  const found = tries.map((name) => catalogue.find(name)).find((each) => each.length);
  return found ?? withOwnCode(bare, catalogue) ?? withAnother(bare, catalogue);
}

// What stands beside a name can change its meaning, so it is read only if the catalogue has it as
// the same condition's code or synonym.
function withOwnCode(text, catalogue) {
  if (text.length > LONGEST_PAIR) return undefined;
  for (const { 0: between, index } of text.matchAll(CODE_AND_NAME)) {
    const rest = text.slice(index + between.length);
    const second = catalogue.find(/[([]/.test(between) ? rest.replace(/[)\]]$/, "") : rest);
    const both = second.filter((each) => catalogue.find(text.slice(0, index)).includes(each));
    if (both.length) return both;
  }
}

// A bracket that starts with "or" holds one more condition.
function withAnother(text, catalogue) {
  const [, name, other] = /^(.*?) ?\((?:or|vs\.?) ([^()]+)\)$/i.exec(text) ?? [];
  const found = name ? [catalogue.find(name), catalogue.find(other)] : [];
  return found.every((each) => each.length) ? found.flat() : [];
}

// What is in quotes is taken as it is.
function undecorated(written, setAside = []) {
  const bare = without(MARKER, written.trim(), setAside);
  const text = without(/^(?:and|or) /, bare, setAside).replace(/^\?|[.?]$/g, "");
  return (IN_QUOTES.exec(text)?.[1].replaceAll('""', '"') ?? text).replace(/\s+/g, " ").trim();
}

function unmarked(line, setAside = []) {
  return without(ROW_NUMBER.test(line) ? ROW_NUMBER : MARKER, line, setAside);
}

function without(start, text, setAside) {
  return text.replace(start, (found) => (setAside.push(found), ""));
}
