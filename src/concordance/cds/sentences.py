"""Turns a chart's finding into one with a mark, unless its name has a sense of its own.

The mark outranks the words, so "pain free" or "family history of gout" can't be marked present.
The rules for notes judge that, once the punctuation is out.
"""

import re
import unicodedata
from functools import cache

from concordance.files.giveaways import words_of
from concordance.node.search.layout import term_of
from concordance.reading.findings import Finding
from concordance.reading.rules import Context, Reader, contexts
from concordance.reading.worded_results import NEGATIVE, POSITIVE, WORDS, Result

# Marks stay only inside a word, or as its sign: "O/E", "2.5", "HER2+".
_WORD = re.compile(r"[^\W_](?:[^\W_]|['’/-](?=[^\W_])|(?<=\d)\.(?=\d))*(?:[+-](?!\w))?")
# The reader takes the words after these for present. In a name, they are a result.
_RESULT_IN_NAME = re.compile(
    r"(?i)\b(?:(?<!gram[ -])neg(?:ative)?|absent|normal|unremarkable|pending|unknown)\b|-ve\b"
)
# Any mark but plain punctuation may carry the sense, as in "↓ glucose", and a dash may be a minus.
_SIGN = re.compile(r"""[^\w\s.,:;/()\[\]'’"%&#°^+–—-]|^\W*[–—-]|[–—-]\W*$|/-|(?<![\w-])[–—-]\w""")
_DENYING = re.compile(
    r"(?i)(?:patient |pt )?(?:ha[sd] )?(?:no|denie[sd]|negative|absence|without)\b"
)
_ROUTINE = re.compile(r"(?i)\b(?:screen(?:ing)?|pre)\b")  # such a test has a result all the same
_NON = re.compile(r"(?i)\bnon[ -]?(?=[a-z]{3})")


def marked(name: str, result: Result) -> Finding | None:
    """None unless the result is clear, and the name says no more than what was looked at."""
    plain = in_plain_words(name)
    has_sign = _SIGN.search(unicodedata.normalize("NFKC", name))
    if not plain or has_sign or plain.lower() in WORDS or _RESULT_IN_NAME.search(name):
        return None
    if result in POSITIVE:
        # A "non-blanching rash" rightly denies one of its own words.
        rest = _NON.sub("", name)
        is_plain = _affirms(rest) and _affirms(result.value.format(in_plain_words(rest)))
    else:
        is_plain = result in NEGATIVE and _affirms(name) and _affirms(plain)
    words = result.value.format(plain)
    if not is_plain:
        return None
    return Finding(words) if result in POSITIVE else Finding(words.removeprefix("No "), "absent")


def is_of_another_state(label: str, name: str) -> bool:
    """Whether it opens with a denial, denies the name, or speaks of the past or a relative."""
    found = _contexts(f"{_NON.sub('', label)}.")
    denied = words_of(_reader().split_denied(_NON.sub("", label))[1])
    is_denied = Context.NEGATED in (found if _DENYING.match(label) else found[:2])
    is_denied |= not denied.isdisjoint(words_of(name))
    return is_denied or not {Context.HISTORY, Context.FAMILY}.isdisjoint(found)


def is_not_had(label: str, name: str, *, is_test: bool) -> bool:
    """Whether a finding's own label only looks for it, or ends by saying whose it was, or when.

    A test has its result whatever it looked for.
    """
    label = _ROUTINE.sub(" ", label)
    reading, named = _reader().read([f"{label}."]), set(_reader().read([name]).terms.tolist())
    words = list(zip(reading.terms.tolist(), contexts(reading.marks).tolist(), strict=True))
    own = [each for each in words if each[0] in named] or words
    is_sought = any(context == Context.HYPOTHETICAL for _, context in own)
    if is_sought and is_test:  # the reader marks "in mother" as it does "rule out"
        is_sought = any(Context.FAMILY in _contexts(f"{e} rash.") for e in _WORD.findall(label))
    return is_sought or _contexts(f"{label} rash.")[-1] in (Context.HISTORY, Context.FAMILY)


def in_plain_words(name: str) -> str:
    """Without the punctuation at which a denial would end."""
    return " ".join(_WORD.findall(unicodedata.normalize("NFKC", name)))


def _affirms(words: str) -> bool:
    """Whether they are all present, and leave their neighbours so. "Type A." ends no sentence."""
    return {*_contexts(f"{words}."), *_contexts(f"rash {words} rash.")} == {Context.PRESENT}


def _contexts(text: str) -> list[Context]:
    return list(map(Context, contexts(_reader().read([text]).marks).tolist()))


@cache
def _reader() -> Reader:
    return Reader(term_of)
