"""The form of a `draw_mark`, which people may copy by hand.

A node can't tell a mistyped mark from one that it has lost, so this form has a check.
"""

import zlib


def with_check(node: str, mark: int) -> str:
    """The check stands in the middle, so that a copy which is cut short still has it."""
    return f"{node}@{zlib.crc32(f'{node}@{mark}'.encode()):08x}-{mark}"
