"""Usage: plug_in_votes.py [SEED]

On 10 hospitals: which plug-ins get a whole vote while a hub checks them, by docs/plug-ins.md.
together.py can't tell, since a record of the large rig does not show who awaits a check.
"""

import os
import signal
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from consortium import FAILED, Consortium, expect, now, read

BUDGET, SPARE, JUST_GONE_S, FEWEST, CALLERS = 2, 1, 1, 10, 8
SLOW = """
import time
from concordance.node.search.scorer import open_scorer

class Scorer:
    def __init__(self, name, options):
        self.inner = open_scorer(name, options)
        self.fingerprint = self.inner.fingerprint

    def score(self, question, candidates):
        time.sleep(1)
        return self.inner.score(question, candidates)
"""


def being_checked(rig, hub):
    nodes = rig.call(hub, "/v1/status")[1].get("nodes", ())
    return [node["name"] for node in nodes if "replay check" in (node["missing"] or "")]


def ask_during_check(rig, names):
    """Count hub-0's answers while just these nodes await their check, and no other is missing."""
    seen, since, until = Counter(), None, now() + 90
    while now() < until and (since is None or being_checked(rig, "hub-0")):
        before, sent = being_checked(rig, "hub-0"), now()
        answer = rig.call("hub-0", "/v1/answers", asked)[1]
        if before == names == being_checked(rig, "hub-0") == answer.get("missing"):
            since = since or now()
            if sent > since + JUST_GONE_S:
                statuses = answer["trace"]["statuses"]
                seen[tuple(statuses[name] for name in names), answer["liars_tolerated"]] += 1
        time.sleep(0.1)
    return seen


def watch(rig, what, names, absent):
    """It takes several callers, since each answer waits a second for any slow node that counts."""
    with ThreadPoolExecutor(CALLERS) as threads:
        seen = sum(threads.map(ask_during_check, [rig] * CALLERS, [names] * CALLERS), Counter())
    statuses = tuple("absent" if name in absent else "unfinished" for name in names)
    wanted = statuses, BUDGET - max(len(absent) - SPARE, 0)
    expect(what, set(seen) == {wanted} and seen[wanted] >= FEWEST, f"{seen}, for {wanted}")
    expect("and then every node counts", rig.settle(limit_s=120))


def restart(rig, names, unseen):
    rig.kill(["hub-0"] * unseen, signal.SIGTERM)
    rig.kill(names, signal.SIGTERM)
    rig.start(names + ["hub-0"] * unseen)


with Consortium(["--hospitals", 10, "--documents", 1200], seed=int([*sys.argv, 0][1])) as rig:
    slow = rig.nodes[: SPARE + 1]
    (rig.folder / "slow.py").write_text(SLOW)
    os.environ["PYTHONPATH"] = str(rig.folder)
    for name in slow:
        rig.configure(name, lambda c: c["scorer"].update(factory="slow:Scorer", concurrency=256))
    restart(rig, slow, unseen=False)
    time.sleep(3)
    rig.settle(calibrated=False)
    report = rig.calibrate("hub-0", 400, deadline_ms=5000, rate_per_s=30, force=True)
    assert rig.settle(limit_s=120) and "epoch" in report, report
    case = read(rig.workload / "heldout.jsonl")[0]
    asked = {"question": case["question"], "candidates": case["candidates"], "trace": True}
    is_useful = 2 * report["size_bound"] <= len(case["candidates"])

    restart(rig, slow, unseen=True)
    watch(rig, "B7 restarts that the hub missed use no budget", slow, slow[: SPARE * is_useful])
    restart(rig, slow[:SPARE], unseen=True)
    watch(rig, "S3 one that fits the spare place gets no vote", slow[:SPARE], slow[:SPARE])
    restart(rig, slow, unseen=False)
    watch(rig, "S4 restarts that the hub saw are plainly absent", slow, slow)
    expect("Z4 nobody was muted", not rig.call("hub-0", "/v1/status")[1]["epoch"]["muted"])
sys.exit(bool(FAILED))
