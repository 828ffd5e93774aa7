"""Diagnosis codes: how they are written, which system each is in, and which belongs to which.

A recorded code is *filed* under keys: its own, and then its ancestors'. A catalogue's code *seeks*
keys, and it matches a recorded code that is filed under one of them. A key is `SYSTEM|value`.

A recorded code that names no system is filed under those that its shape shows. Many systems use
plain numbers, so such a number is otherwise only a catalogue's own: of no system, or of `local`.
Only a code like MONDO:0005393, which has neither shape, has a bare key that every system seeks.

Snapshots store the keys that their codes were filed under. So `filed_under` may change, and takes
effect with a new snapshot, but a change to `sought` would alter stored snapshots' scores.
"""

import re
from functools import lru_cache
from typing import NamedTuple

ICD_10, ICD_9, READ, SNOMED, LOCAL = "ICD10", "ICD9", "READ", "SNOMED", "LOCAL"
_ANY = "*"  # every named system but ICD-10
_ABSENT = "ABSENT"

# As FHIR's addresses, HL7's object identifiers, OMOP's vocabularies and people spell them.
_HL7 = r"(urn:oid:)?2\.16\.840\.1\.113883\."
_SYSTEMS = {
    name: re.compile(rf"(?i)(.*/)?({spellings})/?")
    for name, spellings in {
        ICD_10: rf"(icd|cim|cie)[-_ ]?10([-_ ]?[a-z]{{2,3}}(?<!pcs))?|icd/release/10(/\d+)?|kcd\d"
        rf"|{_HL7}6\.(3(\.\d+)?|90|94|135)",
        ICD_9: rf"icd[-_ ]?9([-_ ]?cm)?(/diagnosis)?|{_HL7}6\.(2|42|103)",
        SNOMED: rf"snomed([-_ ]?ct)?(_us)?|sct(/\d+.*)?|{_HL7}6\.96",
        "ICPC": rf"icpc([-_ ]?2e?)?|{_HL7}6\.139",
        READ: rf"read([-_ ]?v?2)?|{_HL7}(6\.29|2\.1\.6\.2)",
        _ABSENT: r"data-absent-reason|(v3-)?nullflavor",
    }.items()
}

# Other systems' names and addresses. That of one code, such as .../MONDO_0005044, is none.
_OTHER_SYSTEM = re.compile(
    r"(?i)(icd|icpc|opcs|dsm|ctv)[-_ ]?(\d\d?|iv|o)?([-_ ]?[a-z]+)?|omop|omim|orpha(net)?|mondo"
    r"|mesh|umls|meddra|loinc|local|urn:oid:[\d.]+|(https?://|urn:)\S+(?<!\d{4})"
)

_LONGEST = 64
_CATEGORY_LENGTH = 3
ICD_10_CATEGORY = r"(?:[A-Z]\d[0-9A-Z]|QA\d)"
_ICD_10 = re.compile(rf"{ICD_10_CATEGORY}\.?[0-9A-Z]{{0,4}}")
_ICD_9 = re.compile(r"(\d{3}|V\d\d|E\d{3})(\.?\d{1,2})?")
_SHAPES = {ICD_10: _ICD_10, ICD_9: _ICD_9}
_NUMBER = re.compile(r"[0-9][0-9.]*")
_SNOMED_CONCEPT = re.compile(
    r"[1-9][0-9]{2,14}[01]0[0-9]"
)  # an item, a partition and a check digit
_VERHOEFF_STEP = (1, 5, 7, 6, 2, 8, 3, 0, 9, 4)
_READ = re.compile(r"(?=.*\d)(\w\.{4}|\w{2}\.{3}|\w{3}\.{2}|\w{4}\.)(\d\d)?")
# It has no words to read, as I50.9 and OMIM:154700 have none, and COVID-19 has.
_WORDLESS = re.compile(r"(\S*:)?[A-Za-z]{0,2}\d[\w.]*|\S*\d{3}\S*")
# The dagger and asterisk of a pair of codes, and the signs for "any ending".
_SIGNS = re.compile(r"(?i)((?<=\d)|(?<=\d[a-z]))(\.[-x*]+|[-.])?[*+†!]*$")
_ICD = (
    rf"(?:(?:ICD[\w-]*[: ])?(?:{ICD_10_CATEGORY}"
    r"(?:\.?[0-9A-Z]{1,4}|\.-)?|E?\d{3}\.\d\d?))[*+†!]?"
)
_SPACE_AFTER_SYSTEM = re.compile(r"^(ICD-?(?:9|10)[\w-]*) (?=[A-Z]?\d)")
_CODE = rf"(?:{_ICD}|\d{{3,}})"
_SEVERAL = re.compile(rf"{_CODE}(?:(?:[ ,/]+|(?<=[+†])){_CODE})+")
# With no dash or colon, "B12 deficiency" and "T12 fracture" are names.
_WITH_NAME = (
    re.compile(rf"(?P<code>{_CODE})(?: +[-–—] +|: +|\t)(?P<name>.+)"),
    re.compile(rf"(?!B12 )(?P<code>{_ICD}) +(?P<name>[A-Z][a-z].+)"),
    re.compile(rf"(?=\w+\.)(?P<code>{_ICD})(?: +|-(?=[A-Z][a-z]))(?P<name>.+)"),
    re.compile(rf"(?P<name>.+) [(\[](?!B12.$)(?P<code>{_ICD})[)\]]"),
)
_PLACEHOLDER = re.compile(
    r"(?i)[\W0_]*|-1|unk(nown)?( \(.*)?|none|null|n/?a|other|unspecified|missing|pending|tbd"
    r"|un(coded|mapped|diagnosed)|no (matching concept|diagnosis|code)|not (coded|known|recorded)"
)
# The chapters for symptoms, external causes and reasons for a visit.
_NO_DISEASE = {ICD_10: re.compile("[RV-Z]"), ICD_9: re.compile("7[89]|[EV]")}


class Code(NamedTuple):
    """`system` is empty if nothing names it."""

    system: str
    value: str

    @property
    def likely_system(self) -> str:
        """The system that is named, or else the one that the code's shape shows, if any."""
        if self.system:
            return self.system
        if _ICD_10.fullmatch(self.value):
            return ICD_10
        return ICD_9 if "." in self.value and _ICD_9.fullmatch(self.value) else ""

    @property
    def length(self) -> int:
        """Its characters, but for dots."""
        return len(self.value.replace(".", ""))

    def filed_under(self) -> list[str]:
        """The keys of a recorded code, nearest first: those of I50.21, of I50.2 and of I50."""
        if self.system:
            return self._keys(self.system) + (self._keys(_ANY) if self.system != ICD_10 else [])
        icds = [name for name, shape in _SHAPES.items() if shape.fullmatch(self.value)]
        keys = [key for name in icds for key in Code(name, self.value)._keys(name)]
        if not _NUMBER.fullmatch(self.value):
            return keys or _lineage("", self.value)
        systems = [_ANY, *[LOCAL] * ("." not in self.value), *[SNOMED] * _is_snomeds(self.value)]
        return keys + [key for system in systems for key in self._keys(system)]

    def sought(self) -> list[str]:
        """The keys of the recorded codes that belong to this one of a catalogue."""
        system, bare = self.likely_system, _lineage("", self.value)[0]
        keys = [f"{system or _ANY}|{_lineage(system, self.value)[0]}"]
        # A bare E849 may be ICD-10's E84.9, and a bare ICD-9 code is filed under its system too.
        return keys if self.system == ICD_9 else [*keys, bare]

    def lineage(self) -> list["Code"]:
        """This code and then those that it belongs to, each spelled as in its key."""
        return [Code(self.system, value) for value in _lineage(self.system, self.value)]

    def _keys(self, system: str) -> list[str]:
        return [f"{system}|{value}" for value in _lineage(self.system, self.value)]


class Diagnosis(NamedTuple):
    """A recorded diagnosis: codes, words or both."""

    codes: tuple[Code, ...]
    words: str
    has_code: bool  # or else its one word may still be a catalogue's id
    certain: bool

    @property
    def names_a_disease(self) -> bool:
        """A placeholder such as "unknown" does not, and nor does a symptom's or a visit's code."""
        if self.words and _PLACEHOLDER.fullmatch(self.words):
            return False
        return any(map(_is_of_a_disease, self.codes)) if self.codes else bool(self.words)


def read_diagnosis(text: str) -> Diagnosis:
    """Reads `SYSTEM|code|display`, `SYSTEM|code`, or codes and names as people type them.

    One that begins with `?` is provisional.
    """
    text = text.strip()
    certain, text = not text.startswith("?"), text.lstrip("? ")
    system, bar, rest = text.partition("|")
    if bar:
        written, _, display = map(str.strip, rest.partition("|"))
    else:
        system, written, display = "", text, ""
    if _SEVERAL.fullmatch(written):
        each = re.findall(_CODE, written)
        codes = tuple(filter(None, (read_code(c, system) for c in each)))
        return Diagnosis(codes, display, True, certain)
    if named := next(filter(None, (form.fullmatch(written) for form in _WITH_NAME)), None):
        written, display = named["code"], display or named["name"]
    code = read_code(written, system)
    has_code = code is not None and bool(code.system or looks_like_code(written))
    words = display or ("" if looks_like_code(written) else written)
    return Diagnosis((code,) if code else (), words, has_code, certain)


def read_code(text: str, system: str = "") -> Code | None:
    """Any one word may be a code. It may name its system, as in `ICD10:I50` and `ICPC|K86`."""
    text = _SPACE_AFTER_SYSTEM.sub(r"\1:", text)
    for separator in "|:":
        prefix, found, rest = text.rpartition(separator)
        if found and (separator == "|" or system_named(prefix) in _SYSTEMS):
            system, text = prefix, rest
    system, value = system_named(system), text.strip()
    if len(value) > _LONGEST or len(value.split()) != 1:
        return None
    if system == READ or (not system and _READ.fullmatch(value)):
        return Code(READ, value[:5].rstrip("."))  # its letters' case matters
    return Code(system, _SIGNS.sub("", value).upper())


def looks_like_code(text: str) -> bool:
    """Whether it is a code and no name."""
    code = read_code(text)
    return code is not None and bool(code.system or _WORDLESS.fullmatch(code.value))


@lru_cache(maxsize=256)
def system_named(spelling: str) -> str:
    """The name that all the spellings of a system share."""
    spelling = spelling.strip()
    if "cms.gov" in spelling:  # its ICD10 and ICD9 are the codes of procedures
        return spelling.upper()
    known = (name for name, spellings in _SYSTEMS.items() if spellings.fullmatch(spelling))
    return next(known, spelling.upper())


def is_system(spelling: str) -> bool:
    """Whether it is a well-known system's name, or an address."""
    return system_named(spelling) in _SYSTEMS or ":" in spelling


def is_system_and_code(first: str, second: str) -> bool:
    """Whether `first|second` is one code, and not a list of two."""
    return names_a_system(first) and read_diagnosis(second).has_code


def names_a_system(text: str) -> bool:
    """Whether it is the name or the address of a system, and not of a code or a condition."""
    return system_named(text) in _SYSTEMS or bool(_OTHER_SYSTEM.fullmatch(text.strip()))


def kind_of(key: str) -> str:
    """What a key shares with the others that could have matched in its place."""
    system, bar, _ = key.rpartition("|")
    return system if bar else "bare ICD-10" if _ICD_10.fullmatch(key) else "bare"


def _is_of_a_disease(code: Code) -> bool:
    chapters = _NO_DISEASE.get(code.likely_system)
    if code.system == _ABSENT or (chapters and chapters.match(code.value)):
        return False
    return not _PLACEHOLDER.fullmatch(code.value)


def _is_snomeds(value: str) -> bool:
    """Whether it is a concept's id, whose last digit is Verhoeff's check of the others."""
    if not _SNOMED_CONCEPT.fullmatch(value):
        return False
    check = 0
    for place, digit in enumerate(map(int, reversed(value))):
        for _ in range(place % 8):
            digit = _VERHOEFF_STEP[digit]
        turn = (
            check + digit if check < 5 else check - digit
        ) % 5  # in the symmetries of a pentagon
        check = turn + 5 * ((check < 5) != (digit < 5))
    return check == 0


def _lineage(system: str, value: str) -> list[str]:
    """A value and its ancestors. Elsewhere than in ICD and Read, only a dot shows a hierarchy."""
    if system in (ICD_10, ICD_9) or (not system and _ICD_10.fullmatch(value)):
        value = value.replace(".", "")
        is_external_cause = system == ICD_9 and value.startswith("E")
        lengths = list(range(_CATEGORY_LENGTH + is_external_cause, len(value)))
    elif system == READ:
        lengths = list(range(1, len(value)))
    else:
        lengths = [at for at, character in enumerate(value) if character == "."]
        if lengths and lengths[-1] >= _CATEGORY_LENGTH:
            lengths += range(lengths[-1] + 2, len(value))
    return [value[:length] for length in [len(value), *reversed(lengths)]]
