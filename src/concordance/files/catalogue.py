"""Reads a catalogue of conditions or a list of candidates, in its own forms or a published one."""

import io
import re
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from itertools import product
from pathlib import Path

import msgspec
from msgspec.structs import replace

from concordance.files.code_lists import Entry, fhir_entries, fixed_column_entries, is_fhir
from concordance.files.lists import list_items
from concordance.files.rows import NULLS, CsvRows, as_name, is_json, json_objects, split_cell
from concordance.files.streams import UnknownFile, UnreadableFile, error_at, read_text
from concordance.wire.catalogue import MAX_CONDITIONS, BadCatalogue, Catalogue, Condition, fold
from concordance.wire.codes import ICD_9, ICD_10, Code, is_system, read_code, system_named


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
_LAYOUTS = [
    *product(["id", *_CODES], _TEXTS),
    *product(_TEXTS, ["synonyms", "stratum", "strata"]),
]
_SYNONYM_COLUMN = re.compile(r"synonyms?[\W_]*\d*")
_EXPONENT = re.compile(r"(?i)\d([.,]\d+)?e\+\d+")
_ICD_CODE = re.compile(r"([A-Z\d]\d\w|QA\d)[\w.]*")
_CHAPTER = re.compile(
    r"(CHAPTER.?)?([IVX]+|\d\d?)|[A-Z]\w{2,3}(\.\d+)?[-–][A-Z]\w{2,3}(\.\d+)?"
    r"|\d{3}(\.\d+)?[-–]\d{3}(\.\d+)?"
)
_TITLE = re.compile(
    r"(?i)#.*|.*:|.*\b(catalog(ue)?|export(ed)?|list of|(condition|diagnos[ie]|code)s? list)\b.*"
)
# These make a title of the first line, unless another line has the same.
_TITLE_SIGNS = [
    r"(?i)\b(lists?|conditions|diagnoses|candidates|differentials?|codes|names|terms|icd)\b",
    r"(?i)\bdiseases\W*$",
    r"(?i)\b(hospital(?!.(acq|ass|ons))|clinic|department|dept|ward|registry|consortium|nhs)\b",
    r"(?i)\b(version|draft|updated|revised|edition|v\d+\.\d+|(sheet|table|page|appendix) ?\d+)\b",
    r"(?i)(?<!disease )(?<![\w-])(19|20)\d\d\b(?!.(ncov|novel|h1n1))",
    r"^[=*_~<-]{2}",
]

# A line with only these words heads a list, or a part of one.
_FIELD = re.compile(
    r"(?i)\w{2,}(olog(y|ic|ical)|iatr(y|ics?)|p(a?e)dics|vascular|intestinal|skeletal|thoracic|urinary)"
    r"|medicine|medical|surgery|surgical|obstetrics?|an(a?e)sthetics|genetics|ent|gi|msk|icu"
    r"|cardiac|cardio|neuro|gastro|respiratory|pulmonary|renal|endocrine|metabolic|digestive|psych"
    r"|hepatobiliary|circulatory|nervous|reproductive|maternity|gyn(ae)?|ob|obs|ortho|derm|peds"
    r"|skin|eyes?|ears?|nose|throat|heart|lungs?|chest|liver|kidneys?|blood|brain|dental|infectious"
    r"|general|internal|emergency|family|acute|chronic|primary|intensive|critical|palliative|urgent"
    r"|mental|sexual|public|women'?s|men'?s|adults?|child(ren)?('?s)?|elderly|tropical|clinical"
    r"|care|health|practice|systems?|unit|service|team|clinic|department|dept|ward|of|the|and"
    r"|specialt(y|ies)|specialit(y|ies)|outpatients?|inpatients?|common|rare|conditions|diagnoses"
)
_FINDING = re.compile(r"(?i)\w\W+(path|a?eti|cyt|ser|morph)ology|\w\d")  # "liver pathology", GI1


def read_catalogue(path: Path, level: int | None = None, system: str = "") -> list[Condition]:
    """The conditions in the file's order, checked as a hub checks them."""
    conditions = read_conditions(path, level, system)
    try:
        Catalogue(conditions)
    except BadCatalogue as error:
        too_many = len(conditions) > MAX_CONDITIONS
        advice = "; choose a --level or a --system with `concordance catalogue`" if too_many else ""
        raise UnreadableFile(f"{path}: {error}{advice}") from None
    return conditions


def read_conditions(path: Path, level: int | None = None, system: str = "") -> list[Condition]:
    """Each row is checked, but not the whole.

    `system` is that of the rows which name none, and leaves out those that name another. `level`
    keeps the longest codes that have at most so many characters.
    """
    rows = []
    strata: dict[str, str] = {}
    for line, entry in _entries(path, read_text(path)):
        own = _optional(entry.system) or system
        code = read_code(_optional(entry.id) or "", own)
        if system_named(system or own) != system_named(own):
            continue
        try:
            if not (entry.is_published and _is_chapter(code)):
                rows.append((_condition(entry, code, own, strata), code, entry.is_published))
        except ValueError as error:
            raise error_at(path, line, error) from None
    if level is not None:
        chosen = _at_level(path, [code for _, code, _ in rows], level)
        rows = [row for row in rows if row[1] in chosen]
    texts = Counter(fold(each.text) for each, _, is_published in rows if is_published)
    return [
        replace(each, text=f"{each.text} ({each.id})") if texts[fold(each.text)] > 1 else each
        for each, _, _ in rows
    ]


def _entries(path: Path, text: str) -> Iterable[tuple[int, Entry]]:
    if is_fhir(text):
        return [(1, entry) for entry in fhir_entries(path, text)]
    if is_json(path, text):
        objects = json_objects(path, text, dict[str, object])
        return _named_entries(path, ((line, list(each.items())) for line, each in objects))
    try:
        table = CsvRows(path, io.StringIO(text), _LAYOUTS)
    except UnknownFile:
        return fixed_column_entries(path, text) or _listed(path, text)
    table.check_distinct(*table.layout, "id", "stratum")
    if "concept_code" in table.names and table.delimiter == "\t":  # as OMOP publishes it
        table.treat_quotes_as_text()
    rows = ((line, list(zip(table.names, cells, strict=True))) for line, cells in table)
    return _named_entries(path, rows)


def _named_entries(
    path: Path, rows: Iterable[tuple[int, Sequence[tuple[str, object]]]]
) -> Iterator[tuple[int, Entry]]:
    """OMOP's CONCEPT also has concepts that are no conditions, or no longer valid."""
    for line, cells in rows:
        named = dict(cells)
        is_valid = not _optional(named.get("invalid_reason"))
        if is_valid and named.get("domain_id", "Condition") == "Condition":
            try:
                yield line, _entry(named, [c for n, c in cells if _SYNONYM_COLUMN.fullmatch(n)])
            except ValueError as error:
                raise error_at(path, line, error) from None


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
        "system": system,
        "is_published": id is not None and column != "text",
    }
    return msgspec.convert(fields, Entry)


def _listed(path: Path, text: str) -> list[tuple[int, Entry]]:
    items = list_items(path, text, ", or add a header row that names the columns id and text")
    advice = 'delete it, or else put the header "text" above the list'
    is_vouched_for = re.match(r'(?i)[\s"]*text[\s",;]*\n', text)
    if len(items) > 2 and not is_vouched_for:
        (first, title), (second, _), (third, _) = items[:3]
        is_set_off = first == 1 and second > 2 and third == second + 1
        if is_set_off or _is_title(title, [item for _, item in items[1:]]):
            raise error_at(path, first, f"{title[:80]!r} seems to be a title; {advice}")
    headings = [each for each in items if not is_vouched_for and _is_heading(each[1])]
    if 0 < len(headings) < len(items):  # a list of nothing else is one of specialities
        line, heading = headings[0]
        raise error_at(path, line, f"{heading[:80]!r} seems to be a title; {advice}")
    return [(number, Entry(item)) for number, item in items]


def _is_heading(line: str) -> bool:
    """Whether it ends with a colon, or only names a speciality or a part of the body."""
    words = re.findall(r"[^\W\d_]+(?:'s)?", line.replace("’", "'"))
    is_field = bool(words) and all(map(_FIELD.fullmatch, words))
    return line.endswith(":") or (is_field and not _FINDING.search(line))


def _is_title(line: str, below: list[str]) -> bool:
    if _TITLE.fullmatch(line) or as_name(below[0]) in _TEXTS or not below[0].strip("=-_*~ "):
        return True
    signs = [sign for sign in map(re.compile, _TITLE_SIGNS) if sign.search(line)]
    if line.isupper() and re.search("[A-Z]{4} [A-Z]{4}", line) and not any(map(str.isupper, below)):
        return True
    return any(not any(map(sign.search, below)) for sign in signs)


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
    }
    return msgspec.convert(fields, Condition)


def _optional(cell: object) -> str | None:
    return None if cell is None or str(cell).strip() in NULLS else str(cell).strip()
