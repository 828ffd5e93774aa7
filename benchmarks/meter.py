"""What 8 liars of 40 cost one hub's callers, with each kind of message that a node can send.

    concordance synth WORKLOAD --documents 1500 --heldout 5000
    python benchmarks/meter.py WORKLOAD [--kinds pins replays] [--rate 100] [--seconds 15]

Each flood follows a run with none. Liars that are missing make sets large, and ones that stall make
answers wait, which they can do with no flood. So after the calibration they offer no scorer, but
for `replays`, or with `--counted`. They then reply at once, with no support.
"""

import argparse
import asyncio
import itertools
import logging
import multiprocessing
import os
import tempfile
import time
from pathlib import Path

import msgspec
from cluster import Bench, resident_mb
from msgspec.structs import replace

from concordance.files.catalogue import read_catalogue
from concordance.files.questions import read_questions
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.wire import messages as m
from concordance.wire.channel import WITH_HUB
from concordance.wire.dialling import keep_linked
from concordance.wire.tls import Credentials

HUB, FINGERPRINT, EVERY_S = "hub-0", "5" * 32, 0.02
PAGES = [tuple(os.urandom(8) for _ in range(m.MAX_REMOVAL_PAGES)) for _ in range(2)]
COUNT = itertools.count(1)


def marked(liar):
    facts = m.SnapshotFacts(FINGERPRINT, 1, False, exclusions_mark=next(COUNT))
    return replace(liar.standing, snapshots=(facts,))


# What each liar sends every `EVERY_S`.
FLOODS = {
    "pins": lambda liar: [replace(liar.pin, kept_pages=each) for each in PAGES],
    "small-pins": lambda liar: [liar.pin] * 20,
    "marks": lambda liar: [marked(liar) for _ in range(5)],
    "keys": lambda liar: [m.KeysWanted(PAGES[0][: m.MAX_TREES])] * 20,
    "pulls": lambda liar: [m.CataloguePull(e.catalogue, 0) for e in liar.standing.prepared] * 2,
    "refills": lambda liar: [m.RefillWanted(next(COUNT), m.MAX_GAP_MS, m.MAX_GAP_MS)],
    "deposits": lambda liar: [m.Holding(), m.Collected(1, bytes(4_000)), m.Deposited(1, True)],
    "responses": lambda liar: [m.Heartbeat(), m.LoadReport(1), m.TablePiece(0, 0, b"")] * 20,
    "declines": lambda liar: [m.Decline(1, "failed"), m.Reply(1, True, b"")] * 20,
    "replays": lambda liar: liar.restart(),
}
KINDS = ["nothing", *FLOODS]


class Liar:
    """One link."""

    terms = WITH_HUB

    def __init__(self):
        self.standing = m.Standing(None, True, (FINGERPRINT,), process=bytes(16))
        self.channel, self.pin, self.replayed_s = None, None, 0

    def opened(self, channel):
        self.channel, self.pin, self.replayed_s = channel, None, time.monotonic() + 1
        channel.send(self.standing)

    def closed(self, channel):
        self.pin = None

    def received(self, channel, batch):
        before = self.standing
        for each in batch:
            if type(each) is m.Announcement:
                shown = filter(None, (self.standing.activation, each.activation))
                pinned = max(shown, key=lambda e: e.number, default=None)
                self.standing = replace(self.standing, activation=pinned)
                terms = each.orders_mark, each.orders_probe, pinned.number if pinned else 0
                if (pin := m.OrdersPin(*terms, True, notes=each.notes, remembers=True)) != self.pin:
                    channel.send(pin)
                    self.pin = pin
            elif type(each) is m.CataloguesWanted:
                self.standing = replace(self.standing, prepared=each.preparations)
            elif type(each) is m.Questions:
                asked = msgspec.msgpack.decode(each.questions, type=list[m.Question])
                channel.send_now(*m.blocks_of(asked[0].id, True, [b""] * len(asked)))
                self.replayed_s = time.monotonic() if each.epoch < 0 else self.replayed_s
        if self.standing != before:
            channel.send(self.standing)

    def restart(self):
        """As a new plug-in, once its replays have ended."""
        if time.monotonic() > self.replayed_s + 1:
            self.standing = replace(self.standing, process=os.urandom(16))
            self.channel.close("is restarting")
        return []


async def lie(configs, kind, offers):
    logging.disable()
    links, flooding = [], []
    for config in configs:
        hubs, credentials = {e.name: e for e in config.consortium.hubs}, Credentials(config.tls)
        for name in hubs:
            links.append(asyncio.create_task(keep_linked(name, hubs, credentials, liar := Liar())))
            flooding += [liar] * (name == HUB)
    last = kind.value
    while True:
        await asyncio.sleep(EVERY_S)
        has_changed, last = kind.value != last, kind.value
        for liar in flooding if has_changed else ():
            liar.standing = replace(liar.standing, fingerprints=(FINGERPRINT,) * offers.value)
        for liar in (each for each in flooding if each.pin):
            if has_changed:  # so that the hub drops what is waiting
                liar.channel.close("has changed its flood")
            elif last > 0 and (flood := FLOODS[KINDS[last]](liar)):
                liar.channel.send_now(*flood)


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("workload", type=Path)
    parser.add_argument("--kinds", nargs="+", choices=FLOODS, default=list(FLOODS))
    parser.add_argument("--rate", type=float, default=100)
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--counted", action="store_true")
    options = parser.parse_args(namespace=argparse.Namespace(seed=0, slow=False))
    bench, fork = Bench(options), multiprocessing.get_context("fork")
    bench.heldout = [replace(each, candidates=None) for each in bench.heldout]
    folder, recipe = tempfile.TemporaryDirectory(), Recipe(options.workload)
    with folder, Cluster.create(Path(folder.name) / "cluster", recipe) as cluster:
        liars, honest, kind = cluster.nodes[:8], cluster.nodes[8:], fork.Value("i", -1)
        offers = fork.Value("i", True)
        for name in cluster.hubs:
            cluster.configure(name, automatic_muting=False)
        cluster.restart(*cluster.hubs, *honest, wait=False)
        configs = [*map(cluster.config, liars)]
        fork.Process(target=lambda: asyncio.run(lie(configs, kind, offers)), daemon=True).start()
        cluster.wait_ready(*cluster.hubs, *honest, limit_s=120)
        bench.cluster = cluster
        cases = read_questions(options.workload / "calibration.jsonl").questions
        catalogue = read_catalogue(options.workload / "catalogue.jsonl")
        bench.calibrate(questions=cases, catalogue=catalogue, force=True, cap=0.125)
        for name in options.kinds:
            for label in "nothing", name:
                offers.value = options.counted or label == "replays"
                kind.value = KINDS.index(label)
                time.sleep(2 if kind.value else 6)
                bench.run(label, hub=HUB, rate_per_s=options.rate)
            print(f"the hub has {resident_mb(cluster.processes[HUB].pid):.0f} MB", flush=True)


if __name__ == "__main__":
    main()
