"""The lie `simple.hide` for one reply, with no arrays.

Waits are judged while such liars run beside the honest nodes, so they must cost about as little.
"""

from concordance.measure.support_table import UNKNOWN_ANSWER, text_key
from concordance.merge.levels import entries, reply_of, reply_to


def hidden(own: bytes, question: str, answer: int, choices: int, *, is_open: bool) -> bytes:
    """The true reply less the answer, scaled up. If that leaves nothing, one wrong candidate."""
    levels = dict(entries(own))
    best = min(levels, key=levels.__getitem__, default=0) if answer == UNKNOWN_ANSWER else answer
    levels.pop(best, None)
    if levels:
        return reply_to(levels, [2 ** (level / -8) for level in levels.values()])
    if is_open:
        wrong = text_key(question) % choices
        wrong += wrong == answer
    else:
        wrong = answer + 1 + text_key(question) % max(choices - 1, 1)
    return reply_of([(wrong % choices, 0)])
