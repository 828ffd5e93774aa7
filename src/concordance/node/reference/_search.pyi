from collections.abc import Sequence
from typing import Any

from numpy.typing import NDArray

def search(
    index: Sequence[NDArray[Any]],
    table: bytearray,
    question: tuple[bytes, bytes],
    candidates: list[tuple[bytes, bytes]],
    /,
) -> tuple[list[float], list[int]]: ...
