"""The record's line for a pause."""

import asyncio

from concordance.node import pausing
from concordance.node.config import RecordConfig
from concordance.node.record.recorder import Recorder
from tests.node.test_record import NAMES, batch, read


def test_no_scores_follow_the_line_of_a_pause(tmp_path):
    recorder = Recorder(tmp_path, RecordConfig())
    pausing.pause(tmp_path)

    async def finish_the_last_question():
        recorder.note(batch(1), NAMES)

    async def run():
        following = pausing.follow(tmp_path, recorder, lambda _: None, finish_the_last_question)
        task = asyncio.create_task(following)
        async with asyncio.timeout(30):
            while not (tmp_path / "paused").exists():
                await asyncio.sleep(0.01)
        task.cancel()

    asyncio.run(run())
    assert [each.kind for each in read(tmp_path)] == ["question", "paused"]
