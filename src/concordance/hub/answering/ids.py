"""An answer's id: any service's name, its hub, its time, random digits, and a mark of its token.

A name can pass to another token. The mark tells their answers apart whatever the clocks say. It
depends on the random digits, so ids don't show which answers share a token.
"""

import hashlib
import random
import time

from concordance.wire.api import DEFAULT_SERVICE

_RANDOM_DIGITS, _MARK_DIGITS = 10, 6


def new_answer_id(
    hub: str, token_hash: str = "", service: str = DEFAULT_SERVICE, now_ms: int = 0
) -> str:
    """For an answer that is given now."""
    digits = f"{random.getrandbits(4 * _RANDOM_DIGITS):0{_RANDOM_DIGITS}x}"
    start = hub if service == DEFAULT_SERVICE else f"{service}~{hub}"
    return f"{start}-{now_ms or time.time_ns() // 1_000_000:x}-{_marked(digits, token_hash)}"


def was_asked_with(answer_id: str, token_hash: str) -> bool | None:
    """None if the id has no mark, like those of hubs before 0.6.0."""
    if len(digits := answer_id.rpartition("-")[2]) != _RANDOM_DIGITS + _MARK_DIGITS:
        return None
    return digits == _marked(digits[:_RANDOM_DIGITS], token_hash)


def _marked(digits: str, token_hash: str) -> str:
    return digits + hashlib.sha256((digits + token_hash).encode()).hexdigest()[:_MARK_DIGITS]
