"""Reads a vocabulary of findings from OBO, from a FHIR CodeSystem or ValueSet, or from a table."""

import io
import re
import tomllib
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from importlib.resources import files
from pathlib import Path

import fastobo
import msgspec
from fastobo import term as obo

from concordance.files.code_lists import fhir_entries, is_fhir
from concordance.files.omissions import Omissions
from concordance.files.rows import NULLS, CsvRows, split_cell
from concordance.files.streams import UnreadableFile, error_at, format_suffix, read_text
from concordance.reading.vocabulary import is_short_form
from concordance.reading.vocabulary_terms import LONGEST_WORDING, MOST_TERMS, Term
from concordance.wire.codes import system_named

_NAMES = "name", "text", "label", "display"
_CODES = "code", "codes", "id"
_WORDINGS = re.compile(r"(synonym|short.?form|abbreviation|translation)s?([\W_].*|\d+)?")
_ABOUT_WORDINGS = re.compile(  # as in "synonym type"
    r"(?:.*[\W_])?(?:type|kind|scope|lang|language|locale|source|status|id|code|date|author|count"
    r"|comment|note|confidence|precision|provider|category|xref)s?"
)
# OBO 1.2 allows these, and the parser does not: comments, no scope, and modifiers with no quotes.
_QUOTED = r'"(?:[^"\\\n]|\\.)*+"'
_STRICTER = [
    (re.compile(r"(?m)^[ \t]*!.*"), ""),
    (re.compile(rf"(?m)^(synonym: *{_QUOTED}) *(?=\[|\r?$)"), r"\1 RELATED "),
    (re.compile(r'(?m)^(synonym: .*" RELATED )(?=\r?$)'), r"\1[]"),
    (re.compile(r'(?m) \{[^{}"\n]*=[^{}"\n]*\}(?= *(?:!.*)?\r?$)'), ""),
]
_WITHDRAWN = re.compile("(?i)obsolete|discard|deprecated")  # in a synonym's type
_PREFIXES = {"http://loinc.org": "LOINC"}


def read_vocabulary(paths: Sequence[Path]) -> list[Term]:
    """All these files' terms, and usual short forms. The first that has a code gives its name."""
    terms = []
    for path in paths:
        text = read_text(path)
        is_obo = format_suffix(path) == ".obo" or text.startswith("format-version:")
        read = _from_obo if is_obo else _from_table
        own = list((_from_fhir if is_fhir(text) else read)(path, text))
        if not own:
            raise UnreadableFile(f"{path}: the file holds no findings")
        terms += [_checked(path, each) for each in own]
    terms += _usual_short_forms(terms)
    if len(terms) > MOST_TERMS:
        raise UnreadableFile(f"{len(terms):,} terms; a vocabulary holds at most {MOST_TERMS:,}")
    return terms


def _usual_short_forms(terms: Sequence[Term]) -> list[Term]:
    """They rank with an ontology's own, so a table settles one by giving it as a synonym."""
    usual = tomllib.loads(files(__package__).joinpath("short_forms.toml").read_text("utf-8"))
    known = {text.casefold(): each for each in terms for text in (*each.related, *each.synonyms)}
    known |= {each.name.casefold(): each for each in terms}
    return [
        Term(term.name, term.codes[:1], related=[form])
        for form, meanings in usual.items()
        if any(each.casefold() in known for each in (form, *meanings))
        for term in (known.get(each.casefold()) or Term(each) for each in meanings)
    ]


def _checked(path: Path, term: Term) -> Term:
    try:
        return msgspec.convert(msgspec.to_builtins(term), Term)
    except msgspec.ValidationError:
        limit = f"needs a letter or a digit, and at most {LONGEST_WORDING} characters"
        raise UnreadableFile(f"{path}: each name or code of {term.name[:80]!r} {limit}") from None


def _from_obo(path: Path, text: str) -> Iterator[Term]:
    """An obsolete term's code leads to the term that replaces it, if there is just one."""
    for loose, strict in _STRICTER:
        text = loose.sub(strict, text)
    try:
        frames = fastobo.loads(f"{text}\n", threads=1)  # its last line must end too
    except SyntaxError as error:
        raise error_at(path, error.lineno or 1, f"this is not OBO: {error.msg}") from None
    terms, obsolete, successors = dict[str, Term](), set[str](), defaultdict[str, list[str]](list)
    for frame in (each for each in frames if isinstance(each, obo.TermFrame)):
        term = terms.setdefault(id := str(frame.id), Term("", [id]))  # it may have several stanzas
        for clause in frame:
            match clause:
                case obo.NameClause():
                    term.name = clause.name
                case obo.AltIdClause():
                    term.codes.append(str(clause.alt_id))
                case obo.SynonymClause(synonym=synonym) if _WITHDRAWN.search(str(synonym.type)):
                    pass
                case obo.SynonymClause(synonym=synonym) if synonym.scope in ("BROAD", "NARROW"):
                    term.broader.append(synonym.desc)
                case obo.SynonymClause(synonym=synonym):
                    is_sure = synonym.scope == "EXACT" and not is_short_form(synonym.desc)
                    (term.synonyms if is_sure else term.related).append(synonym.desc)
                case obo.IsObsoleteClause() if clause.obsolete:
                    obsolete.add(id)
                case obo.ReplacedByClause():
                    successors[id].append(str(clause.term))
    current = {id: each for id, each in terms.items() if each.name and id not in obsolete}
    taken = {code for each in current.values() for code in each.codes}
    for id, each in terms.items():
        passed = set[str]()
        while id not in current and id not in passed and len(successors[id]) == 1:
            passed.add(id)
            [id] = successors[id]
        if passed and id in current:
            current[id].codes += [code for code in each.codes if code not in taken]
    yield from current.values()


def _from_fhir(path: Path, text: str) -> Iterator[Term]:
    """A code is known alone, after its system's address and a bar, and as in `LOINC:2823-3`."""
    entries = [*fhir_entries(path, text, Omissions())]
    cases = Counter((system, id.upper()) for system, id in {(e.system, str(e.id)) for e in entries})
    for each in entries:
        code, system = str(each.id), each.system or ""
        prefix = _PREFIXES.get(system.rstrip("/")) or system_named(system)
        codes = [code, f"{system}|{code}", f"{prefix}:{code}"] if system else [code]
        # Codes are matched whatever their case, so two that differ only in that can't be.
        yield Term(each.text, codes if cases[each.system, code.upper()] == 1 else [], each.synonyms)


def _from_table(path: Path, text: str) -> Iterator[Term]:
    table = CsvRows(path, io.StringIO(text), [(each,) for each in _NAMES])
    named = table.names.index(table.layout[0])
    coded = [at for at, name in enumerate(table.names) if name in _CODES]
    worded = [
        at
        for at, name in enumerate(table.names)
        if _WORDINGS.fullmatch(name) and not _ABOUT_WORDINGS.fullmatch(name)
    ]
    if not (coded or worded):
        cause = "it needs a column `code`, `synonyms`, `short forms` or `translations` too"
        raise error_at(path, table.header_line, cause)
    for line, cells in table:
        try:
            codes, synonyms = (
                [
                    e
                    for at in places
                    for e in map(str.strip, split_cell(cells[at]))
                    if e not in NULLS
                ]
                for places in (coded, worded)
            )
        except ValueError as error:
            raise error_at(path, line, error) from None
        if not (name := cells[named].strip()):
            raise error_at(path, line, "the row has no name")
        yield Term(name, codes, synonyms)
