// Reads a list as people type or paste it: in lines, numbered, or with commas, tabs or semicolons.
//
// Names have commas too, as "diabetes mellitus, type 2" does. So a line is cut at every separator,
// and pieces are joined again wherever together they are a name in the catalogue.

import { fold } from "./catalogue.js";

const MOST_PIECES_IN_A_NAME = 8;
const MARKER = /^(?:[•·▪◦‣*–—-]+\s*|\/\s+|\(?\d{1,4}[.):](?!\d)\s*|\(?[a-z]\)\s*)/u;
const LETTER_MARKER = /^[a-z]\. /i; // or the start of "E. coli", so it goes only if that finds a name
const ROW_NUMBER = /^\s*\d{1,4}\t\s*\S/;
// Quoted text, brackets, and the commas of "2,8-" and "46,XY" are never cut. A slash cuts
// only between spaces, as "HIV/AIDS" is one name.
const PIECE = /\s*["“][^"“”]*["”]|(?:\([^()]*\)|\d,(?=\d-|X[XY])|(?!\s\/\s)[^,;\t|•，；、])+/gu;
const PIECE_WITH_COMMAS = /\s*["“][^"“”]*["”]|(?:\([^()]*\)|(?!\s\/\s)[^;\t|•；])+/gu;

// Returns each distinct entry: its `text`, and whether it is `known` to the catalogue.
export function readList(pasted, catalogue, commasInNames) {
  const entries = new Map();
  for (const line of pasted.split(/[\r\n\v\u2028]+/)) {
    const items = catalogue.find(line).length ? [line] : numberedItems(line);
    for (const entry of items.flatMap((item) => readItem(item, catalogue, commasInNames))) {
      if (!entries.has(fold(entry.text))) entries.set(fold(entry.text), entry);
    }
  }
  return [...entries.values()];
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
  // A short number only counts the names, but a longer one may be a code.
  return /\p{L}|\d{3}|\d\.\d/u.test(text) ? [{ text, known: false }] : [];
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
  return found ?? withBracket(bare, catalogue);
}

// A bracket can change what a name means, so it is read only if the catalogue knows what it holds:
// as the same condition's code or synonym, or after "or" as one more condition.
function withBracket(text, catalogue) {
  const [, name, isOther, inside] = /^(.*?) ?\((or |vs\.? )?([^()]+)\)$/i.exec(text) ?? [];
  if (!name) return [];
  const [named, bracketed] = [catalogue.find(name), catalogue.find(inside)];
  if (isOther) return named.length && bracketed.length ? [...named, ...bracketed] : [];
  return named.filter((each) => bracketed.includes(each));
}

function undecorated(written) {
  const text = written.trim().replace(MARKER, "").replace(/^["“](.*)["”]$/, "$1");
  return text.replace(/^\?|^(?:and|or) |[.?]$/g, "").replace(/\s+/g, " ").trim();
}
