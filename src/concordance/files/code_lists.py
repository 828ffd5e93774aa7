"""Published lists of codes: FHIR's ValueSet and CodeSystem, and ICD's files of fixed columns."""

import logging
import re
from collections.abc import Iterable, Iterator, Sequence
from datetime import UTC, datetime
from functools import lru_cache
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from concordance.files.omissions import Omissions
from concordance.files.streams import UnreadableFile, error_at
from concordance.wire.codes import ICD_10, ICD_10_CATEGORY, system_named

log = logging.getLogger(__name__)

WITHDRAWN = "codes that are marked as no longer in use"
# The names of FHIR's properties and extensions, of OWL's and OBO's marks, and of tables' columns.
_MARK = re.compile(
    r"(?:is|concept|code|valueset|codesystem|structuredefinitionstandards)?(?:(?P<status>status)"
    r"|(?P<active>active)|(?P<ended>inactive|obsolete|deprecated|retired"
    r"|(?:deprecation|retirement|expiration)date))"
)
_ENDED = {"inactive", "obsolete", "deprecated", "retired", "withdrawn", "deleted", "discontinued"}
_YES, _NO = {"true", "t", "yes", "y", "1", "1.0", "x"}, {"false", "f", "no", "n", "0", "0.0"}

# The order file has a row number, a code, a flag, a short name of 60 characters, and a long name.
_ORDER_LINE = re.compile(r"\d{5} (?P<code>[A-Z]\w{2,6}) +[01] .{60} (?P<name>.+)")
_CODE_LINE = re.compile(
    rf"(?P<code>{ICD_10_CATEGORY}[\w.]*|\d{{3}}[\d.]*)(?P<gap> +)(?P<name>\S.*)"
)


def is_yes(name: str, cell: str | None) -> bool:
    """For a column that has yes, no or nothing. Raises `ValueError`."""
    if cell is not None and cell.lower() not in _YES | _NO:
        raise ValueError(f"`{name}` is yes or no, and not {cell[:40]!r}")
    return cell is not None and cell.lower() in _YES


class Entry(Struct):
    """One row of a catalogue's file, whatever its form."""

    text: str
    id: str | int | None = None
    synonyms: list[str] = []
    stratum: str | None = None
    group: str | int | None = None
    system: str | None = None
    must_not_miss: bool = False
    is_published: bool = False  # so its texts may repeat
    is_heading: bool = False  # no record has its code, though one may have a code under it


class _Value(Struct):
    value: str = ""


class _Named(Struct, rename="camel"):
    """A property, a parameter or an extension, whose names are in `code`, `name` and `url`."""

    code: str = ""
    name: str = ""
    url: str = ""
    uri: str = ""  # what a declared property means
    value_boolean: bool | None = None
    value_code: str | None = None
    value_string: str | None = None
    value_date_time: str | None = None
    value_integer: int | None = None
    extension: list["_Named"] = []

    @property
    def value(self) -> object:
        given = self.value_boolean, self.value_code, self.value_string, self.value_date_time
        return next((each for each in given if each is not None), self.value_integer)


class _Concept(Struct):
    """A concept of a CodeSystem, or of a ValueSet's definition or expansion."""

    code: str = ""
    display: str = ""
    system: str = ""
    inactive: bool = False
    abstract: bool = False
    designation: list[_Value] = []
    property: list[_Named] = []
    extension: list[_Named] = []
    concept: list["_Concept"] = []
    contains: list["_Concept"] = []


class _Selection(Struct, rename="camel"):
    system: str = ""
    concept: list[_Concept] = []
    value_set: list[str] = []


class _Compose(Struct):
    include: list[_Selection] = []
    exclude: list[_Selection] = []


class _Expansion(Struct):
    total: int | None = None
    offset: int = 0
    next: str = ""
    extension: list[_Named] = []
    parameter: list[_Named] = []
    property: list[_Named] = []
    contains: list[_Concept] = []


class _Resource(Struct, rename="camel"):
    resource_type: str
    url: str = ""
    content: str = "complete"
    count: int = 0
    extension: list[_Named] = []
    property: list[_Named] = []
    concept: list[_Concept] = []
    compose: _Compose | None = None
    expansion: _Expansion | None = None


def is_withdrawn(facts: Iterable[tuple[str, object]]) -> bool:
    """Whether a concept's properties, or a row's cells, say that it is no longer to be used."""
    for name, value in facts:
        if (mark := _mark_in(name)) is None:
            continue
        said = str(value).strip().lower()
        if mark == "status":
            has_ended = said in _ENDED
        elif mark == "active":
            has_ended = said in _NO or said in _ENDED
        elif re.match(r"\d{4}(-\d\d|$)", said):
            has_ended = said[:10] <= datetime.now(UTC).date().isoformat()
        else:
            has_ended = said in _YES or said in _ENDED
        if has_ended:
            return True
    return False


@lru_cache(256)
def _mark_in(name: str) -> str | None:
    mark = _MARK.fullmatch(re.sub(r"[\s_-]", "", re.split("[#/:]", name)[-1].lower()))
    return mark.lastgroup if mark else None


def is_fhir(text: str) -> bool:
    """Whether the text is a resource, and not a catalogue's own JSON."""
    return '"resourceType"' in text


def fhir_entries(path: Path, text: str, omissions: Omissions) -> list[Entry]:
    """The concepts of a CodeSystem or a ValueSet that are in use, each once."""
    try:
        resource = msgspec.json.decode(text, type=_Resource)
        declared = [*resource.property, *(resource.expansion or _Expansion()).property]
        meanings = {each.code: each.uri for each in declared if each.uri}
        versions: dict[tuple[str, str], list[Entry]] = {}  # an expansion may span several
        for system, each in _concepts(path, resource):
            facts = _facts(each, meanings)
            if each.inactive or is_withdrawn(facts):
                omissions.add(WITHDRAWN, each.code)
            else:
                key = system_named(system), each.code
                versions.setdefault(key, []).append(_entry(system, each, facts))
        return list(map(_merged, versions.values()))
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


def _concepts(path: Path, resource: _Resource) -> list[tuple[str, _Concept]]:
    """Each with its system."""
    if resource.resource_type == "CodeSystem":
        concepts = list(_flattened(resource.concept))
        if resource.content == "fragment":
            log.warning("%s says that it is only a fragment of its code system.", path)
        elif resource.content != "complete":
            raise ValueError(f"its content is {resource.content!r}; give the complete code system")
        elif len(concepts) < resource.count:
            raise ValueError(f"it has only {len(concepts)} of its {resource.count} codes")
        return [(resource.url, each) for each in concepts]
    if resource.resource_type != "ValueSet":
        raise ValueError(f"a {resource.resource_type} is neither a ValueSet nor a CodeSystem")
    if expansion := resource.expansion:
        concepts = list(_flattened(expansion.contains))
        _require_whole(path, expansion, resource.extension, len(concepts))
        return [(each.system, each) for each in concepts]
    compose = resource.compose or _Compose()
    if not all(each.concept and not each.value_set for each in compose.include + compose.exclude):
        raise ValueError("it selects codes by a rule; give its expansion, which lists them")
    excluded = {(each.system, it.code) for each in compose.exclude for it in each.concept}
    listed = ((each.system, it) for each in compose.include for it in each.concept)
    return [(system, each) for system, each in listed if (system, each.code) not in excluded]


def _require_whole(path: Path, expansion: _Expansion, more: list[_Named], count: int) -> None:
    """`total` is optional, and servers have several other ways to say that they stopped early."""
    said = {each.name: each.value for each in expansion.parameter}
    said |= {each.url.rpartition("/")[2]: each.value for each in [*expansion.extension, *more]}
    if count < (expansion.total or 0):
        raise ValueError(f"it is one page, with {count} of {expansion.total} codes")
    signs = [name for name in ("valueset-toocostly", "offset") if said.get(name)]
    signs += [name for name in ("offset", "next") if getattr(expansion, name)]
    if expansion.total is None:
        signs += ["limitedExpansion"] * bool(said.get("limitedExpansion"))
        signs += ["count"] * (isinstance(most := said.get("count"), int) and 0 <= most <= count)
    if signs:
        raise ValueError(
            f"its `{signs[0]}` shows that its {count} codes may not be all; expand it again, "
            "whole, or expand a smaller value set"
        )
    if said.get("valueset-unclosed") or "used-fragment" in said:
        log.warning("%s says that its value set may have further codes.", path)


def _flattened(concepts: Sequence[_Concept]) -> Iterator[_Concept]:
    for each in concepts:
        if each.code:  # or else it is only a heading
            yield each
        yield from _flattened(each.concept + each.contains)


def _facts(concept: _Concept, meanings: dict[str, str]) -> list[tuple[str, object]]:
    """Its properties, by their codes and by their meanings. R4 gives some in extensions."""
    facts = [(each.code, each.value) for each in concept.property]
    for each in concept.extension:
        parts = {part.url: part.value for part in each.extension}
        value = parts.get("value", parts.get("value[x]", each.value))
        facts.append((str(parts.get("code", each.url)), value))
    return facts + [(meanings[name], value) for name, value in facts if name in meanings]


def _entry(system: str, concept: _Concept, facts: list[tuple[str, object]]) -> Entry:
    names = [concept.display, *(each.value for each in concept.designation)]
    if not (names := list(filter(None, names))):
        raise ValueError(f"the code {concept.code!r} has no display; give an expansion with names")
    is_heading = concept.abstract or any(
        name.endswith("notSelectable") and value is True for name, value in facts
    )
    return Entry(
        names[0], concept.code, names[1:], system=system, is_published=True, is_heading=is_heading
    )


def _merged(versions: list[Entry]) -> Entry:
    text, *synonyms = dict.fromkeys(name for e in versions for name in (e.text, *e.synonyms))
    is_heading = all(each.is_heading for each in versions)
    return replace(versions[0], text=text, synonyms=synonyms, is_heading=is_heading)
