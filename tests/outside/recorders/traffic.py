"""A light load on a `Consortium`, and the checks of its record that hold under any fault.

Callers ask each hub and the library, confirm some answers, and try the tokens that were revoked.
"""

import bisect
import contextlib
import itertools
import threading
import time
from collections import Counter, defaultdict

from consortium import expect, now, read, states

from concordance import Client, ConcordanceError

GAP_S = 0.08
REFUSALS = {"too_many_missing", "epoch_not_ready", "overloaded", "not_saved"}


class Traffic:
    def __init__(self, rig):
        self.rig, self.stop, self.phase = rig, threading.Event(), "start"
        self.cases = itertools.cycle(read(rig.workload / "heldout.jsonl"))
        self.calls, self.writes, self.tries, self.revoked, self.windows = [], [], [], [], []
        self.acknowledged = []  # epochs, each with `done` and `epoch` as a call has
        self.client = Client.from_profile(rig.cluster / "client.toml")
        ways = [*rig.hubs, None, None]
        self.threads = [threading.Thread(target=self.keep_asking, args=(way,)) for way in ways]
        self.threads += [threading.Thread(target=self.keep_writing)]

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self.stop.set()
        for thread in self.threads:
            thread.join()
        self.client.close()

    def keep_asking(self, hub):
        while not self.stop.wait(GAP_S):
            case = next(self.cases)
            call = {"hub": hub, "case": case, "phase": self.phase, "sent": now()}
            if hub:
                body, token = {"question": case["question"]}, self.rig.profile["token"]
                call["status"], reply = self.rig.call(hub, "/v1/answers", body, token=token)
                if call["status"] == 200:
                    kept = [each["text"] for each in reply["answers"]]
                    call |= {"id": reply["answer_id"], "epoch": reply["epoch"], "kept": kept}
                    call["left out"] = reply["missing"] + reply["muted"]
                call["code"] = reply.get("code")
            else:
                try:
                    answer = self.client.ask(case["question"])
                    kept = [each.text for each in answer.answers]
                    call |= {"id": answer.answer_id, "epoch": answer.epoch, "kept": kept}
                    call["left out"] = [*answer.missing, *answer.muted]
                except ConcordanceError as error:
                    call["code"] = type(error).__name__
            self.calls.append(call | {"done": now()})
            if hub and self.revoked:
                status = self.rig.call(hub, "/v1/tokens", token=self.revoked[-1])[0]
                self.tries.append((call["phase"], hub, status))

    def keep_writing(self):
        rig, seen = self.rig, set()
        while not self.stop.wait(0.2):
            call = next((c for c in self.calls[::-1] if "id" in c and c["id"] not in seen), None)
            if call:
                seen.add(call["id"])
                body = {key: call["case"][key] for key in ("question", "answer")}
                hub, phase = rig.dice.choice(rig.replicas), self.phase
                status, reply = rig.call(hub, "/v1/confirmations", body | {"answer_id": call["id"]})
                self.writes.append((call, phase, status, reply))

    @contextlib.contextmanager
    def serving(self, phase):
        """A time in which the documents say that questions are answered."""
        self.phase, since = phase, now()
        yield
        self.windows.append((phase, since, now()))

    def revoke(self, hub, name, token):
        status, reply = self.rig.call(hub, f"/v1/tokens/{name}", method="DELETE")
        if status == 200 and not reply.get("remark"):
            self.revoked.append(token)
        return status, reply

    def out_of_order(self):
        answered = [call for call in self.calls if "id" in call]
        seen = sorted(answered + self.acknowledged, key=lambda call: call["done"])
        times = [call["done"] for call in seen]
        highest = [0, *itertools.accumulate((call["epoch"] for call in seen), max)]
        return [c for c in answered if c["epoch"] < highest[bisect.bisect(times, c["sent"])]]

    def check(self, lost_disks=False):
        """A hub that loses its disk while it is cut off may lose summaries."""
        self.judge(expect, lost_disks)
        last = [call for call in self.calls if "id" in call][-1]
        wrong = {"kept": ["another"], "code": "another"}
        self.calls = [*(call | wrong for call in self.calls), last | {"epoch": 0, "sent": now()}]
        self.writes.append((last | {"case": {"answer": "another"}}, "forged", 200, {}))
        self.writes.append((last, "forged", 500, {}))
        self.tries.append(("forged", "hub-0", 200))
        self.rig.note("died", name="forged")
        missed = []
        self.judge(lambda what, passed, _: missed.extend([what] * bool(passed)), lost_disks)
        expect("each of those checks fails on a doctored record", not missed, missed)

    def judge(self, expect, lost_disks):
        answered = [call for call in self.calls if "id" in call]
        covered = {c["case"]["question"]: c["case"]["answer"] in c["kept"] for c in answered}
        share = sum(covered.values()) / len(covered)
        size = sum(len(call["kept"]) for call in answered) / len(answered)
        said = f"{share:.1%} of {len(covered)}, mean size {size:.1f}, {len(self.calls)} calls"
        expect("B1 coverage", share >= 0.95, said)
        older = Counter((c["phase"], c["hub"]) for c in self.out_of_order())
        expect("O1 order", not older, [older, sorted({call["epoch"] for call in answered})])
        let_in = Counter(each for each in self.tries if each[2] not in (0, 401, 503))
        expect("T1 revoked tokens", self.tries and not let_in, [len(self.tries), let_in])
        codes = Counter((c["status"], c["code"]) for c in self.calls if c["hub"])
        codes += Counter((status, reply.get("code")) for *_, status, reply in self.writes)
        odd = [each for each in codes if each[0] not in (0, 200) and each[1] not in REFUSALS]
        said = [(phase, reply) for _, phase, status, reply in self.writes if 400 <= status < 500]
        expect("R4 F2 refusals are documented", not odd, [codes, said[:2]])
        for phase, since, until in self.windows:
            calls = [c for c in self.calls if not c["hub"] and since < c["sent"] < until - 1]
            found = Counter(call.get("code") for call in calls)
            expect(f"G2 answers with {phase}", calls and found[None] >= 0.99 * len(calls), found)
        dead = [name for name, pid in self.rig.pids.items() if states(pid) <= {"Z"}]
        dead += [event["name"] for event in self.rig.events if event["kind"] == "died"]
        expect("G3 no process dies by itself", not dead, dead)
        time.sleep(2)
        for hub in self.rig.replicas:
            self.check_audit(expect, hub, [] if lost_disks else answered)

    def check_audit(self, expect, hub, answered):
        held, since_ms = defaultdict(dict), 0
        while since_ms is not None:
            page = self.rig.call(hub, f"/v1/audit?since_ms={since_ms}")[1]
            held |= {each["answer_id"]: each for each in page["answers"]}
            since_ms = page["next_ms"]
        lost = Counter(
            (call["phase"], call["id"][:5])
            for call in answered
            if [each["text"] for each in held[call["id"]].get("answers", [{"text": 0}])]
            != call["kept"]
        )
        if answered:
            expect(f"U1 {hub} holds every summary", not lost, [len(answered), lost])
        saved = [(call, phase) for call, phase, status, _ in self.writes if status == 200]
        lost = Counter(
            phase
            for call, phase in saved
            if (held[call["id"]].get("diagnosis") or {}).get("text") != call["case"]["answer"]
        )
        expect(f"F1 {hub} holds every confirmation", saved and not lost, [len(saved), lost])
