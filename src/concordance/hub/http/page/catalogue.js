// The conditions that the consortium lists, found by text, id or synonym.

// What two spellings share if they differ only in case, accents or spacing.
export function fold(name) {
  const plain = name.normalize("NFKD").toLowerCase().replace(/[\u0300-\u036f]/g, "");
  return plain.replace(/\s+/g, " ").trim();
}

const MOST_WORDS = 30; // of a line that are looked at
const MOST_OFFERS = 4;
const WORD = /[\p{L}\p{M}\p{N}]+(?:\.\p{N}+)*/gu; // "J45.9" is one, so that J45 doesn't stand in it

export class Catalogue {
  #byName = new Map();
  #words = null; // every word of a name, with the names that it starts

  constructor(conditions) {
    this.size = conditions.length;
    for (const condition of conditions) {
      const names = [condition.text, condition.id ?? "", ...(condition.synonyms ?? [])];
      for (const name of new Set(names.map(fold).filter(Boolean))) {
        if (!this.#byName.has(name)) this.#byName.set(name, []);
        this.#byName.get(name).push(condition);
      }
    }
  }

  // Several conditions may share an abbreviation.
  find(name) {
    return this.#byName.get(fold(name)) ?? [];
  }

  // Every condition with a name that holds all the words. Names that begin so come first.
  search(query) {
    const wanted = fold(query);
    const words = wanted.split(" ");
    const names = [...this.#byName.keys()].filter((name) => words.every((w) => name.includes(w)));
    names.sort((a, b) => b.startsWith(wanted) - a.startsWith(wanted) || a.length - b.length);
    return [...new Set(names.flatMap((name) => this.#byName.get(name)))];
  }

  // What a line that is no name may mean: each a condition's `text`, with the rest of the line
  // `before` and `after` it. Names and codes that stand in it exactly come first, and then those
  // with a slip in some words. Only if there are neither, names that it is a part of.
  offers(line) {
    const all = this.#namesIn(line);
    const isWithin = (inner, outer) =>
      outer.start <= inner.start && inner.end <= outer.end && outer.length > inner.length;
    const longest = (rivals) => (each) => !rivals.some((other) => isWithin(each, other));
    const exact = all.filter(({ isExact }) => isExact);
    const found = [...exact.filter(longest(exact)), ...all.filter((e) => !e.isExact).filter(longest(all))];
    const offers = found.flatMap(({ name, start, end }) =>
      this.#byName.get(name).map(({ text }) => ({ text, before: line.slice(0, start), after: line.slice(end) })),
    );
    if (!offers.length && /\p{L}{3}/u.test(line)) {
      offers.push(...this.search(line).map(({ text }) => ({ text, before: "", after: "" })));
    }
    const isFirst = ({ text }, at) => offers.findIndex((each) => each.text === text) === at;
    return offers.slice(0, 10 * MOST_OFFERS).filter(isFirst).slice(0, MOST_OFFERS);
  }

  // Whether a name or a code stands in the text exactly.
  standsIn(text) {
    return this.#namesIn(text, () => []).length > 0;
  }

  #namesIn(line, slipsOf = (word, index) => [...index.keys()].filter((each) => isSlip(word, each))) {
    const index = (this.#words ??= indexOfWords(this.#byName.keys()));
    const written = [...line.matchAll(WORD)].slice(0, MOST_WORDS);
    const typed = written.map(([word]) => fold(word));
    const meant = typed.map((word) => (index.has(word) ? [word] : slipsOf(word, index)));
    return written.flatMap((first, at) =>
      meant[at]
        .flatMap((word) => index.get(word))
        .filter(({ words }) => words.every((word, more) => meant[at + more]?.includes(word)))
        .map(({ name, words }) => {
          const last = written[at + words.length - 1];
          const isExact = words.every((word, more) => word === typed[at + more]);
          return { name, isExact, length: words.length, start: first.index, end: last.index + last[0].length };
        }),
    );
  }
}

function indexOfWords(names) {
  const index = new Map();
  for (const name of names) {
    const words = name.match(WORD) ?? [];
    for (const word of words) if (!index.has(word)) index.set(word, []);
    index.get(words[0])?.push({ name, words });
  }
  return index;
}

// One edit apart, or two in a long word. A code is never taken for its neighbour.
function isSlip(typed, word) {
  return word.length > 3 && isWithinEdits(typed, word, word.length > 7 ? 2 : 1) && !/\d/.test(word);
}

// An edit adds, drops or changes a letter, or swaps two.
function isWithinEdits(a, b, edits) {
  if (Math.abs(a.length - b.length) > edits) return false;
  if (a === b || !edits) return a === b;
  let at = 0;
  while (a[at] === b[at]) at++;
  const skipping = (inA, inB) => isWithinEdits(a.slice(at + inA), b.slice(at + inB), edits - 1);
  const isSwap = a[at] === b[at + 1] && a[at + 1] === b[at];
  return skipping(1, 1) || skipping(1, 0) || skipping(0, 1) || (isSwap && skipping(2, 2));
}
