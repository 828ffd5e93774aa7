"""tail.py with more cases: three `plain` loads, `variants` one at a time, and some `together`.

No set is checked here, since the traces for that would be among the slowest answers.
"""

from functools import partial

from tail import path

import cluster  # isort: skip

TIMER = "hub.nodes.reply_timers._LEAST_ALLOWANCE_SHARE"
FLUSH, GATHER = "hub.audit.entries.FLUSH_S", "hub.nodes.batching._LONGEST_S"
USUAL = {TIMER: 1 / 40, FLUSH: 0.1, GATHER: 0.018, "switch": 5e-5}
USUAL |= {"no sync": 0, "to all": 0, "writers": 0}
STALLS, BUSY = {"slow": True}, {"rate_per_s": 3000}
PLAIN = {"base": ({}, {}), "stalls": ({}, STALLS), "busy": ({}, BUSY)}
VARIANTS = {
    "timer 4": ({TIMER: 1 / 100}, STALLS),
    "3 writers": ({"writers": 3}, {}),
    "no sync": ({"no sync": 1}, {}),
    "to all": ({"to all": 1}, {}),
    "flush 1": ({FLUSH: 1}, {}),
    "switch 2": ({"switch": 0.002}, {}),
    "gather 28": ({GATHER: 0.028}, BUSY),
}
ALL = {TIMER: 1 / 100, "to all": 1, FLUSH: 1, "switch": 0.002}
TOGETHER = {"timer 4": VARIANTS["timer 4"], "all": (ALL, STALLS), "all, busy": (ALL, BUSY)}


def each_of(loads, bench, run_load=cluster.run_load):
    cluster.run_load = lambda *terms, **named: run_load(*terms, **named | {"sets_to_check": 0})
    for label, (knobs, traffic) in loads.items():
        bench.run(label, knobs=knobs and USUAL | knobs, **traffic)


path.CASES |= {"plain": partial(each_of, PLAIN), "variants": partial(each_of, VARIANTS)}
path.CASES["together"] = partial(each_of, TOGETHER)
path.main()
