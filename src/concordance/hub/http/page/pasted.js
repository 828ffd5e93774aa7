// Reads a pasted list into a table, without guessing.
//
// A line is a row, and what is in double quotes or brackets is never cut. Anything else that could be
// read in two ways is a *choice*: what a comma means, whether "1- " is numbering, and which column has
// the names. The text settles a choice only where it leaves no doubt. The clinician settles the rest,
// and can change any. Every letter and digit ends in a cell, or in the `start` that was taken off one.

const SIGNS = { "\t": "tabs", "|": "bars", ";；": "semicolons", ",，、": "commas" };
const BREAKS = "\r\n\v\f\u0085\u2028\u2029";
const LINE = new RegExp(String.raw`(?:(?<=^|[\t${BREAKS}])"(?:[^"]|"")*"(?=$|[\t${BREAKS}])|[^${BREAKS}])+`, "gu");
const IN_QUOTES = /^"((?:[^"]|"")*)"$/;
const MARK = String.raw`[^\p{L}\p{N}\s]`;
// A number or a letter with its marks, or marks alone, before the rest of a cell.
const START = new RegExp(
  String.raw`^(?:(?:${MARK}\s*){0,8}\p{N}+(?:\.\p{N}+)*(?:${MARK}*\s+(?:[-–—:.)]\s+)?|[)\]、]|[.:](?=\p{L}))` +
    String.raw`|\p{N}+${MARK}(?=\p{L})|[(\[]?(?:\p{L}|[ivx]{2,4})[.)\]]\s+` +
    String.raw`|(?:(?:\[x\]|${MARK}+)\s+)+|(?!["“'‘(\[<])${MARK}+)(?=.*[\p{L}\p{N}])`,
  "iu",
);
const COUNT = /(?<=^|[\s,;])(?:#[0-9]{1,3}[.:)]?|\(?(?:[0-9]{1,3}|[a-z])[.)]|[0-9]{1,3}[-:])(?= ?\p{L})/giu;
const BULLETS = /^(?:[•‣⁃·∙■□▪▫▶▸►◆◇○●◦☐❖➔➜➢➣➤\p{Co}]\s*|[*-]\s+)+$/u; // Word's are letters in a font
const LONGEST_PAIR = 300;
const CODE_AND_NAME = / ?(?:[-–—:=] ?|[([])| /g; // what stands between them

export const hasLetter = (text) => /\p{L}/u.test(text);
const isFilled = (text) => /[\p{L}\p{N}]/u.test(text);

// `chosen` maps the keys of choices to the clinician's answers. Returns the `choices`, each with its
// `key`, `label`, `options` and any `answer`, the `rows`, and the `column` of names once it is settled.
// A row has its `cells`, and a `key` that lasts while they do. With a column, it has a `name`.
export function readTable(pasted, chosen, catalogue) {
  const choices = [];
  const choose = (key, label, options, settled) => {
    const answer = chosen.get(key) in options ? chosen.get(key) : settled;
    choices.push({ key, label, options, answer });
    return answer;
  };
  const isKnown = (text) => conditionsIn(text, catalogue).length > 0;
  const isName = (cell) => isKnown(cell) || isKnown(cell.replace(START, ""));
  const lines = withNumberedRows((pasted.match(LINE) ?? []).filter(isFilled), choose, isName);
  const cutAt = (text, signs) => (signs !== "\t" && isName(text.trim()) ? [text] : piecesOf(text, signs));
  const cut = (text, kinds) => kinds.reduce((pieces, signs) => pieces.flatMap((e) => cutAt(e, signs)), [text]);

  const between = { names: [], columns: [], nothing: [] };
  for (const [signs, noun] of Object.entries(SIGNS)) {
    const pieces = lines.flatMap((line) => cut(line, [...between.names, ...between.columns]));
    const cutLines = pieces.map((piece) => cutAt(piece, signs)).filter(({ length }) => length > 1);
    if (!cutLines.length) continue;
    const filled = cutLines.map((cells) => cells.map(unquoted).filter(isFilled));
    const areNames = filled.every((names) => names.every(isName));
    const options = { names: "separate names", columns: "separate columns" };
    if (noun !== "tabs") options.nothing = "are part of the names";
    const isSpreadsheet = lines.length > 1 && filled.some(({ length }) => length > 1);
    const usual = noun === "tabs" ? (isSpreadsheet ? "columns" : "names") : undefined;
    between[choose(noun, `The ${noun}`, options, areNames ? "names" : usual) ?? "nothing"].push(signs);
    if (between.columns[0] === "\t") break; // a spreadsheet's cells are whole
  }

  const repeats = new Map();
  const rows = lines
    .flatMap((line) => cut(line, between.names))
    .map((piece) => cut(piece, between.columns).map(unquoted))
    .filter((cells) => cells.some(isFilled))
    .map((cells) => {
      const text = cells.join("\t");
      return { cells, key: `${repeats.set(text, (repeats.get(text) ?? 0) + 1).get(text)} ${text}` };
    });
  const width = rows.reduce((most, { cells }) => Math.max(most, cells.length), 0);
  const columns = Array.from({ length: width }, (_, at) => rows.map(({ cells }) => cells[at] ?? ""));
  const column = columnOfNames(columns, choose, isName, catalogue);
  if (column !== undefined) nameRows(rows, columns[column], choose, isKnown);
  return { choices, rows, column, width };
}

// A line such as "1. gout 2. flu" may be several rows, as "1. diabetes type 2. Stable" is not.
function withNumberedRows(lines, choose, isName) {
  const cut = lines.map((line) => (isName(line.trim()) ? [line] : numberedParts(line)));
  const several = cut.filter(({ length }) => length > 1);
  if (!several.length) return lines;
  const options = { rows: "start new rows", nothing: "are part of the names" };
  const areNames = several.flat().every((part) => isName(part.trim()));
  return choose("numbers", "The numbers within a line", options, areNames ? "rows" : undefined) === "rows" ? cut.flat() : lines;
}

// The line is cut before each count that follows its first one, in the same shape.
function numberedParts(line) {
  const counts = [...line.matchAll(COUNT)];
  const starts = counts.slice(0, 1);
  const shapeOf = ([text]) => text.replace(/[0-9]+/, "1").replace(/[a-z]/, "a").replace(/[A-Z]/, "A");
  for (const each of counts.slice(1)) {
    const last = starts.at(-1);
    const isNext = shapeOf(each) === shapeOf(last) && placeIn(each[0]) === placeIn(last[0]) + 1;
    if (isNext && hasLetter(line.slice(last.index + last[0].length, each.index))) starts.push(each);
  }
  const places = [0, ...starts.slice(1).map(({ index }) => index)];
  const parts = places.map((place, at) => line.slice(place, places[at + 1]).replace(/[ ,;]+$/, ""));
  return parts.length > 1 && !line.includes("\t") ? parts : [line];
}

function piecesOf(line, signs) {
  const quoted = new RegExp(String.raw` *"(?:[^"]|"")*" *(?=$|[${signs}])`, "yu");
  const [pieces, closers] = [[], closersIn(line)];
  for (let start = 0, end; start <= line.length; start = end + 1) {
    quoted.lastIndex = start;
    end = quoted.test(line) ? quoted.lastIndex : start;
    while (end < line.length && !signs.includes(line[end])) end = (closers.get(end) ?? end) + 1;
    pieces.push(line.slice(start, end));
  }
  return pieces;
}

// By the place of each bracket that is closed before a tab, the place where it is.
function closersIn(line) {
  const [closers, open] = [new Map(), []];
  for (const { 0: sign, index } of line.matchAll(/[()[\]{}\t]/g)) {
    if (sign === "\t") open.length = 0;
    else if ("([{".includes(sign)) open.push(index);
    else if (open.length) closers.set(open.pop(), index);
  }
  return closers;
}

function unquoted(cell) {
  const text = cell.trim();
  return (IN_QUOTES.exec(text)?.[1].replaceAll('""', '"') ?? text).replace(/\s+/g, " ").trim();
}

// It is settled if only one column has words, or else by where the catalogue's names are.
// A name among another column's words may be a second diagnosis, and unsettles it.
function columnOfNames(columns, choose, isName, catalogue) {
  const filled = [...columns.keys()].filter((at) => columns[at].some(isFilled));
  if (filled.length < 2) return filled[0];
  const worded = filled.filter((at) => columns[at].some((cell) => /\p{L}{2}/u.test(cell)));
  const known = filled.filter((at) => columns[at].some(isName));
  const settled = [known, known.filter((at) => worded.includes(at)), worded].find(({ length }) => length === 1);
  const options = Object.fromEntries(filled.map((at) => [at, `column ${at + 1}: ${columns[at].find(isFilled)}`]));
  const isRival = (at) => at !== settled?.[0] && columns[at].some((cell) => catalogue.standsIn(cell));
  const answer = choose("column", "The conditions are in", options, worded.some(isRival) ? undefined : settled?.[0]);
  return answer === undefined ? undefined : Number(answer);
}

// Starts of one shape share a choice. Bullets settle it, and so does counting up by one.
function nameRows(rows, cells, choose, isKnown) {
  const shapes = new Map();
  rows.forEach((row, at) => {
    const start = isKnown((row.name = cells[at])) ? "" : (START.exec(row.name)?.[0] ?? "");
    const shape = start.replace(/\p{N}+/gu, "1").replace(/\p{L}+/gu, "a");
    if (start) shapes.set(shape, shapes.get(shape) ?? []).get(shape).push([row, start]);
  });
  for (const [shape, starts] of shapes) {
    const counts = starts.map(([, start]) => placeIn(start));
    const countsUp = counts.length > 1 && counts.every((count, at) => count === at + 1) && /\s$|[.)]$/.test(shape);
    const leavesNames = starts.every(([{ name }, start]) => isKnown(name.slice(start.length)));
    const isSure = countsUp || BULLETS.test(shape) || (leavesNames && /\p{N}/u.test(shape));
    const options = { numbering: "only marks the row", name: "is part of the name" };
    const label = `“${starts[0][1].trim()}” at the start`;
    if (choose(`start ${shape}`, label, options, isSure ? "numbering" : undefined) !== "numbering") continue;
    for (const [row, start] of starts) Object.assign(row, { start, name: unquoted(row.name.slice(start.length)) });
  }
}

function placeIn(start) {
  const [count] = /[0-9]+(?!.*[0-9])|[a-z]+/i.exec(start) ?? [""];
  return /^[a-z]$/i.test(count) ? parseInt(count, 36) - 9 : Number(count);
}

// What stands beside a name can change its meaning, so it is read only if the catalogue has it as
// the same condition's code or synonym.
export function conditionsIn(text, catalogue) {
  const found = catalogue.find(text);
  if (found.length || !catalogue.size || text.length > LONGEST_PAIR) return found;
  for (const { 0: between, index } of text.matchAll(CODE_AND_NAME)) {
    const rest = text.slice(index + between.length);
    const second = catalogue.find(/[([]/.test(between) ? rest.replace(/[)\]]$/, "") : rest);
    const both = second.filter((each) => catalogue.find(text.slice(0, index)).includes(each));
    if (both.length) return both;
  }
  return [];
}
