"""Reads a catalogue of conditions or a list of candidates, in its own forms or a published one."""

import io
import logging
import re
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from itertools import product
from pathlib import Path

import msgspec
from msgspec.structs import replace

from concordance.files.code_lists import (
    WITHDRAWN,
    Entry,
    fhir_entries,
    fixed_column_entries,
    is_fhir,
    is_withdrawn,
    is_yes,
)
from concordance.files.lists import list_items, states_its_start
from concordance.files.omissions import Omissions
from concordance.files.rows import NULLS, CsvRows, is_json, json_objects, split_cell
from concordance.files.streams import UnknownFile, UnreadableFile, error_at, read_text
from concordance.files.titles import check_titles
from concordance.wire.catalogue import (
    MAX_CONDITIONS,
    BadCatalogue,
    Catalogue,
    Condition,
    codes_of,
    fold,
)
from concordance.wire.codes import (
    ICD_9,
    ICD_10,
    ICD_10_CATEGORY,
    Code,
    is_system,
    read_code,
    system_named,
)

log = logging.getLogger(__name__)


def _spelled(*names: str) -> list[str]:
    return list(dict.fromkeys(name.replace(" ", gap) for name in names for gap in (*" _-", "")))


# The names of columns and of JSON's keys. Of two that a file has, the first is read.
_TEXTS = _spelled(
    "text", "name", "concept name", "display", "title", "term", "long description", "description"
)
_NAMED_CODES = {
    column: system
    for system in ("icd 10", "icd10", "icd 10 cm", "icd 9", "icd9", "icd 9 cm", "snomed", "icpc")
    for column in _spelled(system, f"{system} code")
}
_CODES = [*_spelled("code", "concept code", "diagnosis code", "icd", "icd code"), *_NAMED_CODES]
_SYSTEMS = _spelled("code system", "vocabulary id")
_MUST_NOT_MISS = _spelled("must not miss", "must not be missed")
_LAYOUTS = [
    *product(["id", *_CODES], _TEXTS),
    *product(_TEXTS, ["synonyms", "stratum", "strata", "group", "parent", *_MUST_NOT_MISS]),
]
_OBSOLETE = re.compile(r"(?i)obsolete[ :_]|(?-i:MOVED TO \d|REMOVED FROM DATABASE)")  # OBO, OMIM
_ONTOLOGY = re.compile(
    r"(?m)^(?:format-version:|\[Term\]\s*$|@prefix |Prefix\()"
    r'|\A\s*(?:<\?xml|<[\w:]+\s+xmlns|\{\s*"graphs")'
)
_EXPORT = "export the conditions from a terminology server as an expanded ValueSet, or as a table"
_MAYBE_ICD_9 = re.compile(r"[0-9]{3,5}")
_SYNONYM_COLUMN = re.compile(r"synonyms?[\W_]*\d*")
_EXPONENT = re.compile(r"(?i)\d([.,]\d+)?e\+\d+")
_ICD_CODE = re.compile(rf"({ICD_10_CATEGORY}|\d\d\w)[\w.]*")
_CHAPTER = re.compile(
    r"(CHAPTER.?)?([IVX]+|\d\d?)|[A-Z]\w{2,3}(\.\d+)?[-–][A-Z]\w{2,3}(\.\d+)?"
    r"|\d{3}(\.\d+)?[-–]\d{3}(\.\d+)?"
)


def read_catalogue(
    path: Path, level: int | None = None, system: str = "", *, header: bool | None = None
) -> list[Condition]:
    """The conditions in the file's order, checked as a hub checks them."""
    conditions = read_conditions(path, level, system, header=header)
    try:
        Catalogue(conditions)
    except BadCatalogue as error:
        too_many = len(conditions) > MAX_CONDITIONS
        advice = "; choose a --level or a --system with `concordance catalogue`" if too_many else ""
        raise UnreadableFile(f"{path}: {error}{advice}") from None
    return conditions


def read_conditions(
    path: Path, level: int | None = None, system: str = "", *, header: bool | None = None
) -> list[Condition]:
    """Each row is checked, but not the whole.

    `system` is that of the rows which name none, and leaves out those that name another. `level`
    keeps the longest codes that have at most so many characters. `header` says whether a plain
    list's first line is one. Without it, a line that could be is refused. Rows that are left out
    for any other reason than the level are counted in the log.
    """
    rows, omissions = [], Omissions()
    strata: dict[str, str] = {}
    for line, entry in _entries(path, read_text(path), header, omissions):
        own = _optional(entry.system) or system
        code = read_code(_optional(entry.id) or "", own)
        try:
            if system_named(system or own) != system_named(own):
                omissions.add("codes of other systems", entry.id)
            elif entry.is_published and _OBSOLETE.match(entry.text):
                omissions.add(WITHDRAWN, entry.id)
            elif (entry.is_published and _is_chapter(code)) or (entry.is_heading and not level):
                omissions.add("chapters and headings", entry.id)
            else:
                rows.append((_condition(entry, code, own, strata), code, entry.is_published))
        except ValueError as error:
            raise error_at(path, line, error) from None
    for report in omissions.lines():
        log.warning("%s: %s", path, report)
    if level is not None:
        chosen = _at_level(path, [code for _, code, _ in rows], level)
        rows = [row for row in rows if row[1] in chosen]
    texts = Counter(fold(each.text) for each, _, is_published in rows if is_published)
    conditions = [
        replace(each, text=f"{each.text} ({each.id})") if texts[fold(each.text)] > 1 else each
        for each, _, _ in rows
    ]
    return _with_own_numbers(conditions, [code for _, code, _ in rows])


def _with_own_numbers(conditions: list[Condition], codes: list[Code | None]) -> list[Condition]:
    """The id 428 would match ICD-9's heart failure. Beside 7 or 154700, it is no ICD-9 code."""
    numbers = [c.value if c and not c.system and c.value.isdecimal() else "" for c in codes]
    if all(map(_MAYBE_ICD_9.fullmatch, filter(None, numbers))):
        return conditions
    return [
        replace(each, synonyms=(*each.synonyms, f"local|{number}"))
        if _MAYBE_ICD_9.fullmatch(number) and Code("", number) in codes_of(each.id, each.synonyms)
        else each
        for each, number in zip(conditions, numbers, strict=True)
    ]


def _entries(
    path: Path, text: str, header: bool | None, omissions: Omissions
) -> Iterable[tuple[int, Entry]]:
    if is_fhir(text):
        return [(1, entry) for entry in fhir_entries(path, text, omissions)]
    if _ONTOLOGY.search(text):
        raise UnreadableFile(f"{path} is an ontology or XML, which is not read; {_EXPORT}")
    if is_json(path, text):
        objects = json_objects(path, text, dict[str, object])
        return _named_entries(
            path, ((line, list(each.items())) for line, each in objects), omissions
        )
    try:
        table = CsvRows(path, io.StringIO(text), _LAYOUTS)
    except UnknownFile:
        return fixed_column_entries(path, text) or _listed(path, text, header)
    _refuse_descriptions(path, table.names)
    table.check_distinct(*table.layout, "id", "stratum")
    if "concept_code" in table.names and table.delimiter == "\t" and text[0] != '"':  # as published
        table.treat_quotes_as_text()
    rows = ((line, list(zip(table.names, cells, strict=True))) for line, cells in table)
    return _named_entries(path, rows, omissions)


def _named_entries(
    path: Path, rows: Iterable[tuple[int, Sequence[tuple[str, object]]]], omissions: Omissions
) -> Iterator[tuple[int, Entry]]:
    for line, cells in rows:
        named = {name.replace(" ", "_"): cell for name, cell in cells} | dict(cells)
        _refuse_descriptions(path, named)
        code = next(filter(None, map(named.get, ["id", *_CODES, *_TEXTS])), "")
        if _optional(named.get("invalid_reason")) or is_withdrawn(cells):
            omissions.add(WITHDRAWN, code)
        elif not _is_diagnosis(named):
            omissions.add("concepts outside OMOP's Condition domain", code)
        else:
            try:
                yield line, _entry(named, [c for n, c in cells if _SYNONYM_COLUMN.fullmatch(n)])
            except ValueError as error:
                raise error_at(path, line, error) from None


def _refuse_descriptions(path: Path, columns: Iterable[str]) -> None:
    """SNOMED CT's have an id for each name, and stay active when their concept is withdrawn."""
    names = {name.lower().replace("_", "") for name in columns}
    if {"id", "term"} <= names and not names.isdisjoint(("conceptid", "typeid")):
        raise UnreadableFile(
            f"{path} has SNOMED CT's descriptions, with a row for each name, and doesn't say which "
            f"concepts are in use; {_EXPORT}"
        )


def _is_diagnosis(named: dict[str, object]) -> bool:
    """OMOP files some of ICD's diagnoses under Measurement or Observation, such as metastases."""
    is_icds = system_named(str(named.get("vocabulary_id"))) in (ICD_10, ICD_9)
    return is_icds or "condition" in (_optional(named.get("domain_id")) or "condition").lower()


def _entry(named: dict[str, object], synonym_cells: list[object]) -> Entry:
    """A row that has codes beside its id gets them as synonyms."""

    def first(names: list[str]) -> object:
        return next(filter(_optional, map(named.get, names)), None)

    synonyms: list[str] = []
    for cell in filter(None, synonym_cells):
        synonyms += split_cell(cell) if isinstance(cell, str) else msgspec.convert(cell, list[str])
    id, system = first(["id", *_CODES]), first(_SYSTEMS)
    if not system and is_system(str(named.get("system"))):  # and not "cardiovascular"
        system = named["system"]
    codes = {
        str(named[column]): _NAMED_CODES.get(column, system)
        for column in _CODES
        if _optional(named.get(column))
    }
    system = codes.pop(str(id), None) if codes else system
    synonyms += [f"{its}|{code}" if its else code for code, its in codes.items()]
    if concept := first(["concept_id"]):
        synonyms.append(f"OMOP|{concept}")
    if (column := next((name for name in _TEXTS if name in named), None)) is None:
        raise ValueError("there is no `text`")
    fields = {
        "text": named[column],
        "id": id,
        "synonyms": synonyms,
        "stratum": first(["stratum", "strata"]),
        "group": group if isinstance(group := first(["group", "parent"]), str | int) else None,
        "system": system,
        "must_not_miss": is_yes("must_not_miss", _optional(first(_MUST_NOT_MISS))),
        "is_published": id is not None and column != "text",
    }
    return msgspec.convert(fields, Entry)


def _listed(path: Path, text: str, header: bool | None) -> list[tuple[int, Entry]]:
    advice = ", or add a header row that names the columns id and text"
    items = list_items(path, text, advice, header)
    if not re.match(r'(?i)[\s"]*text[\s",;]*\n', text):  # which vouches for every line
        check_titles(path, items, True if header is None and states_its_start(text) else header)
    return [(number, Entry(item)) for number, item in items]


def _is_chapter(code: Code | None) -> bool:
    """Such as IX or I30-I52, to which no recorded code would be matched.

    Any other row that has no sound code is refused, since leaving it out would lose a condition.
    """
    if not code or code.system not in (ICD_10, ICD_9) or _ICD_CODE.fullmatch(code.value):
        return False
    # In ICD-9, 42 is what a spreadsheet makes of 042.
    if _CHAPTER.fullmatch(code.value) and not (code.system == ICD_9 and code.value.isdigit()):
        return True
    raise ValueError(
        f"{code.value!r} is not one code of {code.system}. Give each row one code or an empty "
        "cell, and save the column as text, so that leading zeros stay"
    )


def _at_level(path: Path, codes: list[Code | None], level: int) -> set[Code | None]:
    """A shorter code stays if nothing at the level lies under it, as nothing does under I10."""
    short = {code.lineage()[0]: code for code in codes if code and code.length <= level}
    for code in codes:
        if code is None or short.keys().isdisjoint(code.lineage()):
            which = f"the code {code.value}" if code else "a row with no code"
            raise UnreadableFile(f"{path}: no row of {level} characters or fewer is above {which}")
    parents = {each for code in short.values() for each in code.lineage()[1:]}
    return {code for own, code in short.items() if own not in parents}


def _condition(entry: Entry, code: Code | None, system: str, strata: dict[str, str]) -> Condition:
    """`strata` spells each stratum as it first was, so that "Rare" and "rare" are one."""
    if not entry.text.strip():
        raise ValueError("the text is empty")
    id, synonyms = _optional(entry.id), list(filter(None, map(_optional, entry.synonyms)))
    if id and _EXPONENT.fullmatch(id):
        raise ValueError(f"a spreadsheet has rounded the id {id}; save that column as text")
    if code and system and code.system != Code("", code.value).likely_system:
        synonyms.append(f"{system}|{id}")
    stratum = _optional(entry.stratum)
    fields = {
        "text": entry.text.strip(),
        "id": id,
        "synonyms": list(dict.fromkeys(synonyms)),
        "stratum": stratum and strata.setdefault(fold(stratum), stratum),
        "group": _optional(entry.group),
        "must_not_miss": entry.must_not_miss,
    }
    return msgspec.convert(fields, Condition)


def _optional(cell: object) -> str | None:
    return None if cell is None or str(cell).strip() in NULLS else str(cell).strip()
