"""One run's record, read from its folder."""

import functools
import struct
import zlib
from collections import defaultdict, namedtuple

import msgspec
import numpy as np
import rule
from rig import BUDGET, NODES
from rule import UNIT, UNNAMED

FEWEST_FOR_A_CHOICE, FEWEST_PARTS = 199, 26
FEWEST_FOR_ALL_RAMPS = 1000
NAMED_CAUSES = ("quarantined", "revoked", "troubled")
decode = msgspec.json.decode
Case = namedtuple("Case", "question candidates answer replies scores")


def lines(path):
    return [decode(line) for line in path.read_bytes().splitlines()]


def hub_of(call):
    return call["answer"]["answer_id"][:5] if "answer" in call else call.get("hub")


def texts(call, field="answers"):
    return [kept["text"] for kept in call["answer"].get(field, [])]


def statuses(call):
    return call["answer"]["trace"]["statuses"]


def audit_entries(data):
    """The entries of one audit file, as docs/formats.md lays it out."""
    data = data.partition(b"\n")[2]
    while len(data) >= 20 and len(data) >= (end := 20 + struct.unpack_from("<I", data)[0]):
        yield from msgspec.msgpack.decode(zlib.decompress(data[20:end]))
        data = memoryview(data)[end:]


class History:
    def __init__(self, folder):
        self.folder = folder
        everything = lines(folder / "calls.jsonl")
        self.tries = [call for call in everything if "token" in call]
        self.calls = [call for call in everything if "index" in call]
        self.slips = [call for call in everything if "slip" in call]
        self.answered = [call for call in self.calls if "answer" in call]
        self.heldout = lines(folder / "workload/heldout.jsonl")
        self.labelled = lines(folder / "workload/calibration.jsonl")
        self.events = defaultdict(list)
        for event in decode((folder / "events.json").read_bytes()):
            self.events[event["kind"]].append(event)
        self.mode, self.liars = self.events["run"][0]["mode"], set(self.events["run"][0]["liars"])
        self.is_open, self.is_upgrade = "lists" not in self.mode, "upgrade" in self.mode
        catalogue = lines(folder / "workload/catalogue.jsonl") if self.is_open else []
        self.conditions = {entry["text"] for entry in catalogue}
        self.rare = {entry["text"] for entry in catalogue if entry.get("stratum")}
        self.acknowledged = [e for e in self.events["calibration"] if e["acknowledged"]]
        self.blob, self.stored_cases = (
            functools.cache(self.blob),
            functools.cache(self.stored_cases),
        )
        self.answer_support = functools.cache(self.answer_support)
        self.records = {
            e["epoch"]: self.blob(e["record"]) for e in self.events["copy"] if e["record"]
        }
        self.traced = list(filter(self.is_traced, self.answered))
        self.played = {event["name"] for event in self.events["episode"]}
        whole = self.answered[500:700] + self.answered[::1000]  # all replies would fill the memory
        whole = {call["answer"]["answer_id"] for call in whole}
        self.audit = {
            entry["answer_id"]: entry if entry["answer_id"] in whole else {**entry, "replies": None}
            for path in folder.glob("blobs/*.audit")
            for entry in audit_entries(path.read_bytes())
        }
        self.written = {path.name: path.read_text() for path in folder.glob("cluster/logs/*.log")}
        self.seen_by_plug_ins = [path.read_text() for path in folder.glob("secret-seen")]
        self.mark_silence()

    def is_traced(self, call):
        """The client of 0.4.0 drops a trace's levels, and no set can be recomputed without them."""
        trace = call["answer"].get("trace")
        return trace and ("levels" in trace or not self.has_levels(call["answer"]["epoch"]))

    def blob(self, name):
        return msgspec.msgpack.decode((self.folder / "blobs" / name).read_bytes())

    def calibration(self, epoch):
        return self.blob(self.records[epoch]["calibration_digest"].hex())

    def cases(self, epoch, part):
        return self.stored_cases(self.records[epoch]["calibration_digest"].hex(), part)

    def stored_cases(self, name, part):
        """Replies and the answer's scores are levels from format 3, and support before it."""
        stored, cases = self.blob(name), []
        catalogue = [entry["text"] for entry in stored.get("catalogue") or []]
        has_levels = stored.get("format_version", 1) >= 3
        for question, listed, answer, raw, *rest in stored.get(part, []):
            candidates = [c if isinstance(c, str) else stored["texts"][c] for c in listed]
            candidates = candidates or catalogue or stored["default_candidates"]
            replies = {}
            for node, reply in zip(NODES, raw, strict=bool(raw)):
                if reply is not None and has_levels:
                    replies[node] = rule.unpacked(reply, len(candidates))
                elif reply is not None:
                    row = np.frombuffer(reply, "<u2")
                    replies[node] = np.zeros(len(candidates), "<u2")
                    replies[node][row[::2]] = row[1::2]
            answer = candidates[answer] if isinstance(answer, int) else answer
            at, silence = candidates.index(answer), UNNAMED if has_levels else 0
            scores = [replies[node][at] if node in replies else silence for node in NODES]
            cases.append(Case(question, candidates, answer, replies, scores if raw else [*rest[3]]))
        return cases

    def muted(self, epoch):
        return {entry["name"] for entry in self.records[epoch]["muted"]}

    def discounted(self, epoch, rare=False):
        """A stratum counts their votes."""
        return set() if rare else set(self.records[epoch].get("discounted", ()))

    def chosen_mutes(self, epoch):
        return sum(entry["cause"] != "down" for entry in self.records[epoch]["muted"])

    def keeps_ramp(self, epoch, questions):
        """Too few questions to pay for a choice have no cap."""
        record = self.records[epoch]
        return record["cap_is_fixed"] or rule.highest_paid_rank(questions, 0, 0, self.parts(epoch))

    def parts(self, epoch):
        """No ramp gets over a quarter of the risk. Of 20, only having no cap gets over a 26th."""
        record = self.records[epoch]
        if record["cap_is_fixed"] or len(self.cases(epoch, "cutoff")) < FEWEST_FOR_A_CHOICE:
            return 1
        is_plain = record["cap"] == 1 and not record.get("slope")
        is_one_of_five = len(self.cases(epoch, "cutoff")) < FEWEST_FOR_ALL_RAMPS
        return max(record["risk_parts"], 4 if is_plain or is_one_of_five else FEWEST_PARTS)

    def highest_rank(self, epoch, questions, rare=False):
        parts = self.parts(epoch) if self.keeps_ramp(epoch, questions) else 1
        honest = len(NODES) - BUDGET
        left_out = self.chosen_mutes(epoch) + len(self.discounted(epoch, rare))
        return rule.highest_paid_rank(questions, honest, left_out, parts)

    def has_levels(self, epoch):
        return self.records[epoch]["format_version"] >= 5

    def ramp(self, epoch, questions=None):
        """The vote for each level. In an epoch of 0.4.0, for each support."""
        record = self.records[epoch]
        if questions is not None and not self.keeps_ramp(epoch, questions):
            record = {"cap": 1}
        cap = int(UNIT * record["cap"])
        if not self.has_levels(epoch):
            return np.arange(UNIT + 1).clip(max=cap)
        if slope := record.get("slope"):
            return np.pad(slope, (0, UNNAMED + 1 - len(slope)))
        return rule.chances(UNIT * UNIT // cap).clip(max=UNIT)

    def reach(self, epoch):
        """Live replies name the levels under this."""
        return np.count_nonzero(self.ramp(epoch)) if self.has_levels(epoch) else rule.FULL_REACH

    def cap(self, epoch):
        """The least chance that gets a whole vote."""
        slope = self.records[epoch].get("slope")
        return 2 ** ((1 - slope.count(UNIT)) / 8) if slope else self.records[epoch].get("cap", 1)

    def size_bound(self, epoch):
        return next(
            (e["size_bound"] for e in self.events["view"][::-1] if e["epoch"] == epoch), None
        )

    def has_whole_votes(self, call):
        """False for an answer that a hub of 0.4.0 gave, before an upgrade."""
        return self.records[call["answer"]["epoch"]].get("rule") == "whole-votes"

    def fingerprint(self, epoch, name):
        return self.records[epoch]["members"][NODES.index(name)]["fingerprint"]

    def sends_levels(self, epoch, name):
        return self.records[epoch]["members"][NODES.index(name)].get("sends_levels", False)

    def answer_support(self, epoch, rare=False):
        """Votes, as (nodes, questions), from the scores that the epoch stores."""
        cases = self.cases(epoch, "cutoff")
        if rare:
            cases = [c for c in cases + self.cases(epoch, "extra") if c.answer in self.rare]
        scores = np.array([case.scores for case in cases], int).reshape(-1, len(NODES)).T
        if self.has_levels(epoch) and self.calibration(epoch).get("format_version", 1) < 3:
            scores = rule.levels_of(scores)
        return self.ramp(epoch, len(cases))[scores]

    def offered(self, call):
        """All that the call's set may hold."""
        listed = self.heldout[call["index"]]["candidates"]
        return set(listed) if call["listed"] else self.conditions

    def groups(self, call, plain=False, rare=False):
        """The nodes that the rule's groups are drawn from, and how many a group may leave out."""
        muted = self.muted(epoch := call["answer"]["epoch"]) | self.discounted(epoch, rare)
        unmuted = [name for name in NODES if name not in muted]
        names = [name for name in unmuted if not plain or statuses(call)[name] == "replied"]
        return names, BUDGET - (len(unmuted) - len(names))

    def inputs(self, call, names, rare=False, voting=(), capped=True):
        """These nodes' calibration and live support. A last column is for unnamed conditions.

        Missing nodes, and those in `voting`, give every candidate a whole vote.
        """
        epoch, trace = call["answer"]["epoch"], call["answer"]["trace"]
        calibration = self.answer_support(epoch, rare)[[NODES.index(name) for name in names]]
        table = self.ramp(epoch, calibration.shape[1]) if capped else rule.chances(2**30)
        field, unnamed = ("levels", UNNAMED) if self.has_levels(epoch) else ("support", 0)
        live = np.full((len(names), len(trace["candidates"]) + 1), table.max())
        for row, name in zip(live, names, strict=True):
            if statuses(call)[name] == "replied" and name not in voting:
                row[:] = table[[*trace[field][name], unnamed]]
        return calibration, live

    def unfiltered(self, call, entry):
        """An open epoch's call as if it had been traced and had no list, from its audit entry."""
        trace = {"candidates": sorted(self.conditions), "levels": {}, "statuses": {}}
        for name, reply in zip(NODES, entry["replies"], strict=True):
            trace["statuses"][name] = "absent" if reply is None else "replied"
            trace["levels"][name] = rule.unpacked(reply or b"", len(self.conditions))
        return call | {"listed": False, "answer": call["answer"] | {"trace": trace}}

    def by_text(self, call, values):
        """Values for the columns of `inputs`, under the texts that the call's set may hold."""
        named = dict(zip(call["answer"]["trace"]["candidates"], values, strict=False))
        return {text: named.get(text, values[-1]) for text in self.offered(call)}

    def mark_silence(self):
        """Give each call the nodes that a fault kept from its hub, from sending to reply."""
        sent, done = (np.array([call[key] for call in self.calls]) for key in ("sent", "done"))
        hubs = np.array([hub_of(call) or "" for call in self.calls])
        for call in self.calls:
            call.update({key: set() for key in ("silent", *NAMED_CAUSES)})
        for fault in self.events["fault"]:
            if fault["name"] in NODES:
                during = (sent > fault["since"]) & (done < fault["at"]) & (hubs == fault["hub"])
                for call in (self.calls[i] for i in np.flatnonzero(during)):
                    if fault["cause"] != "changed" or not self.may_change(call, fault):
                        call["silent"].add(fault["name"])
                    if fault["cause"] in NAMED_CAUSES:
                        call[fault["cause"]].add(fault["name"])

    def may_change(self, call, fault):
        """A node that was down at calibration is muted, and has no fingerprint to keep to."""
        if "answer" not in call or call["done"] < fault["since"] or call["sent"] > fault["at"]:
            return False
        epoch, name = call["answer"]["epoch"], fault["name"]
        return not self.fingerprint(epoch, name) and name in self.muted(epoch)

    def within_budget(self, call):
        answer = call["answer"]
        return len((self.liars | set(answer["missing"])) - set(answer["muted"])) <= BUDGET
