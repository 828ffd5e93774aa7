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

  // For a name that may be misspelled: the condition that shares most of its triples of letters.
  nearest(misspelled) {
    const wanted = fold(misspelled).slice(0, LONGEST_COMPARED);
    const triples = Array.from(wanted.slice(2), (_, at) => wanted.slice(at, at + 3));
    let [best, bestLikeness] = [undefined, 0.4];
    for (const [name, [condition]] of this.#byName) {
      const shared = triples.filter((triple) => name.includes(triple)).length;
      const likeness = shared / Math.max(triples.length, name.length - 2);
      if (likeness > bestLikeness) [best, bestLikeness] = [condition, likeness];
    }
    return best;
  }
}
