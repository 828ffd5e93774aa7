"""The header that ties a reply to its request, which HTTP/1.1 itself does only by their order."""

import re
from collections.abc import Mapping

CALL_HEADER = "concordance-call"
_ID = re.compile(r"[\w-]{1,64}", re.ASCII)


def echo_of(headers: Mapping[str, str]) -> str:
    """Every reply has one, so that none to a caller who sent no id can pass for another's."""
    sent = headers.get(CALL_HEADER, "")
    return sent if _ID.fullmatch(sent) else "none"
