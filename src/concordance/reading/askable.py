"""Whether a hub takes a question. Labelled cases must pass too, or they stand for none."""

from collections.abc import Iterable

from concordance.reading.forms import ambiguity_in
from concordance.reading.identifiers import identifiers_in


def is_askable(question: str, candidates: Iterable[str] = ()) -> bool:
    """False if it identifies a patient, or has a layout that can mean two things."""
    return not (identifiers_in(question, candidates) or ambiguity_in(question))
