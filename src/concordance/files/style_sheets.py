"""Which elements a note's own style sheets surely hide or strike out. In doubt, text is seen."""

import re
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from itertools import islice
from typing import NamedTuple

Names = frozenset[str]  # such as `p`, `.entry` and `#plan`

_HIDING = {"display": "none", "text-decoration": "line-through", "visibility": "hidden"}
_VISIBLE = re.compile(r"(?i)visibility\s*:\s*+(?!hidden)")
_NAME = re.compile(r"[.#]?[\w-]+")
_PLAIN_SELECTOR = re.compile(r"[\w\s.#>-]+")
_CONDITION = re.compile(r"\([^()]*\)|\[[^\[\]]*\]|:+[\w-]+")
_MOST_RULES = 200  # that hide or show, past which matching is slow and no sheet is read
_MOST_ANCESTORS = 64


class _Rule(NamedTuple):
    rank: tuple[bool, tuple[int, ...], int]  # importance, specificity and order
    steps: list[Names]  # an empty one is `>`
    hides: bool


def names_of(tag: str, given: Mapping[str, str | None]) -> Names:
    """Those by which a selector can name the element."""
    classes = (f".{each}" for each in (given.get("class") or "").split())
    return frozenset({"*", tag, f"#{given.get('id')}", *classes})


class StyleSheets:
    """Each sheet comes with its `media`. A rule under a condition may show, but never hides."""

    def __init__(self, sheets: Sequence[tuple[str, str]] = (), page: str = "") -> None:
        self._rules: dict[str, list[_Rule]] = defaultdict(list)
        found = list(islice(_rules(sheets), _MOST_RULES + 1))
        for name, rule in found if len(found) <= _MOST_RULES else ():
            self._rules[name].append(rule)
        if _VISIBLE.search(page):  # unlike the others, a child can undo it
            self._rules.pop("visibility", None)

    def hide(self, path: Sequence[Names], style: str) -> bool:
        """`path` ends with the element, whose own `style` outranks the sheets."""
        if not self._rules or path[-1] & {"html", "body"}:  # hidden only until a script has run
            return False
        own = {name for name, _, _ in _declarations(style)}
        nearest = path[-_MOST_ANCESTORS:]
        for name in self._rules.keys() - own:
            matching = [each for each in self._rules[name] if _matches(each.steps, nearest)]
            if matching and max(matching, key=lambda each: each.rank).hides:
                return True
        return False


def _matches(steps: list[Names], path: Sequence[Names]) -> bool:
    at, is_next = len(path) - 1, True
    for step in reversed(steps):
        while step and not is_next and at >= 0 and not step <= path[at]:
            at -= 1
        if at < 0 or not step <= path[at]:
            return False
        at, is_next = at - bool(step), not step
    return True


def _declarations(block: str) -> Iterator[tuple[str, bool, bool]]:
    """Each property that can hide, whether it does, and whether it is important."""
    for each in block.lower().split(";"):
        name, _, value = each.partition(":")
        if (name := name.strip().removesuffix("-line")) in _HIDING:
            yield name, _HIDING[name] in value, "important" in value


def _blocks(sheet: str) -> Iterator[tuple[str, str, bool]]:
    """Each one's selectors, its declarations, and whether another block holds it."""
    preludes, text = [], ""
    for piece in re.split("([{}])", re.sub(r"(?s)/\*.*?(\*/|$)|<!--|-->", "", sheet)):
        if piece == "{":
            preludes.append(text.rpartition(";")[2])
        elif piece == "}" and preludes:
            yield preludes.pop(), text, bool(preludes)
        text = piece


def _rules(sheets: Sequence[tuple[str, str]]) -> Iterator[tuple[str, _Rule]]:
    order = 0
    for media, sheet in sheets:
        is_on_screen = media.strip().lower() in ("", "all", "screen")
        for selectors, block, is_nested in _blocks(sheet):
            latest = {each[0]: each for each in sorted(_declarations(block), key=lambda e: e[2])}
            for name, hides, is_important in latest.values():
                order += 1
                for selector in selectors.split(","):
                    is_plain = bool(_PLAIN_SELECTOR.fullmatch(selector))
                    steps = _steps(selector)
                    if not steps or (hides and (is_nested or not (is_plain and is_on_screen))):
                        continue
                    signs = [each[0] for step in steps for each in step]
                    specificity = signs.count("#"), signs.count("."), len(signs)
                    rank = is_important, specificity if is_plain else (_MOST_RULES,), order
                    steps = steps if hides else list(filter(None, steps))
                    yield name, _Rule(rank, steps, hides)


def _steps(selector: str) -> list[Names]:
    """Without what can't be checked, such as siblings and states, so they may match too much."""
    checked = re.split("[+~]", _CONDITION.sub("*", selector))[-1]
    return [
        frozenset(
            () if step == ">" else [e if e[0] in ".#" else e.lower() for e in _NAME.findall(step)]
        )
        or frozenset(() if step == ">" else "*")
        for step in checked.replace(">", " > ").split()
    ]
