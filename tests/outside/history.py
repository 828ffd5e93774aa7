"""One run's record, read from its folder."""

import functools
import re
import struct
import zlib
from collections import defaultdict, namedtuple

import msgspec
import numpy as np
import rule
from ranks import Ranks
from rig import BUDGET, NODES
from rule import UNIT, UNNAMED

NAMED_CAUSES = ("quarantined", "revoked", "troubled")
RULE = "calibration_digest", "members", "discounted", "suspended", "rank", "cap", "slope", "guide"
decode = msgspec.json.decode
Case = namedtuple("Case", "question candidates answer replies scores id")


def lines(path):
    return [decode(line) for line in path.read_bytes().splitlines()]


def hub_of(call):
    return call["answer"]["answer_id"][:5] if "answer" in call else call.get("hub")


def texts(call, field="answers"):
    return [kept["text"] for kept in call["answer"].get(field, [])]


def statuses(call):
    return call["answer"]["trace"]["statuses"]


def scored_words(findings):
    """Those of the patient's own different findings. The workload's "anti-" is part of a word."""
    own = {(e["mark"], e["text"].lower()) for e in findings if e["mark"] in ("present", "absent")}
    return sum(len(re.findall(r"(?:anti-)?\w+", text)) for _, text in own)


def audit_entries(data):
    """The entries of one audit file, as docs/formats.md lays it out."""
    title, _, data = data.partition(b"\n")
    if b"pending" in title:
        data = memoryview(data)
        while len(data) >= 8 and 8 < (end := 8 + struct.unpack_from("<I", data)[0]) <= len(data):
            if zlib.crc32(data[8:end]) != struct.unpack_from("<I", data, 4)[0]:
                break
            last = [summary[-1] for summary in msgspec.msgpack.decode(data[8:end])[1]]
            yield from (msgspec.msgpack.decode(e) for e in last if isinstance(e, bytes) and e)
            data = data[end:]
        return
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
        self.unproven = [call for call in everything if "unproven" in call]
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
        self.vote_tables = functools.cache(self.vote_tables)
        self.members, self.scorer = functools.cache(self.members), functools.cache(self.scorer)
        self.records = {
            e["epoch"]: self.blob(e["record"]) for e in self.events["copy"] if e["record"]
        }
        self.lengths = {e["question"]: scored_words(e["findings"]) for e in self.events["reading"]}
        self.ranks = Ranks(self)
        self.traced = [call for call in self.answered if call["answer"].get("trace")]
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

    def blob(self, name):
        return msgspec.msgpack.decode((self.folder / "blobs" / name).read_bytes())

    def calibration(self, epoch):
        return self.blob(self.records[epoch]["calibration_digest"].hex())

    def members(self, epoch):
        return tuple(member["name"] for member in self.records[epoch]["members"])

    def member(self, epoch, name):
        return self.records[epoch]["members"][self.members(epoch).index(name)]

    def all_cases(self, epoch, part):
        name = self.records[epoch]["calibration_digest"].hex()
        return self.stored_cases(name, self.members(epoch), part)

    def cohort(self, epoch):
        """These checks ask only in the first, which may leave out a few short cases."""
        return next(iter(self.records[epoch].get("cohorts", ())), {})

    def cases(self, epoch, part):
        """Those on which the cohort rests. One that names no reader counts words as written."""
        cohort = self.cohort(epoch)
        length = self.lengths.get if cohort.get("reader") else lambda text: len(text.split())
        least, most = cohort.get("cases_from", 0), cohort.get("longest") or np.inf
        return [e for e in self.all_cases(epoch, part) if least <= length(e.question) <= most]

    def has_same_cases(self, epoch):
        """As its parent."""
        pair = (self.cases(each, "cutoff") for each in (epoch, self.records[epoch]["parent"]))
        return len({frozenset(case.question for case in cases) for cases in pair}) == 1

    def stored_cases(self, name, members, part):
        """Replies and the answer's scores are levels."""
        stored, cases = self.blob(name), []
        catalogue = [entry["text"] for entry in stored.get("catalogue") or []]
        for case in stored.get(part, []):
            if stored.get("format_version", 1) >= 4:
                (question, _, answer, *identity), listed, raw, levels = case
                case = question, listed, answer, raw, *identity[:3], levels
            question, listed, answer, raw, *rest = case
            candidates = [c if isinstance(c, str) else stored["texts"][c] for c in listed]
            candidates = candidates or catalogue or stored["default_candidates"]
            replies = {}
            for node, reply in zip(members, raw, strict=bool(raw)):
                if reply is not None:
                    replies[node] = rule.unpacked(reply, len(candidates))
            answer = candidates[answer] if isinstance(answer, int) else answer
            at = candidates.index(answer)
            scores = [replies[node][at] if node in replies else UNNAMED for node in members]
            for node, noise in dict(stored.get("noises", ())).items():
                level = int(scores[seat := members.index(node)])
                if node in self.liars and level < rule.FULL_REACH:  # no honest scorer here is noisy
                    scores[seat] = level + noise if level + noise < rule.FULL_REACH else UNNAMED
            scores, id = scores if raw else [*rest[3]], rest[0] if rest else None
            cases.append(Case(question, candidates, answer, replies, scores, id))
        return cases

    def muted(self, epoch):
        return {entry["name"] for entry in self.records[epoch]["muted"]}

    def discounted(self, epoch, rare=False):
        """A stratum counts their votes."""
        return set() if rare else set(self.records[epoch].get("discounted", ()))

    def suspended(self, epoch):
        return set(self.records[epoch].get("suspended", ()))

    def serving(self, epoch):
        return [name for name in self.members(epoch) if name not in self.suspended(epoch)]

    def has_same_scorers(self, epoch, other):
        """At each honest node that both have scored. A guide is part of its calibration."""
        one, two = (
            {e["name"]: e for e in self.records[each]["members"] if e["fingerprint"]}
            for each in (epoch, other)
        )
        return all(one[name] == two[name] for name in (one.keys() & two.keys()) - self.liars)

    def has_same_rule(self, epoch, other):
        """As a bridge and its end have."""
        one, two = (self.records[each] for each in (epoch, other))
        return self.muted(epoch) == self.muted(other) and all(
            one.get(e) == two.get(e) for e in RULE
        )

    def chosen_mutes(self, epoch):
        return sum(entry["cause"] != "down" for entry in self.records[epoch]["muted"])

    def down(self, epoch):
        return {entry["name"] for entry in self.records[epoch]["muted"] if entry["cause"] == "down"}

    def unscored(self, epoch):
        """Those that were down, whether or not the rank could pay to mute them."""
        return self.down(epoch).union(self.records[epoch].get("unscored", ()))

    def left_behind(self, epoch):
        """Those that were reached, and yet count as down."""
        reached = {each["name"] for each in self.records[epoch]["members"] if each["fingerprint"]}
        return self.down(epoch) & reached

    def is_bridged(self, call):
        """An answer's own word for that is not enough. The old library drops that word."""
        answer = call["answer"]
        says_so = answer.get("bridged") or (self.is_upgrade and "hub" not in call)
        return bool(says_so and self.records[answer["epoch"]].get("bridged"))

    def is_guided(self, call):
        return self.records[call["answer"]["epoch"]].get("guide") == "used"

    def ramp(self, epoch, questions=None):
        """The vote for each level."""
        record = self.records[epoch]
        if questions is not None and not self.ranks.keeps_ramp(epoch, questions):
            record = {"cap": 1}
        cap = int(UNIT * record["cap"])
        if slope := record.get("slope"):
            return np.pad(slope, (0, UNNAMED + 1 - len(slope)))
        return rule.chances(UNIT * UNIT // cap).clip(max=UNIT)

    def steps(self, epoch, rare=False):
        """By node, if each has its own. A stratum uses the ramp."""
        steps = () if rare else self.records[epoch].get("steps", ())
        return dict(zip(self.members(epoch), steps, strict=bool(steps)))

    def voteless(self, epoch, rare=False):
        """Those that have no step, and are not left out already."""
        out = self.muted(epoch) | self.discounted(epoch)
        return {name for name, step in self.steps(epoch, rare).items() if not step} - out

    def vote_tables(self, epoch, questions, rare):
        """By node, its vote for each level."""
        if steps := self.steps(epoch, rare):
            levels = np.arange(UNNAMED + 1)
            return {name: (128 * (step - levels)).clip(0, UNIT) for name, step in steps.items()}
        return dict.fromkeys(self.members(epoch), self.ramp(epoch, questions))

    def reach(self, epoch):
        """Live replies name the levels under this."""
        return max([np.count_nonzero(self.ramp(epoch)), *self.steps(epoch).values()])

    def furthest_reach(self, epoch):
        """A bridge's replies serve its earlier rules too."""
        earlier = (each["number"] for each in self.records[epoch].get("bridged", ()))
        return max(map(self.reach, [epoch, *earlier]))

    def cap(self, epoch):
        """The least chance that gets a whole vote."""
        slope = self.records[epoch].get("slope")
        return 2 ** ((1 - slope.count(UNIT)) / 8) if slope else self.records[epoch].get("cap", 1)

    def size_bound(self, epoch):
        return next(
            (e["size_bound"] for e in self.events["view"][::-1] if e["epoch"] == epoch), None
        )

    def fingerprint(self, epoch, name):
        return self.member(epoch, name)["fingerprint"]

    def scorer(self, epoch, name):
        """Only these change a node's scores. Another fingerprint does not, nor an upgrade."""
        is_sure = any(name in e["names"] and epoch > e["epoch"] for e in self.events["too sure"])
        reads_text = any(name == each["name"] for each in self.events["reads text"])
        return is_sure, None if reads_text else self.member(epoch, name).get("reader")

    def answer_support(self, epoch, rare=False):
        """Votes, as (nodes, questions), from the scores that the epoch stores."""
        cases = self.cases(epoch, "cutoff")
        if rare:
            cases = [c for c in cases + self.cases(epoch, "extra") if c.answer in self.rare]
        scores = np.array([case.scores for case in cases], int)
        scores = scores.reshape(-1, len(self.members(epoch))).T
        tables = self.vote_tables(epoch, len(cases), rare).values()
        return np.array([table[row] for table, row in zip(tables, scores, strict=True)])

    def offered(self, call):
        """All that the call's set may hold."""
        listed = self.heldout[call["index"]]["candidates"]
        return set(listed) if call["listed"] else self.conditions

    def groups(self, call, plain=False, rare=False):
        """The nodes that the rule's groups are drawn from, and how many a group may leave out."""
        muted = self.muted(epoch := call["answer"]["epoch"]) | self.discounted(epoch, rare)
        unmuted = [name for name in self.serving(epoch) if name not in muted]
        names = [name for name in unmuted if not plain or statuses(call).get(name) == "replied"]
        return names, BUDGET - (len(unmuted) - len(names))

    def inputs(self, call, names, rare=False, voting=(), capped=True):
        """These nodes' calibration and live support. A last column is for unnamed conditions.

        Missing nodes, and those in `voting`, give every candidate a whole vote.
        """
        epoch, trace = call["answer"]["epoch"], call["answer"]["trace"]
        calibration = self.answer_support(epoch, rare)[[*map(self.members(epoch).index, names)]]
        tables, whole = self.vote_tables(epoch, calibration.shape[1], rare), UNIT
        if not capped:
            tables, whole = dict.fromkeys(names, rule.chances(2**30)), 2**30
        live = np.full((len(names), len(trace["candidates"]) + 1), whole)
        for row, name in zip(live, names, strict=True):
            if statuses(call).get(name) == "replied" and name not in voting:
                row[:] = tables[name][[*trace["levels"][name], UNNAMED]]
        return calibration, live

    def trace_of(self, entry):
        """An audit entry's replies, as a trace of every candidate."""
        candidates = entry["candidates"] or sorted(self.conditions)
        trace = {"candidates": candidates, "levels": {}, "statuses": {}}
        for name, reply in zip(self.members(entry["epoch"]), entry["replies"], strict=True):
            trace["statuses"][name] = "absent" if reply is None else "replied"
            trace["levels"][name] = rule.unpacked(reply or b"", len(candidates))
        if entry.get("advice"):
            trace["advised"] = [candidates[at] for at in entry["advice"]["kept"]]
        return trace

    def unfiltered(self, call, entry):
        """An open epoch's call as if it had been traced and had no list."""
        return call | {"listed": False, "answer": call["answer"] | {"trace": self.trace_of(entry)}}

    def by_text(self, call, values):
        """Values for the columns of `inputs`, under the texts that the call's set may hold."""
        named = dict(zip(call["answer"]["trace"]["candidates"], values, strict=False))
        return {text: named.get(text, values[-1]) for text in self.offered(call)}

    def mark_silence(self):
        """Give each call the nodes that a fault kept from its hub, from sending to reply."""
        calls = self.calls + self.unproven
        sent, done = (np.array([call[key] for call in calls]) for key in ("sent", "done"))
        hubs = np.array([hub_of(call) or "" for call in calls])
        for call in calls:
            call.update({key: set() for key in ("silent", *NAMED_CAUSES)})
        for fault in self.events["fault"]:
            if fault["name"] in NODES:
                during = (sent > fault["since"]) & (done < fault["at"]) & (hubs == fault["hub"])
                for call in (calls[i] for i in np.flatnonzero(during)):
                    epoch = (call.get("answer") or call.get("reply", {})).get("epoch")
                    if epoch and not self.silences(fault, epoch):
                        continue
                    call["silent"].add(fault["name"])
                    if fault["cause"] in NAMED_CAUSES:
                        call[fault["cause"]].add(fault["name"])

    def silences(self, fault, epoch):
        """Not a retired or suspended node, nor a changed one in an epoch for another scorer."""
        if (name := fault["name"]) not in self.serving(epoch):
            return False
        if fault["cause"] != "changed":
            return True
        before = [e["epoch"] for e in self.events["view"] if e["at"] < fault["since"]]
        earlier = {self.fingerprint(each, name) for each in set(before)} - {""}
        return self.fingerprint(epoch, name) in earlier

    def within_budget(self, call):
        answer = call["answer"]
        left_out = {*answer["muted"], *answer.get("suspended", ())}
        return len((self.liars | set(answer["missing"])) - left_out) <= BUDGET
