"""Ids of patients, notes and visits, as databases and spreadsheets respell them."""

import re
import unicodedata
from decimal import Decimal

from concordance.files.rows import NULLS

# A *scheme* is what stands before a patient's name: this for a record's id, or else `SYSTEM|`.
BY_ID = "Patient/"
OWN = "own|"  # of a source whose names have nothing to do with any export's

# pandas writes 7.0 or 7,0, a decimal column 7.0000000000, and R 1e+05. But 7.000 may be 7000.
_WHOLE_NUMBER = re.compile(r"\d+([.,]0|\.00|\.0{4,})|\d(\.\d+)?e\+\d\d")
_ROUNDED = re.compile(r"\d[.,]\d+E\+\d+")
_DECORATION = re.compile(
    r"^(.*\b(patient|documentreference)/|urn:uuid:)|/_history/.*|[.,]0$|\.0+$"
    r"|[\s,'\"=\u200b-\u200f\ufeff]"
)


def as_id(cell: str) -> str:
    """A cell as the id that it stands for. It is empty for a missing value."""
    cell = cell.strip()
    if cell.isdigit():
        return cell
    if _WHOLE_NUMBER.fullmatch(cell):
        return f"{Decimal(cell):.0f}" if "e" in cell else re.split("[.,]", cell)[0]
    return "" if cell in NULLS else cell


def is_rounded(id: str) -> bool:
    """Whether a spreadsheet has kept only the first digits of a long id, as in 1.23457E+11."""
    return "E+" in id and bool(_ROUNDED.fullmatch(id))


def loosely(id: str) -> str:
    """The same for ids that may be one id respelt, such as 7, 007, 7.0 and Patient/7."""
    if "|" in id:
        return "|".join(map(loosely, id.split("|")))
    id = id.casefold()
    if id.count("-") > 1:  # one hyphen may part two numbers, as in 1-23 and 12-3
        id = id.replace("-", "")
    if not (id.isalnum() and id.isascii()):
        id = _DECORATION.sub("", as_id(unicodedata.normalize("NFKC", id)))
    return id.lstrip("0") or id[:1]


def parted(name: str) -> tuple[str, str]:
    """The scheme that a name states, if any, and the rest."""
    if name.startswith(BY_ID):
        return BY_ID, name.removeprefix(BY_ID)
    system, bar, value = name.rpartition("|")
    return system + bar, value
