"""Layouts whose bytes can mean two things. A site says which."""

from dataclasses import dataclass
from typing import Literal

Dashes = Literal["deny", "bullets"]
BareDenies = Literal["heading", "answer"]


class Ambiguous(Exception):
    """A note has such a layout, and its site has not said what it means.

    The message names the setting, and repeats none of the note's words, since it may be logged.
    """


@dataclass(frozen=True)
class Conventions:
    """How a site writes. A layout that it has not settled is refused, or else left as it is."""

    dashes: Dashes | None = None
    bare_denies: BareDenies | None = None
    refuses: bool = True

    def of_dash(self) -> Dashes | None:
        """What the dash means that stands right before a word, beside a plus."""
        if self.dashes is None and self.refuses:
            raise Ambiguous(
                'a dash beside a plus, as in "-gout +crystals", which could be a minus or a '
                'bullet. Set `dashes = "deny"` or `dashes = "bullets"`'
            )
        return self.dashes

    def of_denies(self) -> BareDenies | None:
        """What "Denies" means, if it has no colon and may head the lines below it."""
        if self.bare_denies is None and self.refuses:
            raise Ambiguous(
                'a line such as "Denies" with no colon, which could head the lines below it or '
                'answer the one above. Set `bare_denies = "heading"` or `bare_denies = "answer"`'
            )
        return self.bare_denies


UNSETTLED = Conventions()
