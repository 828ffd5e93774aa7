"""The model scorer for benchmarks/snooping.py: `--scorer snooped:open_scorer`.

Put this folder and the repository's root on PYTHONPATH. Its model adds up a random vector for each
word, in the snooper's own process. That is quick, and shows a description's words plainly.
`snooped:open_brittle` also has a vector for the whole text, so that any change at all shows, even
of order. To save time, neither stores vectors, and each learns a hospital's synonyms only once.
"""

import re
import zlib
from functools import lru_cache, partialmethod

import numpy as np

from concordance.node import models
from concordance.node.models.embeddings import Embedder
from concordance.node.models.vector_files import VectorFiles
from concordance.node.search import fitting
from tests.node.model_server import of_word

fitting.learn_lexicon = lru_cache(1)(fitting.learn_lexicon)


def embed(self, texts, is_brittle):
    words = (re.findall(r"\w+", text.lower()) or [""] for text in texts)
    vectors = np.array([sum(of_word(word, 0, 384) for word in each) for each in words], np.float32)
    for row, text in zip(vectors, texts if is_brittle else (), strict=False):
        row += np.random.default_rng(zlib.crc32(text.encode())).normal(0, row.std(), 384)
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)


def open_brittle(name, options):
    return open_scorer(name, options, is_brittle=True)


def open_scorer(name, options, is_brittle=False):
    Embedder._embed = partialmethod(embed, is_brittle=is_brittle)
    VectorFiles.keep = lambda self, index: None
    return models.open_scorer(
        name, {**options, "embeddings": {"url": "http://unused", "model": ""}}
    )
