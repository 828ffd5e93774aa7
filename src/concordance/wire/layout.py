"""Takes the layout out of pasted text, so that a label and its value stand side by side."""

import re

_PLAIN = str.maketrans(
    {
        **{chr(code): chr(code - 0xFEE0) for code in range(0xFF01, 0xFF5F)},  # full-width forms
        **dict.fromkeys("\u2010\u2011\u2012\u2013\u2014\u2015\u2212", "-"),
        **dict.fromkeys("\u00a0\u2002\u2003\u2007\u2009\u202f\u3000", " "),
        **dict.fromkeys("\u00ad\u200b\u200c\u200d\u200e\u200f\u2060\ufeff", ""),
        **dict.fromkeys("•·▪◦‣│┃║\u2028\u2029", "\n"),
    }
)
_HAS_LAYOUT = re.compile(r"[^ -~\0\n]|(?<!\0)\n|[*`<>|(\[&#_]|  |\.\.|--|^[ -]")
# De-identifying tools leave tags such as "**NAME[AAA]", which must not come to look like a name.
_EMPHASIS = re.compile(r"(?<![*`])[*`]++(?![A-Z]{1,12}\[)|\b_+|(?<!_)_++\b|</?(?:b|i|u|em|strong)>")
# As in "DOB (dd/mm/yyyy):" and "Tel (home) 020".
_QUALIFIER = re.compile(r"[(\[][A-Za-z /.,-]{1,24}[)\]](?=\s{0,3}[:|\d+])")
_FILLER = re.compile(
    r"</?[A-Za-z][^<>\0]{0,80}>|&nbsp;|[.-]{3,}|[\[\]]|(?m:^) *+(?:[-#>]++ |\d\d?\) )"
)
_BREAK = re.compile(r"[\s|]{2,}|[^\S ]|\|")


def layouts(text: str) -> set[str]:
    """The text as it is, and without markup: with each column on a line, and all on one line."""
    if not _HAS_LAYOUT.search(text):
        return {text}
    bare = _EMPHASIS.sub("", text if text.isascii() else text.translate(_PLAIN))
    lines = _BREAK.sub("\n", _FILLER.sub("\n", _QUALIFIER.sub("", bare))).strip()
    return {text, lines, lines.replace("\n", " ")}
