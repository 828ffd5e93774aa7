"""The model scorer for benchmarks/snooping.py: `--scorer snooped:open_scorer`.

Put this folder and the repository's root on PYTHONPATH. Its model adds up a random vector for each
word, in the snooper's own process. That is quick, and shows a description's words plainly.
"""

import re

import numpy as np

from concordance.node import models
from concordance.node.models.embeddings import Embedder
from tests.node.model_server import of_word


def embed(self, texts):
    words = (re.findall(r"\w+", text.lower()) or [""] for text in texts)
    vectors = np.array([sum(of_word(word, 0, 384) for word in each) for each in words], np.float32)
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)


def open_scorer(name, options):
    Embedder._embed = embed
    return models.open_scorer(
        name, {**options, "embeddings": {"url": "http://unused", "model": ""}}
    )
