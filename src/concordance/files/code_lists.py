"""Published lists of codes: FHIR's ValueSet and CodeSystem, and ICD's files of fixed columns."""

import re
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
from msgspec import Struct

from concordance.files.streams import UnreadableFile, error_at
from concordance.wire.codes import ICD_10, ICD_10_CATEGORY

# The order file has a row number, a code, a flag, a short name of 60 characters, and a long name.
_ORDER_LINE = re.compile(r"\d{5} (?P<code>[A-Z]\w{2,6}) +[01] .{60} (?P<name>.+)")
_CODE_LINE = re.compile(
    rf"(?P<code>{ICD_10_CATEGORY}[\w.]*|\d{{3}}[\d.]*)(?P<gap> +)(?P<name>\S.*)"
)


class Entry(Struct):
    """One row of a catalogue's file, whatever its form."""

    text: str
    id: str | int | None = None
    synonyms: list[str] = []
    stratum: str | None = None
    group: str | int | None = None
    system: str | None = None
    is_published: bool = False  # so its texts may repeat


class _Value(Struct):
    value: str = ""


class _Property(Struct, rename="camel"):
    code: str
    value_code: str = ""
    value_boolean: bool = False


class _Concept(Struct):
    """A concept of a CodeSystem, or of a ValueSet's definition or expansion."""

    code: str = ""
    display: str = ""
    system: str = ""
    inactive: bool = False
    designation: list[_Value] = []
    property: list[_Property] = []
    concept: list["_Concept"] = []
    contains: list["_Concept"] = []


class _Selection(Struct):
    system: str = ""
    concept: list[_Concept] = []


class _Compose(Struct):
    include: list[_Selection] = []
    exclude: list[_Selection] = []


class _Expansion(Struct):
    total: int = 0
    contains: list[_Concept] = []


class _Resource(Struct, rename="camel"):
    resource_type: str
    url: str = ""
    concept: list[_Concept] = []
    compose: _Compose | None = None
    expansion: _Expansion | None = None


def is_fhir(text: str) -> bool:
    """Whether the text is a resource, and not a catalogue's own JSON."""
    return '"resourceType"' in text


def fhir_entries(path: Path, text: str) -> list[Entry]:
    """The active concepts of a CodeSystem or a ValueSet."""
    try:
        concepts = _concepts(msgspec.json.decode(text, type=_Resource))
        return [_entry(system, each) for system, each in concepts if _is_active(each)]
    except (ValueError, RecursionError) as error:
        raise UnreadableFile(f"{path}: {error}") from None


def fixed_column_entries(path: Path, text: str) -> list[tuple[int, Entry]] | None:
    """The lines of an order file, or of codes and names in columns. None for any other text."""
    lines = [(at, line.strip()) for at, line in enumerate(text.split("\n"), 1) if line.strip()]
    for form, system in ((_ORDER_LINE, ICD_10), (_CODE_LINE, None)):
        found = {number: match for number, line in lines if (match := form.fullmatch(line))}
        # With single spaces only, these could be names such as "B12 deficiency".
        in_columns = form is _ORDER_LINE or any(len(each["gap"]) > 1 for each in found.values())
        if 2 * len(found) > len(lines) and in_columns:
            for number, line in lines:
                if number not in found:
                    raise error_at(path, number, f"{line[:80]!r} lacks the other lines' columns")
            return [
                (number, Entry(each["name"], each["code"], system=system, is_published=True))
                for number, each in found.items()
            ]
    return None


def _concepts(resource: _Resource) -> list[tuple[str, _Concept]]:
    """Each with its system."""
    if resource.resource_type == "CodeSystem":
        return [(resource.url, each) for each in _flattened(resource.concept)]
    if resource.resource_type != "ValueSet":
        raise ValueError(f"a {resource.resource_type} is neither a ValueSet nor a CodeSystem")
    if expansion := resource.expansion:
        concepts = [(each.system, each) for each in _flattened(expansion.contains)]
        if len(concepts) < expansion.total:
            raise ValueError(f"it is one page, with {len(concepts)} of {expansion.total} codes")
        return concepts
    compose = resource.compose or _Compose()
    if not all(each.concept for each in compose.include + compose.exclude):
        raise ValueError("it selects codes by a rule; give its expansion, which lists them")
    excluded = {(each.system, it.code) for each in compose.exclude for it in each.concept}
    listed = ((each.system, it) for each in compose.include for it in each.concept)
    return [(system, each) for system, each in listed if (system, each.code) not in excluded]


def _flattened(concepts: Sequence[_Concept]) -> Iterator[_Concept]:
    for each in concepts:
        if each.code:  # or else it is only a heading
            yield each
        yield from _flattened(each.concept + each.contains)


def _is_active(concept: _Concept) -> bool:
    return not concept.inactive and not any(
        (each.code, each.value_code) == ("status", "retired")
        or (each.code == "inactive" and each.value_boolean)
        for each in concept.property
    )


def _entry(system: str, concept: _Concept) -> Entry:
    names = [concept.display, *(each.value for each in concept.designation)]
    if not (names := list(dict.fromkeys(filter(None, names)))):
        raise ValueError(f"the code {concept.code!r} has no display; give an expansion with names")
    return Entry(names[0], concept.code, names[1:], system=system, is_published=True)
