"""One run's record, read from its folder."""

import functools
from collections import defaultdict

import msgspec
import numpy as np
import rule
from rig import NODES

decode = msgspec.json.decode


def lines(path):
    return [decode(line) for line in path.read_bytes().splitlines()]


def hub_of(call):
    return call["answer"]["answer_id"][:5] if "answer" in call else call.get("hub")


def texts(call):
    return [kept["text"] for kept in call["answer"]["answers"]]


class History:
    def __init__(self, folder):
        self.folder = folder
        self.calls = lines(folder / "calls.jsonl")
        self.answered = [call for call in self.calls if "answer" in call]
        self.traced = [call for call in self.answered if call["answer"].get("trace")]
        self.heldout = lines(folder / "workload/heldout.jsonl")
        self.labelled = lines(folder / "workload/calibration.jsonl")
        self.events = defaultdict(list)
        for event in decode((folder / "events.json").read_bytes()):
            self.events[event["kind"]].append(event)
        self.liars = set(self.events["liars"][0]["names"])
        self.acknowledged = [e for e in self.events["calibration"] if e["acknowledged"]]
        self.blob = functools.cache(self.read_blob)
        self.answer_support = functools.cache(self.read_answer_support)
        self.records = {
            e["epoch"]: self.blob(e["record"]) for e in self.events["copy"] if e["record"]
        }
        self.mark_silence()

    def read_blob(self, name):
        return msgspec.msgpack.decode((self.folder / "blobs" / name).read_bytes())

    def calibration(self, epoch):
        return self.blob(self.records[epoch]["calibration_digest"].hex())

    def muted(self, epoch):
        return {entry["name"] for entry in self.records[epoch]["muted"]}

    def read_answer_support(self, epoch):
        """(nodes, questions), from the raw replies that the epoch stores."""
        columns = []
        for (_, candidates, answer), replies in self.calibration(epoch)["cutoff"]:
            silence = bytes(2 * len(candidates))
            rows = np.frombuffer(b"".join(reply or silence for reply in replies), "<u2")
            rows = rule.sharpen(rows.reshape(len(NODES), -1), self.records[epoch]["power"])
            columns.append(rows[:, answer if isinstance(answer, int) else candidates.index(answer)])
        return np.array(columns).T

    def inputs(self, call, without=()):
        """Calibration and live support of the unmuted nodes that replied."""
        epoch, support = call["answer"]["epoch"], call["answer"]["trace"]["support"]
        left_out = self.muted(epoch) | set(without)
        rows = [i for i, name in enumerate(NODES) if name in support and name not in left_out]
        live = rule.sharpen([support[NODES[i]] for i in rows], self.records[epoch]["power"])
        return self.answer_support(epoch)[rows], live

    def mark_silence(self):
        """Give each call the nodes that a fault kept from its hub, from sending to reply."""
        sent, done = (np.array([call[key] for call in self.calls]) for key in ("sent", "done"))
        hubs = np.array([hub_of(call) or "" for call in self.calls])
        for call in self.calls:
            call["silent"] = set()
        for fault in self.events["fault"]:
            if fault["name"] in NODES:
                during = (sent > fault["since"]) & (done < fault["at"]) & (hubs == fault["hub"])
                for i in np.flatnonzero(during):
                    if fault["cause"] != "changed" or not self.may_change(self.calls[i], fault):
                        self.calls[i]["silent"].add(fault["name"])

    def may_change(self, call, fault):
        """A node that was down at calibration is muted, and has no fingerprint to keep to."""
        if "answer" not in call or call["done"] < fault["since"] or call["sent"] > fault["at"]:
            return False
        epoch, name = call["answer"]["epoch"], fault["name"]
        member = self.records[epoch]["members"][NODES.index(name)]
        return not member["fingerprint"] and name in self.muted(epoch)

    def within_budget(self, call):
        answer = call["answer"]
        return len((self.liars | set(answer["missing"])) - set(answer["muted"])) <= 8
