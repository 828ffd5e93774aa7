"""The model scorer's `[scorer.options]`, as docs/reference.md describes them."""

from collections.abc import Mapping
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from concordance.errors import ConcordanceError
from concordance.node.config import DEFAULT_MIN_PATIENTS

_Weight = Annotated[float, Meta(ge=0, le=100)]
_Characters = Annotated[int, Meta(ge=100)]


class Served(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """One model, and where it is served."""

    url: Annotated[str, Meta(pattern=r"^https?://[^/@]+(/|$)")]  # up to and including any /v1
    model: str
    key_file: str | None = None  # the key itself would be part of the node's fingerprint
    authority: str | None = None  # the certificate that signed the server's, if the system lacks it
    timeout_s: Annotated[float, Meta(gt=0, le=3600)] = 30
    most_characters: _Characters = 500  # as bytes, in one input. It fits a model of 512 tokens.


class Embeddings(Served, frozen=True, kw_only=True):
    """A model behind /embeddings."""

    share: Annotated[float, Meta(gt=0, le=1)] = 0.5  # of each chance; the search gives the rest
    sharpness: _Weight = 20  # its own weights are e to the power of this times the cosine
    query_prefix: str = ""
    document_prefix: str = ""


class Reranker(Served, frozen=True, kw_only=True):
    """A model behind /rerank."""

    weight: _Weight = 0.1  # of a relevance score
    candidates: Annotated[int, Meta(ge=2, le=256)] = 8


class LanguageModel(Served, frozen=True, kw_only=True):
    """A model behind /chat/completions, which gives log-probabilities."""

    weight: _Weight = 0.5  # of a log-probability
    candidates: Annotated[int, Meta(ge=2, le=20)] = 4
    most_characters: _Characters = 4000


class Settings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The node adds the first two."""

    snapshot: str
    min_patients: int = DEFAULT_MIN_PATIENTS
    embeddings: Embeddings | None = None
    reranker: Reranker | None = None
    language_model: LanguageModel | None = None


def read_options(options: Mapping[str, object]) -> Settings:
    """Refuses an option that is unknown or out of range, by its name."""
    try:
        settings = msgspec.convert({**options, "snapshot": str(options["snapshot"])}, Settings)
    except msgspec.ValidationError as error:
        raise ConcordanceError(f"scorer.options: {error}") from None
    if not (settings.embeddings or settings.reranker or settings.language_model):
        raise ConcordanceError("scorer.options needs `embeddings`, `reranker` or `language_model`")
    return settings
