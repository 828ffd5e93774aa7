"""A scorer that compares meanings, with the sentence model all-MiniLM-L6-v2.

Install the `embeddings` extra, put this file on the node's PYTHONPATH, and add to node.toml:

    [scorer]
    factory = "embedding_scorer:open_scorer"

Each candidate is described by its name, and by the words that are typical of the patients who had
it. Its weight grows with the likeness of that description to the question. No note is embedded,
since anyone who knew a note could recognise its vector in the scores. The model finds "no fever"
much like "fever", so what a question denies is compared only with what those patients' notes deny.

Options, which go in `options = { ... }`:

    model       a Hugging Face repository, or a folder, with tokenizer.json and onnx/model.onnx
    sharpness   a weight is e to the power of this times the cosine
    most_notes  a larger hospital is sampled evenly, since the notes' words are kept in memory
"""

import hashlib
from collections import defaultdict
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
    READING_RULES,
    Condition,
    Document,
    PrivacyFloor,
    best_places,
    labels,
    split_denied,
    stored_documents,
    words,
)

# sentence-transformers/all-MiniLM-L6-v2, exported to ONNX so that it runs without PyTorch.
DEFAULTS = {"model": "Xenova/all-MiniLM-L6-v2", "sharpness": 15, "most_notes": 100_000}
MOST_TOKENS = 256  # the model reads no further into a text
MOST_CHARACTERS = 16 * MOST_TOKENS
REMEMBERED_TEXTS = 30_000
DENIED = "no "  # before a word that a note denies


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
        # The next snapshot gives mostly the same descriptions.
        self._remembered = lru_cache(REMEMBERED_TEXTS)(self._compute)

    def embed(self, text: str) -> np.ndarray:
        """A vector of length 1."""
        return self._remembered(text[:MOST_CHARACTERS])

    def embed_both(self, said: str, denied: str) -> np.ndarray:
        """The two vectors end to end. The second is zero if nothing is denied."""
        return np.concatenate([self.embed(said), bool(denied) * self.embed(denied)])

    def _compute(self, text: str) -> np.ndarray:
        tokens = self._tokenizer.encode(
            text, padding=None, truncation=Truncation(max_length=MOST_TOKENS)
        )
        ids = np.array([tokens.ids])
        inputs = {"input_ids": ids, "attention_mask": ids * 0 + 1, "token_type_ids": ids * 0}
        vector = self._session.run(None, inputs)[0][0].mean(axis=0)
        return vector / np.linalg.norm(vector)


open_model = cache(Model)  # one for all the snapshots


def features(note: Document) -> set[str]:
    said, denied = split_denied(note.text)
    return words(said) | {DENIED + word for word in words(denied)}


class Ranker(NamedTuple):
    """Some conditions, each as the vector of its description."""

    model: Model
    vectors: np.ndarray
    sharpness: float

    def weights(self, question: str) -> np.ndarray:
        asked = self.model.embed_both(*split_denied(question[:MOST_CHARACTERS]))
        return np.exp(self.sharpness * (self.vectors @ asked))

    def best(self, question: str, count: int) -> tuple[list[int], np.ndarray]:
        weights = self.weights(question)
        places = best_places(weights, count)
        return places, weights[places]


class EmbeddingScorer:
    """The model, with the notes of one snapshot."""

    def __init__(
        self, snapshot: Path, min_patients: int, model: str, sharpness: float, most_notes: int
    ) -> None:
        self._snapshot, self._model, self._sharpness = snapshot, open_model(model), sharpness
        digest, count = hashlib.sha256(self._model.digest + READING_RULES.encode()), 0
        for note in stored_documents(snapshot):
            digest.update(repr(note).encode())
            count += 1
        self.fingerprint = digest.hexdigest()  # the node adds the options itself
        self._stride = max(1, -(-count // most_notes))
        sample = islice(stored_documents(snapshot), 0, None, self._stride)
        self._min_patients = min_patients
        self._floor = PrivacyFloor(sample, min_patients, features)
        self._vector = lru_cache(REMEMBERED_TEXTS)(lambda text: self._vectors([Condition(text)]))

    def score(self, question: str, candidates: Sequence[str]) -> np.ndarray:
        vectors = np.concatenate([self._vector(text) for text in candidates])
        return Ranker(self._model, vectors, self._sharpness).weights(question)

    def for_catalogue(self, conditions: Sequence[Condition]) -> Ranker:
        return Ranker(self._model, self._vectors(conditions), self._sharpness)

    def _vectors(self, conditions: Sequence[Condition]) -> np.ndarray:
        notes = defaultdict(list)
        labelled = labels(self._snapshot, conditions, self._min_patients)
        for number, place, weight in zip(*labelled, strict=True):
            if weight == 1 and number % self._stride == 0:
                notes[place].append(number // self._stride)
        vectors = []
        for place, condition in enumerate(conditions):
            named = words(condition.text)
            typical = [word for word in self._floor.typical(notes[place]) if word not in named]
            said = [word for word in typical if not word.startswith(DENIED)]
            denied = [word.removeprefix(DENIED) for word in typical if word.startswith(DENIED)]
            vectors.append(
                self._model.embed_both(" ".join([condition.text, *said]), " ".join(denied))
            )
        return np.array(vectors)


def open_scorer(name: str, options: Mapping[str, Any]) -> EmbeddingScorer:
    if options["snapshot"] is None:
        raise ValueError(f"{name} has no snapshot; run `concordance node index`")
    return EmbeddingScorer(**{**DEFAULTS, **options, "snapshot": Path(options["snapshot"])})
