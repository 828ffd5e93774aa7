// The conditions that the consortium lists, found by text, id or synonym.

// What two spellings share if they differ only in case, accents or spacing.
export function fold(name) {
  const plain = name.normalize("NFKD").toLowerCase().replace(/[\u0300-\u036f]/g, "");
  return plain.replace(/\s+/g, " ").trim();
}

const LONGEST_COMPARED = 100;

export class Catalogue {
  #byName = new Map();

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

  // For text that may hold a misspelled name: the condition that shares most of its triples of
  // letters, and the text `before` and `after` the words that stand for it.
  nearest(misspelled) {
    const triples = triplesOf(misspelled);
    const name = likeliest(this.#byName.keys(), (each) => likeness(triples, each), 0.4);
    if (!name) return undefined;
    const words = [...misspelled.slice(0, LONGEST_COMPARED).matchAll(/[\p{L}\p{M}\p{N}]+/gu)];
    const isPart = words.map(([word]) => this.#mayBePartOf(name, word));
    const spans = words.flatMap((first, at) =>
      words
        .slice(at)
        .filter((_, more) => !more || isPart.slice(at, at + more + 1).every(Boolean))
        .map((last) => [first.index, last.index + last[0].length]),
    );
    spans.sort((a, b) => a[1] - a[0] - (b[1] - b[0]));
    const span = likeliest(spans, (each) => likeness(triplesOf(misspelled.slice(...each)), name), 0);
    const [before, after] = [misspelled.slice(0, span?.[0] ?? 0), misspelled.slice(span?.[1])];
    return { text: this.#byName.get(name)[0].text, before, after };
  }

  // A correction must not swallow a neighbouring word that is another name.
  #mayBePartOf(name, word) {
    if (name.includes(fold(word))) return true;
    const triples = triplesOf(word);
    const shared = triples.filter((triple) => name.includes(triple));
    return !this.find(word).length && 3 * shared.length >= triples.length;
  }
}

function triplesOf(text) {
  const folded = fold(text).slice(0, LONGEST_COMPARED);
  return Array.from(folded.slice(2), (_, at) => folded.slice(at, at + 3));
}

function likeness(triples, name) {
  const shared = new Set(triples.filter((triple) => name.includes(triple))).size;
  return shared / Math.max(triples.length, name.length - 2);
}

// The first of those that score highest, if that is above `least`.
function likeliest(options, score, least) {
  let best;
  for (const option of options) {
    const scored = score(option);
    if (scored > least) [best, least] = [option, scored];
  }
  return best;
}
