"""A load on several services at changing hubs, and the checks of its record."""

import bisect
import contextlib
import copy
import itertools
import random
import sys
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
import tomli_w
from consortium import expect, now, read

from concordance import Client, ConcordanceError

sys.path.append(str(Path(__file__).parents[1]))
import rule

SERVICES = {"default": {}, "lists": {"own_lists": True}, "documents": {"evidence": "reference"}}
BRIDGE_S = 20.0
GAP_S, CALLERS = 0.1, 3
REFUSALS = {"too_many_missing", "epoch_not_ready", "overloaded", "not_saved", "not_calibrated"}
RULE = "levels", "members", "rank", "ramp", "budget", "muted", "discounted"


def texts(answer):
    return [each["text"] for each in answer["answers"]]


class Served:
    def __init__(self, rig):
        self.rig, self.stop, self.phase = rig, threading.Event(), "start"
        self.cases = read(rig.workload / "heldout.jsonl")
        self.calls, self.tries, self.windows, self.revoked, self.rules = [], [], [], [], {}
        self.limited = rig.issue("limited", services=["lists"])
        self.tokens = {f"spare-{n}": rig.issue(f"spare-{n}", role="admin") for n in range(9)}
        self.clients, self.summaries = [], {}
        self.new_urls()
        works = [self.ask_a_hub, self.ask_the_library] * CALLERS + [self.try_tokens]
        self.threads = [threading.Thread(target=self.keep, args=e) for e in enumerate(works)]

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self.stop.set()
        for thread in self.threads:
            thread.join()
        for client in self.clients:
            client.close()

    def begin(self, phase):
        self.phase = phase
        return phase

    def new_urls(self):
        urls = [self.rig.urls[hub] for hub in self.rig.hubs]
        (path := self.rig.cluster / "caller.toml").touch(0o600)
        path.write_text(tomli_w.dumps({"hubs": urls, "token": self.rig.profile["token"]}))
        self.clients.append(Client.from_profile(path))

    def keep(self, seed, work):
        dice = random.Random(seed)
        while not self.stop.wait(GAP_S):
            work(dice)

    def question(self, service, index):
        keys = ["question"] + ["candidates"] * (service != "default")
        return {key: self.cases[index][key] for key in keys}

    def ask_a_hub(self, dice):
        """Any that there has been. One time in three, it tries a recent question again."""
        hub = dice.choice([hub for hub in list(self.rig.urls) if hub in self.rig.pids] or ["hub-0"])
        call = {"service": dice.choice(list(SERVICES)), "index": dice.randrange(len(self.cases))}
        recent = [c for c in self.calls[-600:] if c["hub"] and "answer" in c]
        if recent and dice.random() < 1 / 3:
            first = dice.choice(recent)
            call = {"service": first["service"], "index": first["index"], "first": first}
        path = f"/v1/services/{call['service']}"
        call |= {"hub": hub, "phase": self.phase, "sent": now()}
        body = self.question(call["service"], call["index"]) | {"trace": True}
        call["status"], reply = self.rig.call(hub, f"{path}/answers", body)
        call |= {"answer": reply} if call["status"] == 200 else {"code": reply.get("code")}
        self.calls.append(call | {"done": now()})
        if "answer" in call and (key := (call["service"], reply["epoch"], hub)) not in self.rules:
            status, found = self.rig.call(hub, f"{path}/epochs/{reply['epoch']}")
            if status == 200:
                self.rules[key] = {name: (found["summary"] | found)[name] for name in RULE}

    def ask_the_library(self, dice):
        call = {"service": dice.choice(list(SERVICES)), "index": dice.randrange(len(self.cases))}
        call |= {"hub": None, "phase": self.phase, "sent": now()}
        body = self.question(call["service"], call["index"])
        try:
            got = self.clients[-1].ask(**body, service=call["service"])
            call["answer"] = {key: getattr(got, key) for key in ("answer_id", "epoch", "service")}
            call["answer"]["answers"] = [{"text": each.text} for each in got.answers]
        except ConcordanceError as error:
            call["code"] = repr(error)[:120]
        self.calls.append(call | {"done": now()})

    def try_tokens(self, dice):
        hub, service = dice.choice(list(self.rig.urls)), dice.choice(list(SERVICES))
        body, path = self.question(service, 0), f"/v1/services/{service}/answers"
        kinds = {f"limited to lists, {service}": self.limited}
        kinds |= {"revoked": dice.choice([*self.revoked, *self.revoked[-1:] * 3] or ["unknown"])}
        for kind, token in kinds.items():
            self.tries.append((kind, self.rig.call(hub, path, body, token=token)[0], self.phase))

    def revoke(self):
        name, token = self.tokens.popitem()
        status, reply = self.rig.call(self.rig.up()[-1], f"/v1/tokens/{name}", method="DELETE")
        assert status == 200 and not reply.get("remark"), reply
        self.revoked.append(token)

    @contextlib.contextmanager
    def serving(self, why):
        """A time in which the documents say that questions are answered."""
        since = now()
        yield
        self.windows.append((why, since, now()))

    def events(self, kind):
        return [event for event in self.rig.events if event["kind"] == kind]

    def answered(self):
        return [call for call in self.calls if "answer" in call]

    def traced(self):
        """Each answer whose epoch some hub gave out, with that epoch."""
        rules = {key[:2]: each for key, each in self.rules.items()}
        pairs = ((c, rules.get((c["service"], c["answer"]["epoch"]))) for c in self.answered())
        return [(call, epoch) for call, epoch in pairs if call["hub"] and epoch]

    def kept(self, answer, epoch, ignored=(), for_missing=rule.UNIT):
        """By the groups of all the counted nodes, or by the one group without those ignored."""
        trace, out = answer["trace"], {*epoch["muted"], *epoch["discounted"], *ignored}
        votes = np.pad(epoch["ramp"], (0, 256 - len(epoch["ramp"])))
        seats = [at for at, name in enumerate(epoch["members"]) if name not in out]
        live = np.full((len(seats), len(trace["candidates"])), for_missing)
        for row, seat in zip(live, seats, strict=True):
            if (name := epoch["members"][seat]) in trace["levels"]:
                row[:] = votes[trace["levels"][name]]
        calibration, spare = votes[np.array(epoch["levels"])[seats]], epoch["budget"]
        verdicts = rule.keep(calibration, live, 0 if ignored else spare, epoch["rank"])
        return {text for text, kept in zip(trace["candidates"], verdicts, strict=True) if kept}

    def sets_are_each_services_rule(self, seen):
        """B6 B4 SV1"""
        for call, epoch in self.traced():
            answer = call["answer"]
            due, served = self.kept(answer, epoch), set(texts(answer))
            is_exact = answer["exact"] and not answer.get("bridged")
            seen[call["service"], "exact" if is_exact else "contains"] += 1
            if due - served or (
                is_exact and served.intersection(answer["trace"]["candidates"]) - due
            ):
                yield call["phase"], answer["answer_id"], due ^ served

    def retries_keep_the_first_set(self, seen):
        """S2 S5"""
        epochs = {id(call): epoch for call, epoch in self.traced()}
        for call in self.answered():
            first = call.get("first")
            if id(first) in epochs and call["done"] - first["sent"] < BRIDGE_S:
                is_across = first["answer"]["epoch"] != call["answer"]["epoch"]
                seen["across epochs" if is_across else "in one epoch"] += 1
                due = self.kept(first["answer"], epochs[id(first)], self.rig.liars, 0)
                if lacking := due - set(texts(call["answer"])):
                    yield call["phase"], call["answer"]["answer_id"], lacking

    def each_service_covers(self, seen):
        """B1 SV1 RD1"""
        for service in SERVICES:
            calls = {c["index"]: c["answer"] for c in self.answered() if c["service"] == service}
            hits = sum(self.cases[at]["answer"] in texts(each) for at, each in calls.items())
            size = sum(len(each["answers"]) for each in calls.values()) / len(calls)
            seen[service] = f"{hits} of {len(calls)}, mean size {size:.1f}"
            if hits < 0.95 * len(calls):
                yield service

    def other_services_stay_as_they_were(self, seen):
        """SV2 B3 B5"""
        changes, last = self.events("calibrated"), {}
        for (service, number, hub), epoch in sorted(self.rules.items()):
            before, earlier = last.get(service, (number, epoch))
            is_changed = any(
                before < each["epoch"] <= number
                for each in changes
                if each["service"] in (service, None)
            )
            seen["changed" if is_changed else "kept"] += 1
            if epoch != earlier and not is_changed:
                yield service, before, number, hub
            last[service] = number, epoch

    def answers_name_their_service(self, seen):
        """SV3"""
        for call in self.answered():
            named, mark, _ = call["answer"]["answer_id"].partition("~")
            seen[call["service"]] += 1
            if {call["answer"]["service"], named if mark else "default"} != {call["service"]}:
                yield call["answer"]["answer_id"]

    def no_older_epoch(self, seen):
        """O1"""
        shown = [(c["done"], c["answer"]["epoch"]) for c in self.answered()]
        shown = sorted(shown + [(e["at"], e["epoch"]) for e in self.events("calibrated")])
        highest = [0, *itertools.accumulate((epoch for _, epoch in shown), max)]
        seen["epochs"] = len(set(highest)) - 1
        for call in self.answered():
            if call["answer"]["epoch"] < highest[bisect.bisect(shown, (call["sent"], 0))]:
                yield call["phase"], call["hub"], call["answer"]["epoch"]

    def tokens_keep_their_limits(self, seen):
        """T1 SV4"""
        due = {"revoked": 401, "limited to lists, lists": 200}
        for kind, status, phase in self.tries:
            seen[kind, status] += 1
            if status not in (0, 503, due.get(kind, 403)):
                yield kind, status, phase

    def removed_hubs_answer_nothing(self, seen):
        """H4 H6 H7"""
        for event, call in itertools.product(self.events("removed"), self.calls):
            if call["hub"] == event["name"] and call["sent"] > event["at"]:
                seen[call["hub"], call["status"]] += 1
                if "answer" in call:
                    yield call["hub"], f"{call['sent'] - event['at']:.2f} s after", call["phase"]

    def refusals_are_documented(self, seen):
        """R4"""
        for call in self.calls:
            if call["hub"] and "answer" not in call:
                seen[call["code"]] += 1
                if call["status"] and not (call["status"] == 503 and call["code"] in REFUSALS):
                    yield call["phase"], call["hub"], call["status"], call["code"]

    def the_library_loses_no_question(self, seen):
        """G1 G2 G11 H6"""
        for (why, since, until), call in itertools.product(self.windows, self.calls):
            if not call["hub"] and since < call["sent"] < until - 1:
                seen[why] += 1
                if "answer" not in call:
                    yield why, call["code"]

    def every_replica_has_every_summary(self, seen):
        """U1 U2 H6"""
        losses = self.events("every disk lost")
        for (hub, held), call in itertools.product(self.summaries.items(), self.answered()):
            if not any(each["since"] < call["done"] < each["at"] for each in losses):
                seen[hub] += 1
                if held.get(call["answer"]["answer_id"]) != (
                    call["service"],
                    texts(call["answer"]),
                ):
                    yield hub, call["phase"], call["answer"]["answer_id"]

    def list_summaries(self, hub):
        held, since_ms = {}, 0
        while since_ms is not None:
            page = self.rig.call(hub, f"/v1/audit?since_ms={since_ms}")[1]
            held |= {e["answer_id"]: (e["service"], texts(e)) for e in page["answers"]}
            since_ms = page["next_ms"]
        return held

    def doctored(self):
        """A copy of the record, with one fault for each check."""
        forged = copy.copy(self)
        forged.calls, forged.rules = copy.deepcopy((self.calls, self.rules))
        forged.tries = [*self.tries, ("limited to lists, default", 200, "forged")]
        for call in forged.answered():
            call["answer"] |= {"answers": [], "service": "another"}
        last = forged.answered()[-1] | {"sent": now(), "phase": "forged"}
        forged.calls += [
            last | {"hub": each["name"], "status": 200, "answer": last["answer"] | {"epoch": 0}}
            for each in [*self.events("removed"), {"name": "hub-0"}]
        ]
        refused = {key: value for key, value in last.items() if key != "answer"} | {"code": "x"}
        forged.calls += [refused | {"hub": "hub-0", "status": 500}]
        forged.calls += [refused | {"hub": None, "sent": self.windows[0][1] + 0.1}]
        forged.rules[max(forged.rules)]["rank"] += 1
        return forged

    def check(self):
        time.sleep(3)
        self.summaries = {hub: self.list_summaries(hub) for hub in self.rig.replicas}
        forged = self.doctored()
        for check in CHECKS:
            seen = defaultdict(int)
            found = list(check(self, seen))
            is_caught = any(each not in found for each in check(forged, Counter()))
            said = f"{len(found)} violations {found[:3]}, forgery caught: {is_caught}, {dict(seen)}"
            expect(f"{check.__doc__} {check.__name__}", seen and is_caught and not found, said)
        expect("G3 no process dies by itself", not self.events("died"), self.events("died"))


CHECKS = [
    Served.sets_are_each_services_rule,
    Served.retries_keep_the_first_set,
    Served.each_service_covers,
    Served.other_services_stay_as_they_were,
    Served.answers_name_their_service,
    Served.no_older_epoch,
    Served.tokens_keep_their_limits,
    Served.removed_hubs_answer_nothing,
    Served.refusals_are_documented,
    Served.the_library_loses_no_question,
    Served.every_replica_has_every_summary,
]
