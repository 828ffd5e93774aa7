"""A scorer that compares meanings, with the sentence model all-MiniLM-L6-v2.

Install the `embeddings` extra, put this file on the node's PYTHONPATH, and add to node.toml:

    [scorer]
    factory = "embedding_scorer:open_scorer"

A candidate's weight grows with the likeness of the question to the notes of the patients who had
it. For privacy, only the `min_patients`-th most alike of those patients counts. A candidate with
fewer patients is judged by the likeness of its name, which says nothing about anyone.

Options, which go in `options = { ... }`:

    model       a Hugging Face repository, or a folder, with tokenizer.json and onnx/model.onnx
    sharpness   a weight is e to the power of this times the cosine
    most_notes  a larger hospital is sampled evenly, since each note is embedded at each start
"""

import hashlib
from collections.abc import Mapping, Sequence
from functools import cache, lru_cache
from itertools import islice
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import onnxruntime
from huggingface_hub import hf_hub_download
from tokenizers import Tokenizer, Truncation

from concordance.node.plugins import (
    Condition,
    apply_floor,
    best_places,
    labels,
    patient_numbers,
    stored_documents,
)

# sentence-transformers/all-MiniLM-L6-v2, exported to ONNX so that it runs without PyTorch.
DEFAULTS = {"model": "Xenova/all-MiniLM-L6-v2", "sharpness": 20, "most_notes": 10_000}
MOST_TOKENS = 256  # the model reads no further into a note or a question
MOST_CHARACTERS = 16 * MOST_TOKENS
REMEMBERED_TEXTS = 30_000


class Model:
    """Embeds one text at a time, so that no result can depend on the others in a batch."""

    def __init__(self, model: str) -> None:
        tokenizer, network = (
            Path(model, name) if Path(model).is_dir() else Path(hf_hub_download(model, name))
            for name in ("tokenizer.json", "onnx/model.onnx")
        )
        self.digest = hashlib.sha256(tokenizer.read_bytes() + network.read_bytes()).digest()
        self._tokenizer = Tokenizer.from_file(tokenizer).compile()
        settings = onnxruntime.SessionOptions()
        settings.intra_op_num_threads = 1  # use more cores through `scorer.concurrency`
        self._session = onnxruntime.InferenceSession(network, settings)
        # The next snapshot has mostly the same notes.
        self._remembered = lru_cache(REMEMBERED_TEXTS)(self._compute)

    def embed(self, text: str) -> np.ndarray:
        """A vector of length 1."""
        return self._remembered(text[:MOST_CHARACTERS])

    def _compute(self, text: str) -> np.ndarray:
        tokens = self._tokenizer.encode(
            text, padding=None, truncation=Truncation(max_length=MOST_TOKENS)
        )
        ids = np.array([tokens.ids])
        inputs = {"input_ids": ids, "attention_mask": ids * 0 + 1, "token_type_ids": ids * 0}
        vector = self._session.run(None, inputs)[0][0].mean(axis=0)
        return vector / np.linalg.norm(vector)


open_model = cache(Model)  # one for all the snapshots


class Evidence(NamedTuple):
    """Some conditions' names as vectors, and a row for each note that is about one of them."""

    names: np.ndarray
    notes: np.ndarray
    places: np.ndarray


class EmbeddingScorer:
    """The embedded notes of one snapshot."""

    def __init__(
        self, snapshot: Path, min_patients: int, model: str, sharpness: float, most_notes: int
    ) -> None:
        self._snapshot, self._min_patients, self._sharpness = snapshot, min_patients, sharpness
        self._model = open_model(model)
        count = sum(1 for _ in stored_documents(snapshot))
        self._stride = max(1, -(-count // most_notes))
        notes = list(islice(stored_documents(snapshot), 0, None, self._stride))
        self._patients = patient_numbers(notes)
        self._vectors = np.array([self._model.embed(note.text) for note in notes])
        self._evidence_for = lru_cache(20_000)(lambda text: self._evidence([Condition(text)]))
        # The node adds the options to the fingerprint itself.
        self.fingerprint = hashlib.sha256(self._model.digest + repr(notes).encode()).hexdigest()

    def score(self, question: str, candidates: Sequence[str]) -> np.ndarray:
        each = [self._evidence_for(text) for text in candidates]
        evidence = Evidence(
            np.concatenate([one.names for one in each]),
            np.concatenate([one.notes for one in each]),
            np.concatenate([one.places + place for place, one in enumerate(each)]),
        )
        return self.weigh(question, evidence)

    def for_catalogue(self, conditions: Sequence[Condition]) -> "Ranker":
        return Ranker(self, self._evidence(conditions))

    def weigh(self, question: str, evidence: Evidence) -> np.ndarray:
        asked = self._model.embed(question)
        likeness = self._vectors.reshape(-1, len(asked)) @ asked
        by_notes = apply_floor(
            evidence.places,
            self._patients[evidence.notes],
            np.exp(self._sharpness * likeness[evidence.notes]),
            candidates=len(evidence.names),
            min_patients=self._min_patients,
        )
        return np.where(by_notes > 0, by_notes, np.exp(self._sharpness * (evidence.names @ asked)))

    def _evidence(self, conditions: Sequence[Condition]) -> Evidence:
        documents, places, certainties = labels(self._snapshot, conditions)
        used = (documents % self._stride == 0) & (certainties == 1)
        names = np.array([self._model.embed(condition.text) for condition in conditions])
        return Evidence(names, documents[used] // self._stride, places[used])


class Ranker(NamedTuple):
    """The scorer, prepared for one catalogue."""

    scorer: EmbeddingScorer
    evidence: Evidence

    def best(self, question: str, count: int) -> tuple[list[int], np.ndarray]:
        weights = self.scorer.weigh(question, self.evidence)
        places = best_places(weights, count)
        return places, weights[places]


def open_scorer(name: str, options: Mapping[str, Any]) -> EmbeddingScorer:
    if options["snapshot"] is None:
        raise ValueError(f"{name} has no snapshot; run `concordance node index`")
    return EmbeddingScorer(**{**DEFAULTS, **options, "snapshot": Path(options["snapshot"])})
