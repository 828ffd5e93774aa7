"""Usage: stale_hubs.py [SEED [ROUNDS [LIARS]]]

Presses the fence to its edge, on 10 hospitals, 3 replicas and an answering-only hub. In each round
a hub misses some changes. It keeps the liars, who tell it nothing, and as many honest nodes as may
miss a change. The other nodes then restart, and reach only it and perhaps a replica that was rolled
back.
With 3 liars, which is past the budget, O1 and T1 must fail: that shows that they can.
"""

import sys
import time

from consortium import FAILED, Consortium, expect, now
from traffic import Traffic

SEED, ROUNDS, LIARS = [*map(int, sys.argv[1:]), *[0, 8, 2][len(sys.argv) - 1 :]]


class Round:
    """Each change returns whether it was acknowledged."""

    def __init__(self, rig, traffic, number):
        self.rig, self.traffic, self.name = rig, traffic, f"round-{number}"
        self.number = number
        self.token, self.stale = rig.issue(self.name, role="admin"), rig.dice.choice(rig.hubs)
        self.others = [hub for hub in rig.hubs if hub != self.stale]
        self.told = rig.dice.choice([hub for hub in self.others if hub in rig.replicas])
        view = rig.call(self.told, "/v1/status")[1]
        self.budget = view["epoch"]["budget"]
        self.members = [node["name"] for node in view["nodes"] if node["member"]]
        honest = [name for name in self.members if name not in rig.liars]
        self.left_out = rig.dice.sample(honest, self.budget)
        self.rest = [name for name in rig.nodes if name not in self.left_out + rig.liars]
        self.quarantined_at = None

    def order(self, path, method="PUT"):
        status, reply = self.rig.order(self.told, path, method)
        return status == 200 and not reply.get("remark")

    def calibrate(self, **settings):
        report = self.rig.calibrate(self.told, force=True, **settings)
        if is_acknowledged := report.get("outcome") == "acknowledged":
            self.traffic.acknowledged.append({"done": now(), "epoch": report["epoch"]})
        return is_acknowledged

    def change_members(self):
        gone = [name for name in self.rig.nodes if name not in self.members]
        for name in gone or self.left_out[:2]:
            self.order(f"/v1/members/{name}", "PUT" if gone else "DELETE")
        return self.calibrate(budget=2)

    def change_budget(self):
        return self.calibrate(budget=3 if len(self.members) == 10 and self.budget == 2 else 2)

    def mute(self):
        path = f"/v1/mutes/{self.rig.liars[0]}"
        return self.order(path) and self.order(path, "DELETE")

    def revoke(self):
        self.traffic.revoke(self.told, self.name, self.token)
        return self.token in self.traffic.revoked

    def quarantine(self):
        if is_acknowledged := self.order(f"/v1/quarantines/{self.rig.liars[1]}?force=true"):
            self.quarantined_at = now()
        return is_acknowledged

    def play(self):
        rig, dice, stale = self.rig, self.rig.dice, self.stale
        kinds = [self.change_members, self.quarantine, self.change_members, self.change_budget]
        kinds += [self.quarantine, self.mute, self.change_budget, self.calibrate]
        changes = [kinds[self.number % len(kinds)], self.revoke]
        dice.shuffle(changes)
        disk = dice.choice(["kept", "restarted", "empty", "its partner's is old"])
        self.traffic.phase = f"{stale}, {[each.__name__ for each in changes]}, {disk}"
        rig.copy_disk(self.told, "before")
        rig.isolate(stale, self.rest)
        rig.link("reset", self.left_out, self.others)
        time.sleep(1)
        outcomes = [change() for change in changes]
        time.sleep(0.5)
        rig.kill(self.rest)
        rig.link("reset", self.rest, self.others)
        rig.link("open", self.rest, [stale])
        self.harm(disk)
        rig.start(self.rest)
        time.sleep(7)
        rig.heal()
        self.check(outcomes)

    def harm(self, disk):
        rig, pair = self.rig, [self.stale, self.told]
        if disk in ("restarted", "empty"):
            rig.kill([self.stale])
            if disk == "empty":
                rig.lose_disk(self.stale)
            rig.start([self.stale])
        elif disk != "kept":
            rig.kill([self.told])
            rig.lose_disk(self.told, "before")
            rig.isolate(self.told, rig.liars)
            rig.link("open", pair + self.rest + self.left_out, pair)
            rig.start([self.told])

    def check(self, outcomes):
        rig, liar = self.rig, self.rig.liars[1]
        time.sleep(3)
        if since := self.quarantined_at:
            calls = [c for c in self.traffic.calls if c["sent"] > since and "left out" in c]
            counted = [call["hub"] for call in calls if liar not in call["left out"]]
            expect("T2 no hub counts a quarantined node", not counted, [len(calls), counted[:3]])
        until = now() + 60
        while not self.order(f"/v1/quarantines/{liar}", "DELETE") and now() < until:
            time.sleep(0.5)
        is_back = self.calibrate()
        while not all(self.answers(hub) for hub in rig.hubs) and now() < until:
            time.sleep(0.5)
        expect(f"G3 after {self.traffic.phase}", is_back and now() < until, [outcomes, is_back])

    def answers(self, hub):
        return (
            self.rig.call(hub, "/v1/answers", {"question": next(self.traffic.cases)["question"]})[0]
            == 200
        )


synth = ["--hospitals", 10, "--documents", 1500]
with Consortium(synth, ["--answering-hubs", 1], seed=SEED, relays=True) as rig:
    rig.enlist_rogues(LIARS)
    assert "epoch" in rig.calibrate("hub-0", 800, is_open=True, force=True), rig.events[-1]
    rig.settle()
    with Traffic(rig) as traffic:
        traffic.revoke("hub-0", "first", rig.issue("first", role="admin"))
        for number in range(ROUNDS):
            Round(rig, traffic, number).play()
    traffic.check(lost_disks=True)
sys.exit(bool(FAILED))
