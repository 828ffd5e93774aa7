"""Ids of patients, notes and visits, as databases and spreadsheets respell them."""

import re
import unicodedata
from collections.abc import Mapping
from decimal import Decimal

from concordance.files.rows import NULLS

# A *scheme* is what stands before a patient's name: this for a record's id, or else `SYSTEM|`.
BY_ID = "Patient/"
OWN = "own|"  # of a source whose names have nothing to do with any export's

# pandas writes 7.0 or 7,0, and a decimal column 7.0000000000. But 7.000 may be 7000.
_WHOLE_NUMBER = re.compile(r"(-?\d+)([.,]0|\.00|\.0{4,})")
# R writes 1e+05, Java 1.2345678E7, and a spreadsheet 1.23457E+11. But 12E3 may be hexadecimal.
_WITH_EXPONENT = re.compile(r"-?(\d(?:[.,]\d+|(?=.\+)))([eE]\+?)(\d{1,3})")
_WITH_POINTS = re.compile(r"-?\d{1,3}(\.\d{3})+(,0+)?")  # between thousands, as in German
_FLOAT_DIGITS = 15  # any number of so many survives as a float
_ROUND_DIGITS = 2  # no program rounds to so few, so 1.2e+07 is just a round number
_SEPARATOR = re.compile(r"(?<=[^\W_])[-_/:‐-―](?=[^\W_])")
_FEWEST_TO_JOIN = 6  # characters. 1-23 and 123 may well be two patients.
_DECORATION = re.compile(
    r"^(.*\b(patient|documentreference)/|urn:uuid:)|/_history/.*|[.,]0$|\.0+$"
    r"|[\s,'\"=\u200b-\u200f\ufeff]"
)


def as_id(cell: str) -> str:
    """A cell as the id that it stands for. It is empty for a missing value."""
    cell = cell.strip()
    if cell.isdigit():
        return cell
    if is_rounded(cell):
        return cell  # it stands for no one id
    if whole := _WHOLE_NUMBER.fullmatch(cell):
        return whole[1]
    if _WITH_EXPONENT.fullmatch(cell) and not (number := Decimal(cell.replace(",", "."))) % 1:
        return f"{number:.0f}"
    return "" if cell in NULLS else cell


def is_rounded(id: str) -> bool:
    """Whether a long id was written as a float, which may have lost its last digits."""
    if id.isalnum():
        return False
    if whole := _WHOLE_NUMBER.fullmatch(id):  # a decimal column has more places, and is exact
        return len(whole[2]) <= len(".000000") and abs(float(whole[1])) >= 2**53
    if not (found := _WITH_EXPONENT.fullmatch(id)):
        return False
    given, length = sum(map(str.isdigit, found[1])), int(found[3]) + 1
    return found[2] == "E+" or _ROUND_DIGITS < given < length or length > _FLOAT_DIGITS


def roundings(id: str) -> set[str]:
    """What a long number may have become in a float or a spreadsheet, if written in full again."""
    if id.startswith("-"):
        return {f"-{each}" for each in roundings(id.lstrip("-"))}
    if not (id.isdecimal() and _FLOAT_DIGITS < len(id) < 100):
        return set()
    number = float(id)
    floats = (number, repr(number), f"{number:.{_FLOAT_DIGITS}g}")
    return {id[:_FLOAT_DIGITS].ljust(len(id), "0"), *(f"{Decimal(e):.0f}" for e in floats)} - {id}


def rounded_id(what: str) -> str:
    """The words of a refusal."""
    return (
        f"{what} is a long id that a spreadsheet has rounded, or a float that may have lost its "
        "last digits; export it again from its source, with that column as text"
    )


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


def readings(id: str) -> tuple[str, ...]:
    """The id, and the number that it is if its points only part thousands, as 100.234's may."""
    scheme, value = parted(id) if "." in id else ("", "")
    if not _WITH_POINTS.fullmatch(value):
        return (id,)
    return id, scheme + value.partition(",")[0].replace(".", "")


class Respellings:
    """Finds the listed id that another may be. 1234-56 may be 123456, but is never 123-456."""

    def __init__(self, listed: Mapping[str, str]) -> None:
        self.loose = {loosely(each): by for id, by in listed.items() for each in readings(id)}
        self._parted = {_SEPARATOR.sub("-", id): by for id, by in self.loose.items()}
        self._joined = {_joined(id): by for id, by in self._parted.items()}

    def __call__(self, id: str) -> str | None:
        """That id as it was listed, if there is one."""
        for each in map(loosely, readings(id)) if self.loose else ():
            if not each.isalnum():
                parted = _SEPARATOR.sub("-", each)
                found = self._parted.get(parted) or self._parted.get(_joined(parted))
            else:
                found = self.loose.get(each) or self._joined.get(each)
            if found:
                return found
        return None


def as_one_person(id: str) -> str:
    """For counting patients, where it is safe to take two for one."""
    return _joined(loosely(id))


def _joined(id: str) -> str:
    return joined if len(joined := _SEPARATOR.sub("", id)) >= _FEWEST_TO_JOIN else id


def parted(name: str) -> tuple[str, str]:
    """The scheme that a name states, if any, and the rest."""
    if name.startswith(BY_ID):
        return BY_ID, name.removeprefix(BY_ID)
    system, bar, value = name.rpartition("|")
    return system + bar, value
