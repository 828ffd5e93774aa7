"""A vocabulary as it is given. A client imports this without the reader."""

from typing import Annotated

from msgspec import Meta, Struct

MOST_TERMS = 200_000
LONGEST_WORDING = 500  # characters

Wording = Annotated[str, Meta(min_length=1, max_length=LONGEST_WORDING, pattern=r"\w")]


class Term(Struct, forbid_unknown_fields=True, omit_defaults=True, gc=False):
    """A finding. One that shares a code with an earlier term only adds to that one's wordings."""

    name: Wording  # as the hospitals' notes have it
    codes: list[Wording] = []
    synonyms: list[Wording] = []  # with short forms and translations
    related: list[Wording] = []  # looser ones, which yield to any other term's synonym
    broader: list[Wording] = []  # or narrower. It is not the same finding, so it is only suggested.
