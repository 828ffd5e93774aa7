"""Relates answers to broader and narrower conditions, by their codes."""

from collections.abc import Iterable, Mapping, Sequence

from concordance.epoch.record import CalibrationQuestion
from concordance.wire.catalogue import Catalogue, Condition, codes_of
from concordance.wire.codes import read_diagnosis


def keys_of(condition: Condition) -> set[str]:
    """What the condition's own codes, and narrower ones, are filed under."""
    codes = codes_of(condition.id, (condition.text, *condition.synonyms))
    return {key for code in codes for key in code.sought()}


def keys_above(condition: Condition) -> set[str]:
    """The keys of the broader codes."""
    codes = codes_of(condition.id, (condition.text, *condition.synonyms))
    return {key for code in codes for key in code.filed_under()} - keys_of(condition)


def by_key(texts_by_name: Mapping[str, str]) -> dict[str, str]:
    """The entries whose names are codes, under the keys of those."""
    return {key: text for name, text in texts_by_name.items() for key in keys_in([name])}


def nearest(answer: str, texts_by_key: Mapping[str, str], rival: Condition | None) -> str | None:
    """The text that the answer's code is filed under, unless the rival is at least as near."""
    read, taken = read_diagnosis(answer), keys_of(rival) if rival else ()
    if read.certain and len(read.codes) == 1 and (rival or not read.words):
        for key in read.codes[0].filed_under():
            if key in taken:
                break
            if key in texts_by_key:
                return texts_by_key[key]
    return None


def too_broad(lacking: Sequence[CalibrationQuestion], above: set[str]) -> set[str]:
    """The answers whose codes are `above` a catalogue's, which their patients may have."""
    return {each.candidates[-1] for each in lacking if above & keys_in(each.candidates)}


def is_narrower(condition: Condition, names: Iterable[str]) -> bool:
    """Whether its code is filed under one of these."""
    return bool(keys_above(condition) & keys_in(names))


def is_shared(catalogue: Catalogue, answer: str) -> bool:
    """Whether its code is filed under several conditions."""
    return any(len(catalogue.places_of(code)) > 1 for code in read_diagnosis(answer).codes)


def keys_in(names: Iterable[str]) -> set[str]:
    """Of the codes in these names."""
    return {key for name in names for code in read_diagnosis(name).codes for key in code.sought()}
