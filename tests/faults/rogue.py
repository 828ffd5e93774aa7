"""A node run inside the test, with a real member's kit, whose live replies the test writes."""

import asyncio
import shutil
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from msgspec.structs import replace

from concordance.node.process import Node


class Rogue(Node):
    def __init__(self, config):
        super().__init__(config)
        self.act = super().handle

    def handle(self, job):
        if job.epoch > 0:
            self.act(job)
        else:
            super().handle(job)


@contextmanager
def rogue(config):
    """It runs on a copy of the member's folder, which it holds until this process ends."""
    with tempfile.TemporaryDirectory() as folder:
        drafts = shutil.ignore_patterns("*.unfinished")  # which may vanish as they are copied
        copy = shutil.copytree(config.data_dir, Path(folder, "data"), symlinks=True, ignore=drafts)
        with _running(replace(config, data_dir=copy)) as node:
            yield node


@contextmanager
def _running(config):
    node, stopping, loop = Rogue(config), asyncio.Event(), asyncio.new_event_loop()

    def run():
        with asyncio.Runner(loop_factory=lambda: loop) as runner:
            runner.run(node.run(stopping))

    with ThreadPoolExecutor(1) as thread:
        done = thread.submit(run)
        try:
            yield node
        finally:
            loop.call_soon_threadsafe(stopping.set)
        done.result()
