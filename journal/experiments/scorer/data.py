"""Workloads as sparse matrices for the prototypes, which are told each note's condition."""

import json
import pickle
import random
import re
from collections import defaultdict
from itertools import count, pairwise
from pathlib import Path

import numpy as np
import scipy.sparse as sp
import Stemmer

LABEL = re.compile(r'(?:Diagnosis: ([^.]+)\.|Filed under: (.+ T\d+)\.|and answer "([^"]+)")')
STEM = Stemmer.Stemmer("english").stemWords


def terms(text):
    """Stems and adjacent pairs. A sentence that starts with "no" gives terms of its own."""
    found = []
    for sentence in re.split(r"[.:]\s", text.lower()):
        sign = "-" if sentence.startswith("no ") else ""
        for clause in sentence.split(","):
            stems = STEM(re.findall(r"\w+", clause))
            found += [sign + each for each in stems]
            found += [f"{sign}{a} {b}" for a, b in pairwise(stems)]
    return found


def matrix(rows, width):
    rows = [sorted(set(row)) for row in rows]
    ends = np.cumsum([0, *map(len, rows)])
    columns = np.fromiter((each for row in rows for each in row), np.int32)
    return sp.csr_matrix((np.ones(len(columns), np.float32), columns, ends), (len(rows), width))


class Hospital:
    """`counts[c, t]` is how many patients with condition c use term t in a note about it."""

    def __init__(self, notes, names, number):
        index = {name: at for at, name in enumerate(names)}
        patients = defaultdict(count().__next__)
        rows, self.labels, self.patient = [], [], []
        for note in notes:
            labels = ["".join(each) for each in LABEL.findall(note["text"])]
            rows.append([number[each] for each in terms(note["text"])])
            self.labels.append([index[each] for each in labels if each in index])
            self.patient.append(patients[note.get("patient") or note["id"]])
        self.rows, self.patients = rows, len(patients)

    def finish(self, width, conditions, name_words):
        notes = matrix(self.rows, width)
        labels = matrix(self.labels, conditions)
        self.notes, self.labels = notes, labels
        self.df = np.asarray(self._by_patient(np.ones((notes.shape[0], 1)))[0].todense())[0]
        self.counts, self.sizes = self._by_patient(labels)
        self.word_counts, self.word_sizes = self._by_patient(notes[:, name_words])
        del self.rows

    def _by_patient(self, groups):
        groups = sp.coo_matrix(groups)
        keys = groups.col.astype(np.int64) * self.patients + np.array(self.patient)[groups.row]
        distinct, place = np.unique(keys, return_inverse=True)
        ones = np.ones(len(place), np.float32)
        gather = sp.csr_matrix((ones, (place, groups.row)), (len(distinct), groups.shape[0]))
        used = ((gather @ self.notes) > 0).astype(np.float32)
        owner = distinct // self.patients
        ones = np.ones(len(owner), np.float32)
        total = sp.csr_matrix((ones, (owner, np.arange(len(owner)))), (groups.shape[1], len(owner)))
        return (total @ used).tocsr(), np.bincount(owner, minlength=groups.shape[1])


class Workload:
    def __init__(self, corpora, asked, names=()):
        number = defaultdict(count().__next__)
        self.names = names = list(names) or sorted({c for q in asked for c in q["candidates"]})
        questions = [[number[each] for each in terms(q["question"])] for q in asked]
        name_terms = [[number[each] for each in terms(name)] for name in names]
        words = defaultdict(count().__next__)
        name_words = [[words[t] for t in terms(name) if " " not in t] for name in names]
        self.hospitals = [Hospital(notes, names, number) for notes in corpora]
        width = len(number)
        self.name_words = matrix(name_words, len(words))
        for hospital in self.hospitals:
            hospital.finish(width, len(names), [number[word] for word in words])
        self.questions, self.name_terms = matrix(questions, width), matrix(name_terms, width)
        self.word_terms = matrix([[number[word]] for word in words], width)
        self.is_pair = np.array([" " in term for term in number])
        self.is_negated = np.array([term.startswith("-") for term in number])
        index = {name: at for at, name in enumerate(names)}
        self.answers = np.array([index[q["answer"]] for q in asked])
        self.lists = np.array([[index[c] for c in q["candidates"]] for q in asked])


def lines(path):
    return [json.loads(line) for line in path.open()]


def load(folder, name):
    """`NAME+N` gives each hospital a random Nth of all the notes: larger hospitals that overlap."""
    cache = Path(folder) / f"{name}.pickle"
    if not cache.exists():
        source, _, share = name.partition("+")
        source = Path(folder) / source
        corpora = [lines(path) for path in sorted(source.glob("hospital-*.jsonl"))]
        if share:
            pool, rng = [note for notes in corpora for note in notes], random.Random(0)
            corpora = [rng.sample(pool, len(pool) // int(share)) for _ in corpora]
        asked = lines(source / "calibration.jsonl") + lines(source / "heldout.jsonl")
        cache.write_bytes(pickle.dumps(Workload(corpora, asked)))
    return pickle.loads(cache.read_bytes())
