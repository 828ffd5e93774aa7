"""Finds in the audit record the cases that nodes saw as ordinary questions."""

from collections.abc import Iterable
from contextlib import aclosing
from pathlib import Path

from concordance.epoch.store import DiskError
from concordance.hub.audit.blocks import summaries_in
from concordance.hub.audit.record import Audit
from concordance.hub.audit.store import SummaryStore
from concordance.hub.refusal import HubRefusal
from concordance.hub.waiting import in_turns
from concordance.hub.worker import Worker
from concordance.wire.api import tidied

_STARTS = "", " ", "\n"
_ENDS = *_STARTS, "  ", " \n", "\n\n", "\t"
_HASHES_AT_ONCE = 512


async def first_asked_ms(audit: Audit, texts: Iterable[str]) -> dict[str, int]:
    """For each that is on record. It reads every summary, so it has a child process to itself."""
    hashed_forms = ((audit.hash_question(e), text) for text in texts for e in _as_typed(text))
    pairs = ((bytes.fromhex(hexed), text) for hexed, text in hashed_forms)
    by_hash = dict(await in_turns(pairs, _HASHES_AT_ONCE))
    await audit.catch_up()
    try:
        async with aclosing(Worker()) as worker:
            found = await worker.run(_search, audit.summaries.path.parent, frozenset(by_hash))
    except (DiskError, EOFError, OSError) as error:
        detail = f"a guide needs the audit record, to tell which cases nodes have seen: {error}"
        raise HubRefusal(
            "calibration_failed", f"{detail}. Try another hub, or --no-guide"
        ) from None
    return {by_hash[hashed]: time_ms for hashed, time_ms in found.items()}


def _as_typed(text: str) -> set[str]:
    """The record has a hash of the very bytes, but a file's reader tidies their spaces."""
    forms = (start + text + end for start in _STARTS for end in _ENDS)
    return {tidied(text), *(e for form in forms for e in (form, form.replace("\n", "\r\n")))}


def _search(folder: Path, hashes: frozenset[bytes]) -> dict[bytes, int]:
    found: dict[bytes, int] = {}
    for block in SummaryStore(folder, folder).every_block():
        for each in summaries_in(block):
            if (hashed := each.question_hash) in hashes:
                found[hashed] = min(found.get(hashed, each.time_ms), each.time_ms)
    return found
