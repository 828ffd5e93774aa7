"""An event loop whose clock jumps to the next timer, and whose threads are seeded delays."""

import asyncio
import selectors


class _JumpingSelector(selectors.SelectSelector):
    now_s = 0.0

    def select(self, timeout=None):
        assert timeout is not None, "every task is waiting for ever"
        self.now_s += timeout + 1e-7  # time always passes, or rounding could stop it for good
        return []


class SimulatedLoop(asyncio.SelectorEventLoop):
    def __init__(self, random):
        self._clock = _JumpingSelector()
        self._random = random
        super().__init__(self._clock)

    def time(self):
        return self._clock.now_s

    def run_in_executor(self, executor, function, *arguments):
        """A crash may fall before the work, or between the work and the news of it."""
        future = self.create_future()

        def work():
            if future.cancelled():
                return
            try:
                outcome = future.set_result, function(*arguments)
            except Exception as error:
                outcome = future.set_exception, error
            self.call_later(self._delay_s(), lambda: future.cancelled() or outcome[0](outcome[1]))

        self.call_later(self._delay_s(), work)
        return future

    def _delay_s(self):
        return self._random.expovariate(1 / 0.002)
