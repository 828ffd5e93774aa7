"""Finds negations in languages other than English, which the reader would take for findings.

A question that has one is refused. A note loses the words that it may deny. Only words that English
notes don't use count, so a short one must not be all capitals: SEM is a murmur.
"""

import re
from itertools import chain

import re2

# These deny what follows them: "migraña sin aura" is still a migraine.
_BEFORE = """
    kein keine keinen keinem keiner keinerlei ohne weder geen zonder sans aucun aucune senza nessun
    nessuna ningún ningun ninguna tampoco nenhum nenhuma fără ingen inget utan uden uten ilman
    bez brak žádné tanpa tiada walang hakuna без χωρίς بدون ללא
"""
# These may deny either way.
_ANYWHERE = """
    nicht nein verneint ausgeschlossen negativ niet ontkent uitgesloten negatief jamais négatif
    négative niega nunca nega negativo negativa ausente ausentes ausencia ausência assente assenti
    assenza descartado descartada escluso esclusa não nao neagă ikke inte nej nie není neguje nema
    nincs nélkül yok yoktur değil tidak không
    нет не ні немає няма отрицает заперечує отсутствует отсутствуют δεν όχι
    لا ولا ليس ينفي ندارد نیست نہیں אין לא नहीं নেই இல்லை
"""
# Scripts with no spaces, or whose negations take endings.
_WITHIN = "无 無 没有 沒有 否认 否認 不伴 未见 未見 阴性 陰性 なし ない ません 認めず 없 않 음성 ไม่"
_ENGLISH = r"(?:at|of|on|in|and|or|is|was|to|with|over|heard|noted|grade|radiat\w+|[lr][ul]sb)\b"
_LETTER = r"[^\W\d_]"
# These are negations only before certain words.
_PHRASES = {
    "pas": r"d(?:e |['’])",
    "absence": r"d(?:e |['’])",
    "sin": rf"(?!{_ENGLISH}){_LETTER}{{3}}",
    "sem": rf"(?!{_ENGLISH}){_LETTER}{{3}}",
    "ei": rf"(?!{_ENGLISH}){_LETTER}{{3}}",
    "ni": rf"(?!{_ENGLISH}|number|allerg){_LETTER}{{3}}",
    "nu": "(?:are|prezint)",
}


def _either(words: str) -> str:
    forms = (
        [e, e.capitalize(), *[e.upper()] * (len(e) > 3 or not e.isascii())] for e in words.split()
    )
    return f"(?:{'|'.join(dict.fromkeys(chain(*forms)))})"


_START, _END = r"(?<![\w-])", r"(?![\w-])"
_DENIES_ALL = re.compile(rf"{_START}{_either(_ANYWHERE)}{_END}|{_either(_WITHIN)}")
_DENIES_REST = re.compile(
    rf"{_START}(?:{_either(_BEFORE)}{_END}|"
    + "|".join(f"{_either(word)}(?= {after})" for word, after in _PHRASES.items())
    + ")"
)
_SENTENCE_END = re.compile(r"([.!;\n。！；])")
_HINT = re2.Set.SearchSet()  # one quick pass, which nearly every text fails
_HINT.Add(
    rf"(?:^|\W){_either(f'{_BEFORE} {_ANYWHERE} ' + ' '.join(_PHRASES))}(?:\W|$)"
    f"|{_either(_WITHIN)}".encode()
)
_HINT.Compile()


def foreign_negation_in(text: str) -> str | None:
    """One such word, if the text has any."""
    found = _has_hint(text) and (_DENIES_REST.search(text) or _DENIES_ALL.search(text))
    return found[0] if found else None


def without_foreign_denials(note: str) -> str:
    """The note, less whatever such a word may deny within its sentence."""
    if not _has_hint(note):
        return note
    return "".join(
        "" if _DENIES_ALL.search(each) else _DENIES_REST.split(each, maxsplit=1)[0]
        for each in _SENTENCE_END.split(note)
    )


def _has_hint(text: str) -> bool:
    return bool(_HINT.Match(text.encode(errors="replace")))
