"""The questions that a failing scorer loses, and how often it is called, by retry policy."""

import asyncio
import logging
import random
import time
from types import SimpleNamespace

from concordance.node import workers
from concordance.node.config import ScorerConfig
from concordance.node.job import Job
from concordance.node.scorer import OpenScorer
from concordance.wire.messages import Decline

QUESTIONS, RATE_PER_S = 1_500, 300
POLICIES = {
    "no retry": {"_RETRIES": 0, "_RETRY_BURST": 200, "_RETRIES_PER_S": 10},
    "until the deadline": {"_RETRIES": 10**9, "_RETRY_BURST": 10**9, "_RETRIES_PER_S": 10**9},
    "7 retries": {"_RETRIES": 7, "_RETRY_BURST": 10**9, "_RETRIES_PER_S": 10**9},
    "7, earned": {"_RETRIES": 7, "_RETRY_BURST": 200, "_RETRIES_PER_S": 10},
}


async def run(fails):
    calls, done, config = [], {}, ScorerConfig(concurrency=4)

    def score(question, candidates):
        calls.append(question)
        time.sleep(0.001)
        if fails(int(question)):
            raise ConnectionResetError
        return [1]

    pool = workers.Workers(config)
    scorer = OpenScorer(SimpleNamespace(score=score), None, "", 1, config)
    channel = SimpleNamespace(send=lambda message: done.update({message.id: message}))
    for number in range(QUESTIONS):
        pool.submit(
            Job(channel, number, 1, True, scorer, str(number), ["a"], time.monotonic() + 0.4)
        )
        await asyncio.sleep(1 / RATE_PER_S)
    await pool.drain()
    declined = sum(type(each) is Decline for each in done.values())
    expired = QUESTIONS - len(done)
    return f"{declined / QUESTIONS:.1%} + {expired / QUESTIONS:.1%}, {len(calls) / QUESTIONS:.1f}"


if __name__ == "__main__":
    logging.disable()
    luck = random.Random(0)
    faults = {
        "10% at random": lambda number: luck.random() < 0.1,
        "50% at random": lambda number: luck.random() < 0.5,
        "5% of questions, always": lambda number: number % 20 == 0,
        "down": lambda number: True,
    }
    print("declined + expired, calls a question |", " | ".join(faults))
    for name, policy in POLICIES.items():
        vars(workers).update(policy)
        workers._Call.__new__.__defaults__ = (policy["_RETRIES"],)
        print(name, *(asyncio.run(run(fails)) for fails in faults.values()), sep=" | ", flush=True)
