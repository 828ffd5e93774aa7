"""A condition's name as a word processor or a phone has set it: `Crohn’s disease`, with a curl.

`fold` can't take these in, since stored ids and digests are made from it.
"""

from collections.abc import Callable
from functools import cache

from concordance.wire.catalogue import Catalogue, fold

_PLAIN = str.maketrans(
    dict.fromkeys("‘’‚ʼ′´`", "'")
    | dict.fromkeys("“”„″", '"')
    | dict.fromkeys("‐‑‒–—−", "-")
    | dict.fromkeys("\0\u00ad\u200b\u200e\u200f\u2060\ufeff", "")  # none can be seen
)


def respeller(catalogue: Catalogue) -> Callable[[str], str]:
    """Gives the catalogue's spelling of a name that it has only in other type, or else the name."""

    @cache
    def spellings() -> dict[str, dict[str, str]]:
        found: dict[str, dict[str, str]] = {}
        for each in catalogue.conditions:
            for name in filter(None, (each.text, each.id, *each.synonyms)):
                found.setdefault(_plain(name), {}).setdefault(fold(name), name)
        return found

    @cache
    def respelled(name: str) -> str:
        if catalogue.find(name) or catalogue.place_of(name) is not None:
            return name
        alike = [*spellings().get(_plain(name), {}).values()]
        return alike[0] if len(alike) == 1 else name

    return respelled


def _plain(name: str) -> str:
    return fold(name.translate(_PLAIN)).removesuffix(".")
