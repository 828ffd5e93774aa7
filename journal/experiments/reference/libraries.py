"""Times three search libraries on the same passages, for a question with 50 candidates.

    python -m journal.experiments.reference.libraries tantivy|bm25s|fts5 HPO PHENOPACKETS DIR COUNT

It needs `pip install tantivy bm25s`. Words are stemmed beforehand, so that all search alike.
"""

import random
import re
import resource
import sqlite3
import sys
import time
from functools import cache
from pathlib import Path

import numpy as np

from concordance.reading.terms.stems import stem
from examples.reference_workload import diseases, summaries, with_lists

stem = cache(stem)


def words(text):
    return [stem(each) for each in re.findall(r"[a-z0-9]+", text.lower())]


def passages(ontology, count):
    dice, found = random.Random(0), summaries(ontology)
    found = [(words(name), list(map(words, findings))) for _, name, findings in found]
    for name, findings in dice.choices(found, k=count):
        some = dice.choices(findings, k=12) + dice.choices(dice.choice(found)[1], k=12)
        yield name, [word for each in some for word in each]


def with_tantivy(rows, folder):
    import tantivy
    from tantivy import Occur, Query

    schema = tantivy.SchemaBuilder()
    for field in ("title", "text"):
        schema.add_text_field(field, tokenizer_name="whitespace", index_option="freq")
    index = tantivy.Index(schema := schema.build(), str(folder))
    writer = index.writer(2_000_000_000, 1)
    for title, text in rows:
        writer.add_document(tantivy.Document(title=" ".join(title), text=" ".join(text)))
    writer.commit()
    writer.wait_merging_threads()
    index.reload()
    searcher = index.searcher()

    def of(field, terms, occur):
        clauses = [(occur, Query.term_query(schema, field, e, "freq")) for e in set(terms)]
        return Query.boolean_query(clauses)

    def each(question, candidates):
        asked = of("text", question, Occur.Should)
        for name in candidates:
            both = [(Occur.Must, of("title", name, Occur.Must)), (Occur.Should, asked)]
            searcher.search(Query.boolean_query(both), 1, count=False)

    def once(question, candidates):
        searcher.search(of("text", question, Occur.Should), 200, count=False)

    def finding(question, candidates):
        for name in candidates:
            searcher.search(of("title", name, Occur.Should), 128, count=False).hits  # noqa: B018

    return {"a search for each": each, "the question alone": once, "the names alone": finding}


def with_bm25s(rows, folder):
    import bm25s

    numbers = {}
    ids = [[numbers.setdefault(e, len(numbers)) for e in title + text] for title, text in rows]
    index = bm25s.BM25()
    index.index(bm25s.tokenization.Tokenized(ids, numbers), show_progress=False)
    index.save(folder)

    def once(question, candidates):
        index.get_scores(list(set(question)))

    return {"the question alone": once}


def with_fts5(rows, folder):
    base = sqlite3.connect(folder / "index.db")
    base.execute("create virtual table p using fts5(title, text, content='', detail=column)")
    base.executemany("insert into p values (?, ?)", ((" ".join(a), " ".join(b)) for a, b in rows))
    base.execute("insert into p(p) values ('optimize')")
    base.commit()

    def of(terms, joint):
        return f" {joint} ".join(f'"{each}"' for each in set(terms))

    def best(match, count):
        base.execute("select rowid from p(?) order by rank limit ?", (match, count)).fetchall()

    def each(question, candidates):
        for name in candidates:
            best(f"title: ({of(name, 'AND')}) AND text: ({of(question, 'OR')})", 1)

    return {"a search for each": each, "the question alone": lambda q, _: best(of(q, "OR"), 200)}


def main():
    library, ontology, cases, folder, count = sys.argv[1], *map(Path, sys.argv[2:5]), sys.argv[5]
    dice = random.Random(0)
    asked = list(with_lists(diseases(ontology, cases, dice)[1], dice))[:300]
    folder.mkdir()
    started = time.monotonic()
    ways = globals()[f"with_{library}"](passages(ontology, int(count)), folder)
    size = sum(each.stat().st_size for each in folder.iterdir()) >> 20
    memory = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
    print(f"{library} {count}: {time.monotonic() - started:.0f} s, {size} MB, peak {memory} MB")
    for name, way in ways.items():
        times, until = [], time.monotonic() + 30
        for case in asked:
            given = words(case["question"]), list(map(words, case["candidates"]))
            started = time.perf_counter()
            way(*given)
            times.append(1000 * (time.perf_counter() - started))
            if time.monotonic() > until:
                break
        print(f"  {name}: p50, p99 {np.percentile(times, [50, 99]).round(1)} ms of {len(times)}")


if __name__ == "__main__":
    main()
