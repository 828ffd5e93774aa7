"""The codes that a terminal's text has for colours, titles and links, as ECMA-48 gives them."""

import re

_CODE = re.compile(r"\x1b(?:\[[0-?]*+[ -/]*+[@-~]|\][^\x07\x1b\n]*+(?:\x07|\x1b\\)|[()]B)")


def without_terminal_codes(text: str) -> str:
    """As a terminal shows it. A code ends in a letter, which would join the next word."""
    return _CODE.sub("", text) if "\x1b" in text else text
