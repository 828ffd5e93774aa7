def cut(terms: bytes, marks: bytes, ends: bytes, lexicon: bytes, /) -> tuple[bytes, bytes]:
    """The texts' phrases, each a `Phrase` of phrases.h, and their uint32 words end to end."""

def keys_of(words: bytes, /) -> bytes:
    """The uint64 key of each uint32 word."""

def log_chances(model: tuple[bytes, ...], findings: bytes, /) -> bytes:
    """An int32 for each condition. The model's parts must have been checked."""
