"""Reads a vocabulary of findings from OBO, from a FHIR CodeSystem or ValueSet, or from a table."""

import io
import re
import tomllib
from collections import defaultdict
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
    try:
        frames = fastobo.loads(f"{text}\n", threads=1)  # its last line must end too
    except SyntaxError as error:
        raise error_at(path, error.lineno or 1, f"this is not OBO: {error.msg}") from None
    terms, former = [], defaultdict[str, list[str]](list)
    for frame in (each for each in frames if isinstance(each, obo.TermFrame)):
        term, successors, is_obsolete = Term("", [str(frame.id)]), [], False
        for clause in frame:
            match clause:
                case obo.NameClause():
                    term.name = clause.name
                case obo.AltIdClause():
                    term.codes.append(str(clause.alt_id))
                case obo.SynonymClause(synonym=synonym) if synonym.scope == "BROAD":
                    term.broader.append(synonym.desc)
                case obo.SynonymClause(synonym=synonym):
                    is_sure = synonym.scope == "EXACT" and not is_short_form(synonym.desc)
                    (term.synonyms if is_sure else term.related).append(synonym.desc)
                case obo.IsObsoleteClause():
                    is_obsolete = clause.obsolete
                case obo.ReplacedByClause():
                    successors.append(str(clause.term))
        if not is_obsolete and term.name:
            terms.append(term)
        elif len(successors) == 1:
            former[successors[0]] += term.codes
    taken = {code for each in terms for code in each.codes}
    for each in terms:
        each.codes += [code for code in former[each.codes[0]] if code not in taken]
        yield each


def _from_fhir(path: Path, text: str) -> Iterator[Term]:
    """A code is known alone, after its system's address and a bar, and as in `LOINC:2823-3`."""
    for each in fhir_entries(path, text, Omissions()):
        code, system = str(each.id), each.system or ""
        spellings = [f"{system}|{code}", f"{system_named(system)}:{code}"] if system else []
        yield Term(each.text, [code, *spellings], each.synonyms)


def _from_table(path: Path, text: str) -> Iterator[Term]:
    table = CsvRows(path, io.StringIO(text), [(each,) for each in _NAMES])
    named = table.names.index(table.layout[0])
    coded = [at for at, name in enumerate(table.names) if name in _CODES]
    worded = [at for at, name in enumerate(table.names) if _WORDINGS.fullmatch(name)]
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
