"""The headers that tie a reply to its request, and a question's copies to each other.

HTTP/1.1 itself ties a reply only by its order. A question's id can't be in the body, which an
overloaded hub does not read.
"""

import re
import secrets
from collections.abc import Mapping

CALL_HEADER = "concordance-call"
QUESTION_HEADER = "concordance-question"
BUSY_HEADER = "concordance-busy"  # in a reply: the percentage of its time that the hub works
UNSENT_HEADER = "concordance-unsent"  # ids of questions that the caller refused itself, for load
MOST_UNSENT = 32  # in one request, with commas between them
NO_PATIENT = "test"  # in place of a question's id: no diagnosis will come, so it is never sampled
_ID = re.compile(r"[\w-]{1,64}", re.ASCII)


def new_question_id() -> str:
    """For one question, however often it is sent."""
    return secrets.token_hex(16)


def echo_of(headers: Mapping[str, str]) -> str:
    """For a request that was read, so no reply to a caller who sent no id passes for another's."""
    sent = headers.get(CALL_HEADER, "")
    return sent if _ID.fullmatch(sent) else "none"
