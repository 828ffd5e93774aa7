"""Finds negations in languages other than English, which the reader would take for findings.

A note loses the whole sentence, and a question shows it as unread. Only words that English
notes don't use count, so a short one must not be all capitals: SEM is a murmur.
"""

import re
from itertools import chain

import re2

_WORDS = """
    kein keine keinen keinem keiner keinerlei ohne weder geen zonder sans aucun aucune senza nessun
    nessuna ningún ningun ninguna tampoco nenhum nenhuma fără ingen inget utan uden uten ilman
    bez brak žádné tanpa tiada walang hakuna без χωρίς بدون ללא
    nicht nein verneint ausgeschlossen negativ niet ontkent uitgesloten negatief jamais négatif
    négative niega nunca nega negativo negativa ausente ausentes ausencia ausência assente assenti
    assenza descartado descartada escluso esclusa não nao neagă ikke inte nej nie není neguje nema
    nincs nélkül yok yoktur değil tidak không
    нет не ні немає няма отрицает заперечує отсутствует отсутствуют δεν όχι
    لا ولا ليس ينفي ندارد نیست نہیں אין לא नहीं নেই இல்லை
"""
# Scripts with no spaces, or whose negations take endings.
_WITHIN = "无 無 没有 沒有 否认 否認 不伴 未见 未見 阴性 陰性 なし ない ません 認めず 없 않 음성 ไม่"
_ENGLISH = r"(?:at|of|on|in|and|or|is|was|to|with|over|heard|noted|grade"
_ENGLISH += r"|best|loudest|radiat\w+|[lr][ul]sb)\b"
_LETTER = r"[^\W\d_]"
# These are negations only before certain words.
_PHRASES = {
    "pas": r"(?i:d(?:e |['’]))",
    "absence": r"d(?:e |['’])",
    "sin": rf"(?i:(?!{_ENGLISH}|nombre|number)){_LETTER}{{3}}",
    "sem": rf"(?!{_ENGLISH}){_LETTER}{{3}}",
    "ei": rf"(?!{_ENGLISH}){_LETTER}{{3}}",
    "ni": rf"(?!{_ENGLISH}|number|allerg){_LETTER}{{3}}",
    "nu": "(?:are|prezint)",
}


_IN_CAPITALS = {"sin": True, "pas": True, "sans": False}  # whatever their length. SANS is a scale.


def _forms(word: str) -> list[str]:
    in_capitals = _IN_CAPITALS.get(word, len(word) > 3 or not word.isascii())
    return [word, word.capitalize(), *[word.upper()] * in_capitals]


def _either(words: str) -> str:
    return f"(?:{'|'.join(dict.fromkeys(chain(*map(_forms, words.split()))))})"


_NEGATION = re.compile(
    rf"{_either(_WITHIN)}|(?<![\w-])(?:{_either(_WORDS)}(?![\w-])|"
    + "|".join(rf"{_either(word)}(?=\s{after})" for word, after in _PHRASES.items())
    + ")"
)
_SENTENCE_END = re.compile(r"(\.(?!\d)|[!;\n。！；])")
_LAST_WORD = re.compile(r"\b[A-Za-z]+$")
_WRAPPED_FROM = 60  # characters in a line
_HINT = re2.Set.SearchSet()  # one quick pass, which nearly every text fails
_HINT.Add(
    rf"(?:^|\W){_either(_WORDS + ' '.join(_PHRASES))}(?:\W|$)"
    f"|{_either(_WITHIN)}".encode()
)
_HINT.Compile()


def foreign_negation_in(text: str) -> str | None:
    """One such word, if the text has any."""
    found = _has_hint(text) and _NEGATION.search(text)
    return found[0] if found else None


def without_foreign_denials(note: str) -> str:
    """The note, less each sentence that has such a word, and any that may be its rest."""
    return split_foreign_denials(note, shortened=4)[0]


def split_foreign_denials(note: str, shortened: int) -> tuple[str, list[str]]:
    """That, and what it leaves out. A dot after at most so many letters may end no sentence."""
    if not _has_hint(note):
        return note, []
    parts, kept, left_out = [*_SENTENCE_END.split(note), ""], [], []
    goes_on, column = False, 0
    for words, end in zip(parts[::2], parts[1::2], strict=True):
        found, column = _NEGATION.search(words), column + len(words) + 1
        is_denied = bool(words.strip() and (goes_on or found))
        kept += [end] if is_denied else [words, end]
        left_out += [words.strip()] * is_denied
        rest = words[found.end() if found else 0 :].rstrip()
        if end == "\n":
            goes_on, column = is_denied and (column > _WRAPPED_FROM or rest.endswith(",")), 0
        else:
            last = _LAST_WORD.search(rest[-6:])
            goes_on = is_denied and end == "." and bool(last and len(last[0]) <= shortened)
    return "".join(kept), left_out


def _has_hint(text: str) -> bool:
    return bool(_HINT.Match(text.encode(errors="replace")))
