"""A reference document's title, and its text with each heading on a line that starts with `#`.

It may be a page of HTML, or else is taken for Markdown, of which plain text is a kind.
"""

import re
from html import unescape

from markdown_it import MarkdownIt

from concordance.files.markup import without_tags

_FRONT_MATTER = re.compile(
    r"(?s)\A\s*(---|\+\+\+)[ \t]*\n(\w[\w -]*[:=].*?)\n(?:\1|\.\.\.)[ \t]*\n"
)
_TITLE_FIELD = re.compile(r"""(?mi)^title *[:=] *(["']?)([^>|\s].*?)\1 *$""")
_PAGE = re.compile(r"(?i)\A\s*<(?:!doctype|\?xml|html|head|body)\b")
_TITLE_TAG = re.compile(r"(?i)<title\b[^<>]*>([^<>]*)</title>")
_BREAK = re.compile(r"(?i)<br ?/?>")
_NO_TAG = re.compile(r"""<(?!/?[a-zA-Z]\w*(?: +[\w-]+=(?:"[^"]*"|'[^']*'|[^\s>]+))* */?>)""")
_MAY_HAVE_STRUCTURE = re.compile(r"(?m)<|^ {0,3}(?:[#>]|[=-]+[ \t]*$)")
_LONGEST_UNDERLINED = 24  # words. Under a longer text, the line is a rule.
_BLOCKS = MarkdownIt("commonmark").disable("inline")


def title_in(written: str) -> str:
    """That of its front matter or its page, if any."""
    written = written.replace("\r\n", "\n")
    if (front := _FRONT_MATTER.match(written)) and (field := _TITLE_FIELD.search(front[2])):
        return field[2]
    tag = _TITLE_TAG.search(written) if _PAGE.match(written) else None
    return " ".join(unescape(tag[1]).split()) if tag else ""


def outlined(written: str) -> str:
    """Without front matter or tags. All other lines stay as they are."""
    if _PAGE.match(written):
        return without_tags(written, marks_headings=True)
    if not _MAY_HAVE_STRUCTURE.search(written.replace("\r", "")):
        return written
    text = _FRONT_MATTER.sub("", re.sub(r"\r\n?", "\n", written))
    lines: list[str | None] = [*text.split("\n")]
    for token in (tokens := iter(_BLOCKS.parse(text))):
        start, end = token.map or (0, 0)
        own = "\n".join(filter(None, lines[start:end])) if token.nesting == 0 else ""
        if token.type == "heading_open":
            words = _without_inline_tags(next(tokens).content).split()
            if token.markup[0] != "#" and (end - start > 2 or len(words) > _LONGEST_UNDERLINED):
                continue
            new = f"{'#' * int(token.tag[1])} {' '.join(words)}"
        elif token.type == "html_block":
            new = without_tags(own, marks_headings=True)
        elif token.type == "fence":
            new = re.sub(r"(?m)^#", " #", own)  # a comment there is no heading
        elif token.type == "inline" and "<" in own:
            new = _without_inline_tags(own)
        else:
            continue
        lines[start:end] = [new, *[None] * (end - start - 1)]
    return "\n".join(each for each in lines if each is not None)


def _without_inline_tags(block: str) -> str:
    """A `<` that opens no tag stays, as in "urate <upper limit"."""
    block = _BREAK.sub("; ", block)
    escaped = _NO_TAG.sub("&lt;", block)
    return block if (text := without_tags(escaped)) == escaped else text
