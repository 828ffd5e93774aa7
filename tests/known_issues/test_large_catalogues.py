"""A catalogue that fills one of the journal's files. Both are far smaller here than in life."""

import asyncio
import os
from unittest import mock

from tests.hub.test_audit_journal import ask
from tests.hub.test_audit_summaries import CATALOGUE, story
from tests.known_issues.showing import known, the_fault


@known("each file begins with the whole catalogue, and is then full")
@story(1)
async def test_a_large_catalogue_is_not_written_again_for_each_answer(hub):
    size = len(CATALOGUE.encoded)
    with (
        mock.patch("concordance.hub.audit.journal._FILE_BYTES", size),
        mock.patch("os.pwrite", side_effect=os.pwrite) as write,
    ):
        for _ in range(20):
            await ask(hub)
            await asyncio.sleep(0.05)
    assert (copies := sum(CATALOGUE.encoded in bytes(e.args[1]) for e in write.call_args_list))
    with the_fault():
        assert copies < 5
