"""What a request's candidates mean: a list to choose from, or a filter on an open epoch's set."""

import asyncio
import time
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple, cast

from msgspec import Raw, json
from rapidfuzz import fuzz, process

from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.refusal import HubRefusal
from concordance.merge.rule import Decision
from concordance.wire.api import MAX_CANDIDATES, Candidate, KeptCandidate, NotExcluded
from concordance.wire.bucket import Bucket
from concordance.wire.catalogue import Catalogue, Condition, fold, is_row

_SHARE_STEPS = 10_000  # assured support is shown from 0 to 1, rounded down to these
_NO_IDS = (None,) * MAX_CANDIDATES
_NEAREST = 3
_SHORTLIST = 200
_SHOWN_CHARACTERS = 100  # also of a name that is compared, since that is quadratic

Given = Sequence[str | Candidate]


class Choices(NamedTuple):
    """One request's candidates, as an epoch takes them."""

    asked: list[str]  # what the nodes score: sorted, or empty in an open epoch
    # For each index that may be returned, what the caller calls it. None: the epoch's own names.
    named: dict[int, list[Candidate]] | None = None
    # `asked`, unless the epoch has numbered them all: then nodes know them, and none identifies.
    unnumbered: Sequence[str] = ()
    cohort: int = 0  # the place of the question's, or of the nearest
    unweighed: Sequence[Candidate] = ()  # the end of a long list, which is kept: see long_lists.py

    @property
    def is_whole_catalogue(self) -> bool:
        """Whether the epoch is open, and the caller gave no filter."""
        return not self.asked and self.named is None


class UnknownCondition(Exception):
    """A filter names something that the catalogue lacks."""

    def __init__(self, name: str, catalogue: Catalogue) -> None:
        self.name = name
        self.catalogue = catalogue


def choices_in(epoch: PreparedEpoch, given: Given | None) -> Choices:
    """What to ask the nodes, and how to name the result. Refuses a list that doesn't fit."""
    if (catalogue := epoch.calibration.catalogue) is not None:
        return Choices([], _filter(catalogue, given) if given else None)
    listed, numbering = given or epoch.summary.default_candidates, epoch.panel.numbering
    is_numbered = numbering is not None and numbering.has_each_once(listed)
    if not listed:
        raise HubRefusal("invalid_request", "no candidates, and this epoch has no default list")
    if not given:
        choices = Choices(epoch.summary.default_candidates)
    elif is_numbered:  # plain, distinct texts, so `_list` would only sort them, slowly
        choices = Choices(sorted(cast(Sequence[str], given)))
    else:
        choices = _list(given)
    return choices if is_numbered else choices._replace(unnumbered=choices.asked)


def describe_kept(
    epoch: PreparedEpoch, choices: Choices, decision: Decision
) -> list[KeptCandidate]:
    """Turn what the rule decided into what the caller sees."""
    kept, precautions, unit = decision.kept, decision.precautions, epoch.assured_unit
    shares = [assured * _SHARE_STEPS // unit / _SHARE_STEPS for _, assured in kept]
    if choices.named is not None:
        return [
            KeptCandidate(each.text, share, each.id, at in precautions)
            for (at, _), share in zip(kept, shares, strict=True)
            for each in choices.named.get(at, ())
        ]
    texts, ids = (choices.asked, _NO_IDS) if choices.asked else epoch.texts_and_ids
    return [
        KeptCandidate(texts[at], share, ids[at], at in precautions)
        for (at, _), share in zip(kept, shares, strict=True)
    ]


def served_from(choices: Choices, kept: Sequence[int]) -> list[Candidate]:
    """The set from a caller's own list, with that caller's spellings and ids."""
    if (named := choices.named) is None:
        return [*(Candidate(choices.asked[at]) for at in kept), *choices.unweighed]
    return [*(each for at in kept for each in named[at]), *choices.unweighed]


def describe_not_excluded(
    epoch: PreparedEpoch, choices: Choices, not_excluded: Sequence[tuple[int, bool]]
) -> list[NotExcluded]:
    """Names the conditions that can't be ruled out, less those that a filter hides."""
    return [
        NotExcluded(each.text, each.id, backed, each.text in epoch.must_not_miss)
        for index, backed in not_excluded
        for each in _names(epoch, choices, index)
    ]


def encode_not_excluded(
    epoch: PreparedEpoch, choices: Choices, not_excluded: Sequence[tuple[int, bool]]
) -> Raw:
    """The same in JSON. Most answers have a whole stratum, which may be thousands."""
    if not (not_excluded and choices.is_whole_catalogue):
        return Raw(json.encode(describe_not_excluded(epoch, choices, not_excluded)))
    ready = epoch.as_not_excluded
    return Raw(b"[%b]" % b",".join([ready[backed][at] for at, backed in not_excluded]))


def _names(epoch: PreparedEpoch, choices: Choices, index: int) -> Sequence[Candidate | Condition]:
    """What the caller calls a candidate: nothing, if their filter leaves it out."""
    if choices.named is not None:
        return choices.named.get(index, ())
    if (catalogue := epoch.calibration.catalogue) is not None:
        return (catalogue.conditions[index],)
    return (Candidate(choices.asked[index]),)


def _list(given: Given) -> Choices:
    """Sorted, so that nodes learn nothing from the order, and ties come out by text."""
    texts = [each if isinstance(each, str) else each.text for each in given]
    folded = {text: fold(text) for text in sorted(texts, reverse=True)}
    asked = sorted({each: text for text, each in folded.items()}.values())
    if any(map(str.isspace, asked)):
        raise HubRefusal("invalid_request", "a candidate is blank")
    if len(asked) == len(texts) and Candidate not in map(type, given):
        return Choices(asked)
    [(text, count)] = Counter(texts).most_common(1)
    if count > 1:
        raise HubRefusal("invalid_request", f"duplicate candidates: {text!r} is listed twice")
    # Spellings of one name are scored once, and kept or dropped together.
    indices = {folded[text]: index for index, text in enumerate(asked)}
    named: dict[int, list[Candidate]] = {}
    for each in sorted(map(as_candidate, given), key=lambda each: each.text):
        named.setdefault(indices[folded[each.text]], []).append(each)
    return Choices(asked, named)


def _filter(catalogue: Catalogue, given: Given) -> dict[int, list[Candidate]]:
    named: dict[int, dict[str | None, Candidate]] = {}
    for each in map(as_candidate, given):
        by_text, by_id = catalogue.find(each.text), catalogue.find(each.id or "")
        places = [at for at in by_text if at in by_id] if by_text and by_id else by_text or by_id
        if by_text and not places:
            detail = (
                f"the candidate {each.text[:_SHOWN_CHARACTERS]!r} has the id of another condition "
                "in the catalogue; use its own, or ids that the catalogue lacks"
            )
            raise HubRefusal("invalid_request", detail)
        if not places:
            raise UnknownCondition(each.text, catalogue)
        if not by_text and is_row(each.id):
            detail = (
                f"the text of candidate {each.id} is not in the catalogue, and so small an id may "
                "be only a row's number; if it is the catalogue's id, send it as the text"
            )
            raise HubRefusal("invalid_request", detail)
        for place in places:
            condition = catalogue.conditions[place]
            id = each.id or condition.id
            named.setdefault(place, {})[id] = Candidate(condition.text, id)
    return {place: list(own.values()) for place, own in named.items()}


def as_candidate(given: str | Candidate) -> Candidate:
    """A plain text has no id."""
    return Candidate(given) if isinstance(given, str) else given


class Suggestions:
    """Names the conditions nearest to an unknown one. That reads every name, so it is rationed."""

    def __init__(self) -> None:
        self._searches = Bucket(rate_per_s=10, burst=50)

    async def refusal(self, unknown: UnknownCondition) -> HubRefusal:
        """Refuses the name, with the nearest conditions unless searches are too frequent."""
        name = unknown.name[:_SHOWN_CHARACTERS]
        detail = f"{name!r} is not in the catalogue, by id, text or synonym"
        if self._searches.take(time.monotonic()):
            nearest = await asyncio.to_thread(_nearest, unknown.catalogue, name)
            detail += f"; the nearest are {', '.join(map(repr, nearest))}"
        return HubRefusal("invalid_request", detail)


def _nearest(catalogue: Catalogue, name: str) -> list[str]:
    """A quick measure over every name makes a shortlist, for one that also sees parts of names."""
    [likeness] = process.cdist([fold(name)], catalogue.names, scorer=fuzz.ratio)
    shortlist = [catalogue.names[at] for at in (-likeness).argsort(kind="stable")[:_SHORTLIST]]
    ranked = process.extract(fold(name), shortlist, scorer=fuzz.WRatio, limit=None)
    places = dict.fromkeys(place for each, _, _ in ranked for place in catalogue.find(each))
    return [catalogue.texts[place] for place in list(places)[:_NEAREST]]
