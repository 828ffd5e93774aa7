"""A node run inside the test, with a real member's kit, whose live replies the test writes."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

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
