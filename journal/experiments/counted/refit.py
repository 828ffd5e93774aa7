"""Fits the hospitals that keep.py kept, and judges settings by the proxies of counted-scorer.md.

    python refit.py WORKLOAD... [--hospitals 8] [--set "" "rates._SCALE=2 cells._LEFT_OUT=0"]
    python refit.py WORKLOAD --save SCORES

It prints log loss / calm / attacked for each workload. SCORES is for benchmarks/ramps.py.
"""

import argparse
import pickle
from ast import literal_eval
from contextlib import ExitStack
from functools import cache
from multiprocessing import Pool
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
import pyarrow as pa

from concordance.files.catalogue import read_catalogue
from concordance.files.forms import questions_with_plain_answers
from concordance.measure.node_scoring import read_labelled
from concordance.node.reading import Reader
from concordance.node.search import fitting, slips
from concordance.node.search.index import Index
from concordance.node.search.layout import term_of
from concordance.node.search.model import CatalogueRanker
from concordance.wire.catalogue import Catalogue

fitting.Cases.__new__.__defaults__ = (None,)  # only a list's model needs the last


@cache
def catalogue_of(workload):
    return Catalogue(read_catalogue(workload / "catalogue.jsonl"))


@cache
def asked(workload, part, count):
    return read_labelled(workload / f"{part}.jsonl", (), catalogue_of(workload))[:count]


def load(path):
    with pa.input_stream(path, compression="zstd") as file:
        kept = SimpleNamespace(**pickle.loads(file.read()))
    index = object.__new__(Index)
    terms, index.marks, index.ends, index.patients = kept.index
    index.terms, index.patient_count, index._postings = np.take(*terms), kept.patients, index.ends
    index.stems = {term_of(e) >> 1: e for e in path.with_suffix(".stems").read_text().split()}
    texts = kept.cases.texts
    words, places = texts.terms
    kept.index, kept.cases = index, kept.cases._replace(texts=texts._replace(terms=words[places]))
    return kept


def ranker_of(path, setting):
    kept = load(path)
    with ExitStack() as changes:
        for name, value in (each.split("=") for each in setting.split()):
            changes.enter_context(patch(f"concordance.node.search.{name}", literal_eval(value)))
        for name in ("Rarities", "CandidateReader"):
            changes.enter_context(patch.object(fitting, name))
        changes.enter_context(patch.object(fitting, "find_cases", lambda *_: kept.cases))
        changes.enter_context(patch.object(fitting.Fitter, "_profiled", lambda _: kept.profiled))
        changes.enter_context(patch.object(slips, "_stems", lambda index: index.stems))
        conditions = catalogue_of(path.parents[1]).conditions
        model = fitting.Fitter(kept.index, 5, conditions, int(path.name[-2:])).fit()
    read, rarities = Reader(term_of).read_questions, SimpleNamespace(for_questions=kept.rarities)
    return CatalogueRanker(model, rarities, lambda texts: read(questions_with_plain_answers(texts)))


def chances(ranker, cases):
    table = np.empty((len(cases), ranker._model.size), np.float32)
    for row, case in zip(table, cases, strict=True):
        places, weights = ranker.best(case.question, len(row))
        row[places] = weights
    return table / table.sum(axis=1, keepdims=True)


def log_chances(path, setting):
    cases = asked(path.parents[1], "calibration", 10_000)
    return np.log(chances(ranker_of(path, setting), cases)).clip(-14)


def save(path, setting):
    ranker, saved = ranker_of(path, setting), {}
    for part, count in ("calibration", 10_000), ("heldout", 5000):
        cases = asked(path.parents[1], part, count)
        levels = np.rint(-8 * np.log2(chances(ranker, cases) + 1e-30)).clip(max=255)
        saved |= {part: levels.astype(np.uint8), f"{part}_answers": [e.answer for e in cases]}
    np.savez_compressed(options.save / f"{path.name}.npz", **saved)


def proxies(table, answers):
    mean, spread = table.mean(axis=0), table.std(axis=0, ddof=1)
    right, sizes = (np.arange(len(answers)), answers), []
    for down, up in (0.3, 0.3), (1.15, 0.4):
        cutoffs = np.quantile((mean - down * spread)[right], np.linspace(0.03, 0.05, 5))
        sizes.append(np.mean([np.sum(mean + up * spread >= e) for e in cutoffs]) / len(answers))
    return f"{-mean[right].mean():.3f} / {sizes[0]:.1f} / {sizes[1]:.1f}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("workloads", type=Path, nargs="+")
    parser.add_argument("--hospitals", type=int, default=40)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--set", nargs="+", default=[""])
    parser.add_argument("--save", type=Path)
    options = parser.parse_args()
    questions = {each: asked(each, "calibration", 10_000) for each in options.workloads}
    with Pool(options.jobs) as pool:
        for setting in options.set:
            for workload, cases in questions.items():
                paths = sorted(workload.glob("kept/hospital-??"))[: options.hospitals]
                jobs = [(path, setting) for path in paths]
                if options.save:
                    options.save.mkdir(exist_ok=True)
                    new = [e for e in jobs if not (options.save / f"{e[0].name}.npz").exists()]
                    pool.starmap(save, new, 1)
                else:
                    table = np.stack(pool.starmap(log_chances, jobs, 1))
                    print(workload.name, proxies(table, [e.answer for e in cases]), end=" | ")
            print(setting, flush=True)
