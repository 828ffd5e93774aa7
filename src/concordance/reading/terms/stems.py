"""Makes one term of a word's forms and spellings."""

import re
import threading
import zlib

import Stemmer  # type: ignore[import-not-found]

VERSION = f"snowball-{Stemmer.version()}"

_SNOWBALL = Stemmer.Stemmer("english", 0)
_STEMMING = threading.Lock()  # a stemmer keeps its word in a buffer of its own
_BRITISH = re.compile(r"[ao](?=e[a-z]{2})|(?<=[a-z]{3}o)u(?=rs?$)")  # anaemia, oedema, tumour
_IRREGULAR = {
    "diverticula": "diverticulum",
    "feet": "foot",
    "ganglia": "ganglion",
    "teeth": "tooth",
    "varices": "varix",
}
# Snowball would make "hepatitis" of "hepatic", and "alcoholism" of "alcohol".
_DISEASE_ENDINGS = ("itis", "ism", "isms")


def stem(word: str) -> str:
    """The term for a word in small letters. Short words are mostly acronyms, and stay whole."""
    if len(word) <= 3 or not word.isalpha():
        return word
    word = _BRITISH.sub("", word)
    if word.endswith(_DISEASE_ENDINGS):
        return word.removesuffix("s")
    word = _IRREGULAR.get(word, word)
    if word.endswith("i"):
        word = word.removesuffix("i") + "us"  # emboli and embolus
    elif word.endswith("sis"):
        word = word.removesuffix("is") + "es"  # stenosis and stenoses
    with _STEMMING:
        term: str = _SNOWBALL.stemWord(word)
    return term


def term_of(stem: str) -> int:
    """Its number in every index. Two stems in 4 billion pairs share one, and read as one word."""
    return zlib.crc32(stem.encode(errors="surrogatepass")) or 1
