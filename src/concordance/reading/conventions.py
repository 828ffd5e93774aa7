"""Layouts whose bytes can mean two things. A site says which, and a question is reworded."""

from dataclasses import dataclass
from typing import Literal

Dashes = Literal["deny", "bullets"]
BareDenies = Literal["heading", "answer"]


class Ambiguous(Exception):
    """A text has such a layout, and nobody has said what it means.

    `for_site` names the setting, and repeats none of a note's words, since it may be logged.
    `for_asker` gives the rewording.
    """

    def __init__(self, for_site: str, for_asker: str) -> None:
        super().__init__(for_site)
        self.for_site, self.for_asker = for_site, for_asker


@dataclass(frozen=True)
class Conventions:
    """How a site writes. A layout that it has not settled is refused, or else left as it is."""

    dashes: Dashes | None = None
    bare_denies: BareDenies | None = None
    refuses: bool = True

    def of_dash(self, word: str) -> Dashes | None:
        """What the dash means that stands right before this word, beside a plus."""
        if self.dashes is None and self.refuses:
            raise Ambiguous(
                'a dash beside a plus, as in "-gout +crystals", which could be a minus or a '
                'bullet. Set `dashes = "deny"` or `dashes = "bullets"`',
                f'"-{word}" beside a plus, where the dash could be a minus or a bullet. '
                f'If {word} is absent, put each sign in brackets, as in "(-) {word} (+) ...". '
                f'If it is present, write "- {word}", with a space',
            )
        return self.dashes

    def of_denies(self, heading: str) -> BareDenies | None:
        """What this line means, which has no colon and may head the lines below it."""
        if self.bare_denies is None and self.refuses:
            raise Ambiguous(
                'a line such as "Denies" with no colon, which could head the lines below it or '
                'answer the one above. Set `bare_denies = "heading"` or `bare_denies = "answer"`',
                f'"{heading}" with no colon, which could head the lines below it or answer the one '
                'above. Write "Denies:" above a list, with a blank line after the list, or put an '
                'answer beside its label, as in "Smoking: denies"',
            )
        return self.bare_denies


UNSETTLED = Conventions()
