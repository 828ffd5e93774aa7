"""How long a text is."""

import re

# Scripts in which two characters are about a word.
_UNSPACED = re.compile("[\u0e00-\u0eff\u3040-\u9fff]")


def word_count(text: str) -> int:
    """Also in scripts that have no spaces."""
    return len(text.split()) + (0 if text.isascii() else len(_UNSPACED.findall(text)) // 2)
