"""A note as its writer saw it, without HTML's tags, RTF's controls or a database's escapes."""

import re
from collections import Counter
from collections.abc import Callable
from html import unescape
from html.parser import HTMLParser
from typing import NamedTuple

from striprtf.striprtf import rtf_to_text

from concordance.files.label_cells import LabelCells
from concordance.files.style_sheets import Names, StyleSheets, names_of
from concordance.reading.answer_columns import ANSWER
from concordance.reading.conventions import UNSETTLED, Conventions
from concordance.reading.forms import ESCAPED_NEWLINE, with_plain_answers
from concordance.reading.terminal_codes import without_terminal_codes

_HEADINGS = {"h1", "h2", "h3", "h4", "h5", "h6", "dt", "hr"}
_LISTS = {"ul", "ol", "dl", "table"}
_ITEMS = {"li", "dd", "tr"}
_PARAGRAPHS = {"p", "div", "pre", "blockquote", "legend", "caption"}
_PARAGRAPHS |= {"section", "article", "header", "footer", "fieldset"}
_BLOCKS = _HEADINGS | _LISTS | _ITEMS | _PARAGRAPHS
_CELLS = {"td", "th"}
_UNSEEN = {"script", "style", "title", "template", "del", "s", "strike"}
_EMPTY = {"br", "hr", "input", "img", "meta", "link", "col", "wbr"}
_UNSEEN_STYLE = re.compile(r"(?i)(?<!-)line-through|display: *none|visibility: *hidden")
_DENIAL = re.compile(r"(?i)\s*(denies|denied|negative|absent|ruled out|excluded)")
_SURE_HEADING = re.compile(r"(?i)\s*(denies|ruled out|excluded)")  # unlike a test's "Negative"
_NAMES_ONLY = re.compile(
    r"(?is)(?!.*\b(no|none|nil|but|so|has|had|is|was|treated|likely|confirmed|with|known|now"
    r"|reports?|admits|endorses|complains|diagnosed|probabl[ey]|possibl[ey]|suspected)\b)[^.:;]*\.?"
)
# Any other heading, such as "Maternal" or "Cardiac", may be part of a family history.
_OWN_HEADING = re.compile(
    r"(?i)\s*(?:(?:own|personal|past|medical|current|active|final|discharge|history|diagnos[ie]s"
    r"|assessment|impression|problems?|list|conditions?|and|plan)\b ?)+"
)
_NEW_SUBJECT = re.compile(r"(?i)\n.*\b(?:patient|pt|presents)\b|\n\W*has\b")
_BOX = re.compile(r"[\s-]*(?:[☐□☑☒✓✔]|\[[ xX]?\])")
_TYPED_INPUTS = {"text", "number", "date"}
_KEPT_LINES_STYLE = re.compile(r"(?i)white-space: *pre")
_DEEPEST_UNCLOSED = 12  # how far in a table's row is looked for
_GAPS = _NOTHING, _SPACE, _CELL, _LINE, _BLANK_LINE = "", " ", " - ", "\n", "\n\n"

_INLINE = {"a", "b", "i", "u", "em", "strong", "span", "font", "label"}
_TAGS = "|".join(sorted({"html", "body", *_BLOCKS, *_CELLS, *_UNSEEN, *_INLINE}))
_HTML = re.compile(rf"(?i)<(/({_TAGS})|br ?/?|p|li)>")
_LAID_OUT = re.compile(rf"(?i)\A\s*<([!?]|(html|head|body|{'|'.join(sorted(_BLOCKS))})\b)|<br\b")
_ESCAPES = dict(zip("nrtfvb\\\"'", "\n\r\t\f\v\b\\\"'", strict=True))
_MOST_DUMPS = 3  # through which a note has passed, each escaping the last one's escapes
_ESCAPE = re.compile(r"(?s)\\(.)")
# Not "fever\rash" or "C:\notes".
_SURE_ESCAPE = re.compile(rf"\\[nrt](?![a-z])|(?<!\b[A-Z]:){ESCAPED_NEWLINE}")
_SPARE_RETURN = re.compile(r"_x000D_ {0,9}(?=\r?\n|(?:\\r)?\\n|_x000[AD]_)")
_ESCAPED_BREAK = re.compile(r"_x000[AD]_|\\\.br\\")  # by Excel, or HL7 v2
_RTF_START = re.compile(r"(?=\{\\rtf)")
_UNSEEN_RTF = re.compile(r"(?<!\\)\\(strike|striked|deleted|v)1?(?![a-z\d])")


class NoText(Exception):
    """Its message completes "Left out notes ..."."""


def plain_text(note: str, conventions: Conventions = UNSETTLED) -> str:
    """For a note whose source doesn't say how it is written. Prose comes back as it is."""
    return with_plain_answers(without_markup(note, without_tags), conventions)


def without_tags(note: str, *, marks_headings: bool = False) -> str:
    """One that has no HTML comes back as it is."""
    if "<" not in note or not _HTML.search(note):
        return note
    html = note if _LAID_OUT.search(note) else f"<pre>{note}"
    return html_text(html, marks_headings=marks_headings)


def without_markup(note: str, otherwise: Callable[[str], str]) -> str:
    """Undoes escapes and RTF. What is no RTF is then read by `otherwise`."""
    note = without_terminal_codes(note)
    if "_x000" in note or "\\.br" in note:
        note = _ESCAPED_BREAK.sub("\n", _SPARE_RETURN.sub("", note))
    if "\\" in note:
        for _ in range(_MOST_DUMPS):
            if _is_escaped(note) and not _RTF_START.search(note):
                note = _ESCAPE.sub(lambda found: _ESCAPES[found[1]], note)
        before, *documents = _RTF_START.split(note)
        if documents:
            return "\n".join([before, *map(_rtf_text, documents)]).strip()
    return otherwise(note)


def _is_escaped(note: str) -> bool:
    """PostgreSQL's COPY, like other databases' dumps, leaves no line break or backslash bare."""
    only_escapes = _ESCAPES.keys() >= set(_ESCAPE.findall(note))
    is_sure = r"{\\rtf" in note or bool(_SURE_ESCAPE.search(note))
    return only_escapes and "\n" not in note.rstrip() and is_sure


def _rtf_text(rtf: str) -> str:
    """The library would keep what is struck out, and drop what follows the last brace."""
    if _UNSEEN_RTF.search(rtf):
        raise NoText("in RTF with struck-out or hidden text")
    if not rtf.rstrip("\0 \t\r\n").endswith("}"):
        raise NoText("whose RTF is cut short, or followed by other text")
    try:
        text: str = rtf_to_text(rtf)  # type: ignore[no-untyped-call]
        text = text.encode("utf-16", "surrogatepass").decode("utf-16")  # an emoji comes in halves
    except (ValueError, LookupError, TypeError, OverflowError):
        raise NoText("whose RTF is damaged") from None
    return text.replace("|\n", _LINE).replace("|", _CELL)


def html_text(html: str, *, marks_headings: bool = False) -> str:
    """What a browser shows, less what is struck out, laid out as a typist would.

    If it `marks_headings`, they start as Markdown's do.
    """
    page = _read(html, StyleSheets())
    if page.sheets:  # a later sheet may show what an earlier one hides
        page = _read(html, StyleSheets(page.sheets, html))
    for at, level in page.headings.items() if marks_headings else ():
        words = page.pieces[at].lstrip("\n -")
        page.pieces[at] = f"\n\n{'#' * level} {words}"
    return "".join(page.pieces).lstrip()


def _read(html: str, styles: StyleSheets) -> "_Page":
    page = _Page(styles)
    page.feed(html.replace("<![", "<!_["))  # a comment to browsers, but an error to the parser
    page.handle_data(unescape(page.rawdata))  # `close` takes quadratic time on unfinished tags
    return page


def _shown_by_input(given: dict[str, str | None]) -> str:
    kind = (given.get("type") or "text").lower()
    if kind in ("checkbox", "radio"):
        return " ☑ " if "checked" in given else " ☐ "
    return f" {given.get('value') or ''} " if kind in _TYPED_INPUTS else ""


class _Element(NamedTuple):
    tag: str
    is_seen: bool
    keeps_lines: bool
    start: int  # in the page's pieces


class _Page(HTMLParser):
    """A block is a line, which ends a negation. Only a blank line ends a heading's section.

    So one comes before a heading, and after a list or anything else that holds several lines.
    Within a list it comes only after an item that has a heading of its own.
    """

    def __init__(self, styles: StyleSheets) -> None:
        super().__init__()
        self.pieces: list[str] = []
        self._open = [_Element("", True, False, 0)]
        self._open_tags = Counter[str]()
        self._tables = [LabelCells()]  # the first is for rows outside any table
        self._gap = _NOTHING  # the widest that is due before the next text
        self._may_wrap = False  # whether that gap is no more than a `br`
        self._line_start = 0  # of the latest line, in the pieces
        self._heading_start = -1  # of the latest that ends with a colon
        self._denial = -1  # the latest heading such as "Absent", in the pieces
        self._heading_end = -1  # of the latest heading, in the pieces
        self._may_answer = False  # whether that denial is right below another heading
        self._styles = styles
        self._path: list[Names] = []  # of the open elements
        self._media = ""  # of the latest element
        self._first_option: list[str] | None = None  # of a menu with none selected so far
        self._options = 0  # of that menu
        self._row_above = range(0)  # in the pieces
        self.sheets: list[tuple[str, str]] = []
        self.headings: dict[int, int] = {}  # their levels, by their first pieces

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        for each in reversed(self._open[-_DEEPEST_UNCLOSED:]) if tag in {"tr", *_CELLS} else ():
            if each.tag == "table":
                break
            if each.tag in _CELLS or each.tag == tag:
                self.handle_endtag(each.tag)
        if self._open[-1].tag == tag and tag in {"p", "option", *_ITEMS}:
            self.handle_endtag(tag)  # their end tags are optional, as those of cells are
        given, parent = dict(attrs), self._open[-1]
        style = given.get("style") or ""
        is_unseen = tag in _UNSEEN or "hidden" in given or bool(_UNSEEN_STYLE.search(style))
        self._media = given.get("media") or ""
        self._path.append(names_of(tag, given))
        is_unseen |= self._styles.hide(self._path, style)
        is_seen = parent.is_seen and not (
            is_unseen or (tag == "option" and "selected" not in given)
        )
        self._follow_menu(tag, given, is_seen)
        if is_seen and tag == "br":
            self._break_line()
        elif is_seen and tag == "input":
            self.handle_data(_shown_by_input(given))
        elif is_seen and tag in _BLOCKS | _CELLS:
            self._widen(_BLANK_LINE if tag in _HEADINGS else _CELL if tag in _CELLS else _LINE)
        if is_seen and tag in ("ul", "ol") and 0 <= self._denial == len(self.pieces) - 1:
            self.pieces[-1] += ":"  # with no list below, it may be the answer to the line above
            self._denial = -1
        if tag == "table":
            self._tables.append(LabelCells())
        elif is_seen and tag == "tr":
            self._tables[-1].start_row()
        elif is_seen and tag in _CELLS:
            self._tables[-1].start_cell(tag == "th", given.get("rowspan"), given.get("colspan"))
        if tag in _EMPTY:
            self._path.pop()
        else:
            keeps_lines = (
                parent.keeps_lines or tag == "pre" or bool(_KEPT_LINES_STYLE.search(style))
            )
            self._open.append(_Element(tag, is_seen, keeps_lines, len(self.pieces)))
            self._open_tags[tag] += 1

    def handle_endtag(self, tag: str) -> None:
        while self._open_tags[tag]:
            ended = self._open.pop()
            self._path.pop()
            self._open_tags[ended.tag] -= 1
            if ended.tag == "table":
                self._tables.pop()
            elif ended.tag == "select" and self._first_option:
                shown, self._first_option = "".join(self._first_option), None
                self.handle_data(shown)
            if ended.is_seen:
                self._mark_heading(ended)
                if ended.tag == "tr":
                    self._end_row(range(ended.start, len(self.pieces)))
                self._widen(self._gap_after(ended))
            if ended.tag == tag:
                return

    def handle_data(self, data: str) -> None:
        element = self._open[-1]
        if element.tag == "style":
            self.sheets.append((self._media, data))
        if element.tag == "option" and self._options == 1 and self._first_option is not None:
            self._first_option.append(data)
        if not element.is_seen:
            return
        if data == "\xa0" and "\n" in self._gap and element.tag in _PARAGRAPHS:
            self._widen(_BLANK_LINE)  # how editors write an empty line
        keeps_lines = element.keeps_lines and not (data.isspace() and "\n" in self._gap)
        for number, line in enumerate(re.split(r"\r\n?|\n", data) if keeps_lines else [data]):
            if number:
                self._break_line()
            if line[:1].isspace():
                self._widen(_SPACE)
            if words := " ".join(line.split()):
                words = self._tables[-1].as_answer(words)
                if self._tables[-1].starts_later_cell and self._is_parted_field(words):
                    self._gap = _CELL
                for table in self._tables[-2:]:  # a labelled cell may hold a table
                    for label in table.labels_before(words):
                        self._write(label)
                        self._gap = _CELL
                self._write(words)
                self._gap = _SPACE if line[-1].isspace() else _NOTHING

    def _follow_menu(self, tag: str, given: dict[str, str | None], is_seen: bool) -> None:
        """A menu with no option selected shows its first."""
        if tag == "select":
            self._first_option = [] if is_seen and "multiple" not in given else None
            self._options = 0
        elif tag == "option":
            self._options += 1
            if "selected" in given:
                self._first_option = None

    def _is_parted_field(self, words: str) -> bool:
        """Word puts a paragraph in every cell, which would part a box or answer from its label."""
        is_answer = _BOX.fullmatch(words) or re.fullmatch(ANSWER, words)
        return bool(is_answer or _BOX.fullmatch(self.pieces[-1]))

    def _end_row(self, row: range) -> None:
        """Empty cells leave no trace, so a box that has none beside it needs its heading now."""
        if tick := self._tables[-1].lone_tick:
            for at in row:
                self.pieces[at] = self.pieces[at].replace(*tick)
        self._join_names_above(row)

    def _join_names_above(self, row: range) -> None:
        """Word's row of names needs one line to be matched with a row of answers."""
        above, self._row_above = self._row_above, row
        if above.stop != row.start or len(above) != len(row):
            return
        answers = row[1:] if len(row) > 2 else row  # the first cell may be a label
        if all(re.fullmatch(ANSWER, self.pieces[at].lstrip("\n -")) for at in answers):
            for at in above[1:]:
                if self.pieces[at].startswith(_LINE):
                    self.pieces[at] = _CELL + self.pieces[at].lstrip("\n -")

    def _mark_heading(self, ended: _Element) -> None:
        """Where the page shows a heading by its layout alone, the text must show it too."""
        if ended.start >= len(self.pieces):
            return
        first, is_one_piece = self.pieces[ended.start], ended.start + 1 == len(self.pieces)
        is_long_cell = ended.tag in _CELLS and self._line_start > ended.start
        if ended.tag in _HEADINGS and is_one_piece and _DENIAL.fullmatch(first):
            self._denial = ended.start
            self._may_answer = self._heading_end == ended.start and "denies" not in first.lower()
        elif self._lists_denials(ended):
            self.pieces[self._denial] += ":"
            self._denial = -1
            self._widen(_BLANK_LINE)  # the next paragraph may be about something else
        elif ended.tag == "tr" and is_one_piece and self._tables[-1].is_later_heading:
            if _OWN_HEADING.fullmatch(first):
                self.pieces[-1] += ":"
        elif is_long_cell and self._tables[-1].is_second_cell and first.startswith(_CELL):
            if _NEW_SUBJECT.search("".join(self.pieces[ended.start :])):
                return
            # On a line of its own, the label covers all the cell's lines.
            words = first.removeprefix(_CELL)
            self.pieces[ended.start] = _LINE + (f"- {words}" if words[0].islower() else words)
        if ended.tag in _HEADINGS:
            self._heading_end = len(self.pieces)
        if ended.tag in _HEADINGS and ended.tag[1].isdigit():
            self.headings[ended.start] = int(ended.tag[1])

    def _lists_denials(self, ended: _Element) -> bool:
        """Whether it is a table or a single sentence, right below a heading such as "Ruled out"."""
        if self._may_answer or not 0 <= self._denial == ended.start - 1:
            return False
        if ended.tag not in {"p", "div", "dd", "table"}:
            return False
        text = "".join(self.pieces[ended.start :])
        is_bare = _NAMES_ONLY.fullmatch(text) and (ended.tag == "table" or text.count("\n") == 1)
        return bool(is_bare and _SURE_HEADING.fullmatch(self.pieces[self._denial]))

    def _gap_after(self, ended: _Element) -> str:
        is_long = self._line_start > ended.start
        if self._open_tags["li"] or ended.tag in _ITEMS:
            ends_section = is_long and self._heading_start == ended.start
        else:
            ends_section = ended.tag in _LISTS or (is_long and ended.tag in _PARAGRAPHS | _CELLS)
        return _BLANK_LINE if ends_section else _LINE if ended.tag in _BLOCKS else _NOTHING

    def _break_line(self) -> None:
        self._may_wrap = "\n" not in self._gap
        self._gap = _LINE if self._may_wrap else _BLANK_LINE

    def _widen(self, gap: str) -> None:
        self._may_wrap &= "\n" not in gap
        self._gap = max(self._gap, gap, key=_GAPS.index)

    def _write(self, words: str) -> None:
        if self.pieces and self._gap == _LINE and not self._may_wrap and words[0].islower():
            words = f"- {words}"  # or it would be read as the rest of a wrapped line
        if "\n" in self._gap:
            self._line_start = len(self.pieces)
        self.pieces.append(self._gap + words)
        if words.endswith(":"):
            self._heading_start = self._line_start
