from collections.abc import Callable, Sequence
from typing import Any, NewType

from numpy.typing import NDArray

Trie = NewType("Trie", object)

def trie(packed_phrases: Sequence[bytes], /) -> Trie: ...
def mark(phrases: Trie, cues: bytes, tokens: list[bytes], /) -> tuple[bytes, bytes, bytes]:
    """The terms, marks and ends of some texts."""

def roles(phrases: Trie, cues: bytes, tokens: bytes, /) -> bytes:
    """For each word of one text: its role, as marks.py describes it."""

def find(
    names: Trie,
    weights: bytes,
    terms: NDArray[Any],
    marks: NDArray[Any],
    ends: NDArray[Any],
    notes: NDArray[Any] = ...,
    /,
) -> bytes:
    """Rows of (note, name, weight)."""

def question_reader(
    phrases: Trie,
    effects: bytes,
    of_chunk: Callable[[str], bytes],
    of_question: Callable[[str], bytes],
    longest: int,
    /,
) -> Callable[[Sequence[str]], list[tuple[bytes, bytes]]]:
    """What gives each question's terms and marks. The two functions give packed tokens."""
