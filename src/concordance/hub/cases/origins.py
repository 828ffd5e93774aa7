"""The operator's word on each condition that an edition adds: it is new, or split from which.

Little else can tell. A part may be coded in another chapter than the condition that held its
patients, and stored cases would then keep the broad answer.
"""

import csv
import io
import re
from collections.abc import Mapping, Sequence
from itertools import combinations

from concordance.hub.refusal import HubRefusal
from concordance.wire.api import ANY_ORIGIN
from concordance.wire.catalogue import Catalogue, Condition, fold

Origins = Mapping[str, Sequence[str]]  # as in a `CalibrationRequest`

_MOST_NAMED = 50
_WORDS_COMPARED, _MOST_WORDS_APART = 12, 3


def stated(
    origins: Origins, catalogue: Catalogue, added: Sequence[Condition]
) -> dict[Condition, list[str]]:
    """For each condition that the operator spoke of, the names of those that it is split from."""
    named: dict[Condition, list[str]] = {}
    for name in sorted(origins.keys() - {ANY_ORIGIN}):
        if (place := catalogue.place_of(name)) is None:
            detail = f"the origins name {name[:80]!r}, which is no id or text in the new catalogue"
            raise HubRefusal("invalid_request", detail)
        named.setdefault(catalogue.conditions[place], []).extend(origins[name])
    others = added if ANY_ORIGIN in origins else ()
    return {each: [*origins[ANY_ORIGIN]] for each in others} | named


def require_unlike(new: Sequence[Condition], old: Catalogue) -> None:
    """Refuses a word for them all if one's name is an earlier condition's with more words."""
    earlier = {
        frozenset(_words(name)): each
        for each in (old.conditions if new else ())
        for name in (*each.synonyms, each.text)
    }
    for each in new:
        words = _words(each.text)[:_WORDS_COMPARED]
        runs = (words[start:end] for start, end in combinations(range(len(words) + 1), 2))
        apart = (e for count in range(2, _MOST_WORDS_APART + 1) for e in combinations(words, count))
        for was in filter(None, map(earlier.get, map(frozenset, [*runs, *apart]))):
            raise HubRefusal(
                "invalid_request",
                f"{each.text!r} reads like a kind of {was.text!r}, so it needs a line of its own "
                "in --origins FILE, with the condition that it is split from, or `new`",
            )


def _words(name: str) -> tuple[str, ...]:
    return tuple(re.findall(r"\w+", fold(name)))


def refusal_of(unstated: Sequence[Condition]) -> HubRefusal:
    """It says what to write, and for which conditions."""
    csv.writer(cell := io.StringIO(), lineterminator="").writerow([unstated[0].text])
    first, more = cell.getvalue(), len(unstated) - _MOST_NAMED
    names = ", ".join(repr(each.text) for each in unstated[:_MOST_NAMED])
    return HubRefusal(
        "invalid_request",
        f"the catalogue adds {names}{f' and {more:,} more' if more > 0 else ''}, with no origin. "
        "If no earlier condition covered any of their patients, give --no-splits. Otherwise give "
        f"--origins FILE, with the header `condition,origin` and a line for each: `{first},new`, "
        f"or `{first},EARLIER` with the id or text of the condition that it is split from, or "
        f"`{first},*` if you can't tell. The condition `*` stands for all that have no line. "
        "One that is only renamed belongs in --map",
    )
