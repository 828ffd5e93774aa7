"""The model scorer: a hospital's own models, behind OpenAI-compatible servers, with no code.

No model is shown a note, since whoever knew that note could recognise it in the scores. Models see
only the built-in scorer's profiles, which have passed the privacy floor, and `passages` of
reference documents, which are about no patient.

1. `vocabulary` and `descriptions` put each condition's profile into words.
2. `embeddings` compares the question with every description, and `vector_files` keeps the vectors.
3. `scorer` mixes the chances that this gives with the built-in scorer's own.
4. `judges`, which are a reranker and a language model, share out the weight of the best few again.

`server` makes the calls, and `settings` reads the options. journal/ready-scorer.md has the reasons.
"""

from collections.abc import Mapping

from concordance.errors import ConcordanceError
from concordance.node.scorer import Scorer


def open_scorer(name: str, options: Mapping[str, object]) -> Scorer:
    """The factory to name in node.toml."""
    try:
        from concordance.node.models.scorer import ModelScorer
    except ModuleNotFoundError as error:
        raise ConcordanceError(f"the model scorer needs the `models` extra: {error}") from None
    return ModelScorer(name, options)
