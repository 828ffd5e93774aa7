// Reads a list as people type or paste it: in lines, numbered, or with commas, tabs or semicolons.
//
// Names have commas too, as "diabetes mellitus, type 2" does. So a line is cut at every separator,
// and pieces are joined again wherever together they are a name in the catalogue. Where no
// catalogue can tell a name from what stands beside it, the clinician has to.

import { fold } from "./catalogue.js";

const MOST_PIECES_IN_A_NAME = 8;
const LONGEST_PAIR = 300;
const MARKER = /^(?:[•·▪◦‣*–—-]+\s*|\/\s+|\(?\d{1,4}[.):](?!\d)\s*|\(?[a-z]\)\s*)/u;
const LETTER_MARKER = /^[a-z]\. /i; // or the start of "E. coli", so it goes only if that finds a name
const ROW_NUMBER = /^\s*(?:\d{1,4}\t|\d{1,2}[,;|])\s*\S/;
// Quoted text, brackets, and the commas of "2,8-" and "46,XY" are never cut. A slash cuts
// only between spaces, as "HIV/AIDS" is one name.
const QUOTED = String.raw`\s*["“][^"“”]*["”]`;
const BRACKETED = String.raw`[(\[{](?:[^()\[\]{}]|[(\[{][^()\[\]{}]*[)\]}])*[)\]}]`;
const cutBy = (more) => new RegExp(String.raw`${QUOTED}|(?:${BRACKETED}|${more})+`, "gu");
const PIECE = cutBy(String.raw`\d,(?=\d-|X[XY])|(?!\s\/\s)[^,;\t|•，；、]`);
const PIECE_WITH_COMMAS = cutBy(String.raw`(?!\s\/\s)[^;\t|•；]`);
const LINE_BREAKS = /[\r\n\v\u2028]+/;
const NUMBERS = /^\d{1,2}(?:(?: and | or | ?[/&+-] ?)\d{1,2})*$/; // the tail of "trisomy 13, 18 or 21"
const CODE = /^(?:\S+[:_] ?|ICD\S* )?\d?[A-Z]{0,2}\d\d[\dA-Z.\-*†]*$/; // but not T2DM or H1N1
const CODE_AND_NAME = / ?(?:[-–—:=] ?|[([])| /g; // what stands between them

// Returns each distinct entry: its `text`, and whether it is `known` to the catalogue. One that
// `isStray` is a bare number, or a code on a line of names: it may be a condition, or part of one.
export function readList(pasted, catalogue, commasInNames) {
  const entries = new Map();
  for (const line of pasted.split(LINE_BREAKS)) {
    const items = catalogue.find(line).length ? [line] : numberedItems(line);
    const read = items.flatMap((item) => readItem(item, catalogue, commasInNames));
    const hasNames = read.some(({ text }) => !CODE.test(text));
    for (const entry of read) {
      const { text, known } = entry;
      entry.isStray = !known && (NUMBERS.test(text) || (hasNames && CODE.test(text)));
      if (!entries.has(fold(text))) entries.set(fold(text), entry);
    }
  }
  return [...entries.values()];
}

// If it is a table, its columns, each as the entries that it would give. Row numbers and bullets
// make no column. Without tabs, it is a table only if its rows are equally long and some hold codes.
export function columnsOf(pasted, entries) {
  const lines = pasted.split(LINE_BREAKS).filter((line) => line.trim());
  const hasTabs = pasted.includes("\t");
  const rows = lines.map((line) => (hasTabs ? line.split("\t") : (line.match(PIECE) ?? [])));
  const isEven = rows.every((row) => row.length === rows[0].length);
  if (rows.length < 2 || !(hasTabs || (isEven && entries.some(({ isStray }) => isStray)))) return [];
  const columns = [];
  for (const [row, cells] of rows.entries()) {
    cells.forEach((cell, at) => (columns[at] ??= []).push({ text: undecorated(cell), row }));
  }
  const filled = columns.map((column) => column.filter(({ text }) => text));
  const named = filled.filter((column) => column.some(({ text }) => !/^\d{1,4}$/.test(text)));
  const isWide = rows.some((row) => row.filter((cell) => undecorated(cell)).length > 1);
  return isWide && named.length > 1 ? named : [];
}

// A line that `readList` reads back as this one entry.
export function asLine({ text, known }) {
  return known || !/[,;\t|•，；、]|\s\/\s/.test(text) ? text : `"${text}"`;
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

function readItem(item, catalogue, commasInNames) {
  const pieces = [...item.matchAll(commasInNames ? PIECE_WITH_COMMAS : PIECE)];
  const joined = (first, last) =>
    item.slice(pieces[first].index, pieces[last].index + pieces[last][0].length);
  const entries = [];
  for (let first = 0, last; first < pieces.length; first = last + 1) {
    last = Math.min(first + MOST_PIECES_IN_A_NAME, pieces.length) - 1;
    while (last > first && !conditionsIn(joined(first, last), catalogue)) last--;
    const named = readName(joined(first, last), catalogue);
    const isRowNumber = !first && ROW_NUMBER.test(item) && !named[0]?.known;
    if (!isRowNumber) entries.push(...named);
  }
  return entries;
}

function readName(written, catalogue) {
  const [text, conditions] = [undecorated(written), conditionsIn(written, catalogue)];
  if (conditions) return conditions.map((condition) => ({ text: condition.text, known: true }));
  return /[\p{L}\p{N}]/u.test(text) ? [{ text, known: false }] : [];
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

function undecorated(written) {
  const text = written.trim().replace(MARKER, "").replace(/^["“](.*)["”]$/, "$1");
  return text.replace(/^\?|^(?:and|or) |[.?]$/g, "").replace(/\s+/g, " ").trim();
}
