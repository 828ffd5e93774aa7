"""Callers share a node's scorer by time."""

import math
from collections import Counter
from types import SimpleNamespace

from concordance.node.job import Job
from concordance.node.shares import MAX_QUEUED, FairQueue


def offer(queue, share, count, send=None):
    for id in range(count):
        channel = SimpleNamespace(send=send)
        queue.offer(Job(channel, id, 1, True, None, "", [], math.inf, share=share))


def serve(queue, count, costs_s):
    used_s = Counter()
    for _ in range(count):
        job = queue.take()
        queue.charge(job, costs_s[job.share])
        used_s[job.share] += costs_s[job.share]
    return used_s


def test_costly_and_cheap_questions_get_equal_time_and_an_idle_caller_saves_none_up():
    queue, costs_s = FairQueue(), {"costly": 0.1, "cheap": 0.01}
    offer(queue, "cheap", 1)
    offer(queue, "costly", 1_000)
    serve(queue, 500, costs_s)
    offer(queue, "cheap", 1_000)
    used_s = serve(queue, 440, costs_s)
    assert abs(used_s["costly"] - used_s["cheap"]) < 0.25


def test_a_full_queue_fails_only_the_caller_who_filled_it_and_stays_bounded():
    queue, declined = FairQueue(), []
    offer(queue, "flood", MAX_QUEUED + 5, declined.append)
    offer(queue, "light", 10, declined.append)
    assert (len(declined), len(queue)) == (5, MAX_QUEUED + 10)
    for share in range(2 * MAX_QUEUED):
        offer(queue, share, 1, declined.append)
    assert len(queue) == 2 * MAX_QUEUED
