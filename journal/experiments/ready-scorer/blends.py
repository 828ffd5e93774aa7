"""Ways to blend a sentence model with the built-in scorer: `blends.py WORKLOAD FLOOR`.

It runs all-MiniLM-L6-v2 through onnxruntime and tokenizers, and keeps its vectors in the workload.
"""

import pickle
import sys
import tempfile
from functools import cache
from pathlib import Path

import numpy as np
import onnxruntime
from huggingface_hub import hf_hub_download
from tokenizers import Tokenizer, Truncation

from concordance.files.catalogue import read_catalogue
from concordance.lab.workload import PARTS, find_corpora
from concordance.measure.node_scoring import read_labelled
from concordance.node import snapshots
from concordance.node.models.descriptions import described
from concordance.node.models.vocabulary import spellings_in
from concordance.node.plugins import split_denied
from concordance.node.search.layout import NEGATION
from concordance.node.search.scorer import open_scorer


@cache
def model():
    name, settings = "Xenova/all-MiniLM-L6-v2", onnxruntime.SessionOptions()
    settings.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(hf_hub_download(name, "onnx/model.onnx"), settings)
    return Tokenizer.from_file(hf_hub_download(name, "tokenizer.json")).compile(), session


@cache
def embed(text):
    if not text:
        return np.zeros(384, np.float32)
    tokenizer, session = model()
    tokens = tokenizer.encode(text, padding=None, truncation=Truncation(max_length=256))
    ids = np.array([tokens.ids])
    inputs = {"input_ids": ids, "attention_mask": ids * 0 + 1, "token_type_ids": ids * 0}
    return unit(session.run(None, inputs)[0][0].mean(axis=0))


def unit(vectors):
    return vectors / np.maximum(np.linalg.norm(vectors, axis=-1, keepdims=True), 1e-9)


def gathered(workload, floor):
    if (path := workload / f"blends-{floor}.pickle").exists():
        return pickle.loads(path.read_bytes())
    conditions = list(read_catalogue(workload / "catalogue.jsonl"))
    names = [each.text for each in conditions]
    first, second = (read_labelled(workload / f"{part}.jsonl") for part in PARTS)
    cases, logs, texts = first + second, [], []
    for corpus in find_corpora(workload):
        with tempfile.TemporaryDirectory() as folder:
            snapshots.ensure(Path(folder), corpus)
            snapshot = snapshots.listed(Path(folder))[-1]
            scorer = open_scorer("", {"snapshot": snapshot, "min_patients": floor})
            ranker, spellings = scorer.for_catalogue(conditions), spellings_in(snapshot, floor)
            logs.append(np.full((len(cases), len(names)), -40, np.float32))
            for row, case in zip(logs[-1], cases, strict=True):
                places, weights = ranker.best(case.question, len(names))
                row[places] = np.log(np.array(weights) / max(weights))
            denials = {term ^ NEGATION: word for term, word in spellings.items()}
            texts.append([])
            for condition in conditions:
                findings = scorer.findings_of(condition)
                said = described(condition.text, findings, spellings)
                texts[-1].append((*said, described("", findings, denials).found, str(said)))
    print(*map(repr, texts[0][:8]), sep="\n")
    data = {
        "logs": np.array(logs),
        "calibrating": len(first),
        "answers": np.array([names.index(each.candidates[each.answer]) for each in cases]),
        "questions": [each.question for each in cases],
        "texts": texts,
        "asked": np.array([[embed(t) for t in split_denied(each.question)] for each in cases]),
        "whole": np.array([embed(each.question) for each in cases]),
        "parts": np.array([[[embed(t) for t in d] for d in own] for own in texts]),
    }
    path.write_bytes(pickle.dumps(data))
    return data


def sizes(data, logs):
    """For one group of 32 and the best cap: calm, with 3 whole votes, and with 8 more as well."""
    chances = np.exp(logs[:32] - logs[:32].max(axis=2, keepdims=True))
    chances /= chances.sum(axis=2, keepdims=True)
    rows = []
    for cap in 2.0 ** -np.arange(2, 12, 2):
        votes = np.minimum(chances / np.float32(cap), 1)
        totals = votes.sum(axis=0)
        cutoff = np.quantile(totals[np.arange(len(totals)), data["answers"]], 0.04)
        lifted = [totals + (1 - votes[:whole]).sum(axis=0) for whole in (0, 3, 11)]
        rows.append([(each >= cutoff).sum(axis=1).mean() for each in lifted])
    return " / ".join(f"{each:.1f}" for each in min(rows, key=lambda row: row[1] * row[2]))


def likenesses(data):
    said, denied = data["asked"].swapaxes(0, 1)
    name, found, absent, joined = np.moveaxis(data["parts"], 2, 0)

    def like(asked, vectors):
        return asked @ vectors.swapaxes(1, 2)

    def centred(vectors):
        return unit(vectors - vectors.mean(axis=1, keepdims=True))

    yield "name", like(said, name)
    yield "joined", like(said, joined)
    yield "joined, whole question", like(data["whole"], joined)
    yield "joined and denied", like(said, joined) + like(denied, absent)
    yield "summed", like(said, unit(name + found))
    yield "summed, whole question", like(data["whole"], unit(name + found))
    yield "summed, a third of denied", like(said, unit(name + found)) + like(denied, absent) / 3
    yield "summed and centred", like(said, centred(unit(name + found)))
    yield "joined and centred", like(said, centred(joined))


if __name__ == "__main__":
    data = gathered(Path(sys.argv[1]), int(sys.argv[2]))
    print("built-in", sizes(data, data["logs"]), sep=" | ")
    for label, likeness in likenesses(data):
        blends = [(0, 20), (1, 5), (1, 10), (1, 20), (0.5, 20)]
        cells = [sizes(data, words * data["logs"] + gain * likeness) for words, gain in blends]
        print(label, *cells, sep=" | ", flush=True)
