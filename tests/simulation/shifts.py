"""What operators and clinicians do while the faults go on, and what they may expect afterwards.

Each shift takes one step at a time, at any hub. A step that fails may still take effect, so only
what was acknowledged is expected, and only until something that would undo it has been tried.
"""

import http.client
import json
import time
from contextlib import suppress
from functools import partial
from http import HTTPStatus

from msgspec.structs import replace

from concordance.client.errors import NotFound, Refusal, Unreachable
from concordance.client.hubs import successes
from concordance.lab.chaos.history import Ordered, TokenUse
from concordance.measure.load.recheck import recheck
from concordance.wire.api import CalibrationRequest, TokenRequest
from concordance.wire.catalogue import Catalogue, Condition

FAILURES = Refusal, Unreachable
FIRST_CASES = 400


class Shift:
    pause_s = 2.0  # between steps, on average

    def __init__(self, story):
        self.story, self.consortium, self.history = story, story.consortium, story.history
        self.dice = story.dice_for(type(self).__name__)

    def step(self, hub):
        raise NotImplementedError

    def tidy(self):
        """With no fault left, undoes whatever keeps a node out."""

    def unmet(self, is_restored):
        """With no fault left: each broken expectation. A restore loses epochs and diagnoses."""
        return ()


class Tokens(Shift):
    """Issues tokens, and revokes some. The checker judges the uses of those."""

    def __init__(self, story):
        super().__init__(story)
        self._texts, self._kept, self._revoked = {}, [], []

    def step(self, hub):
        with self.consortium.client(hub) as client:
            if self._kept and self.dice.random() < 0.5:
                order = Ordered("revocation", self._kept.pop(0))
                self.history.orders.append(order)
                if client.revoke_token(order.name).remark is None:
                    order.acknowledged_s = time.monotonic()
                    self._revoked.append(order.name)
                    self.story.acknowledged(f"revoked {order.name}", hub)
            else:
                issued = client.issue_token(TokenRequest(f"ward-{self.dice.getrandbits(32)}"))
                self._texts[issued.name] = issued.token
                self._kept.append(issued.name)
                self.story.acknowledged(f"issued {issued.name}", hub)

    def try_revoked(self, hub):
        for name in self._revoked[-2:]:
            with suppress(OSError, http.client.HTTPException):
                sent_s = time.monotonic()
                self.history.token_uses.append(TokenUse(name, hub, sent_s, self._use(name, hub)))

    def unmet(self, is_restored):
        for hub in self.consortium.hubs:
            for name in self._revoked:
                if (status := self._use(name, hub)) != HTTPStatus.UNAUTHORIZED:
                    yield f"standing orders: {hub} gave {status} to the revoked token {name}"
            for name in self._kept:
                if self._use(name, hub) == HTTPStatus.UNAUTHORIZED:
                    yield f"standing orders: {hub} has lost the token {name}"

    def _use(self, name, hub):
        address = self.consortium.cluster.urls[hub].removeprefix("http://")
        connection = http.client.HTTPConnection(address, timeout=15)
        try:
            body = json.dumps({"question": self.history.questions[0].question})
            headers = {"Authorization": f"Bearer {self._texts[name]}"}
            headers["Content-Type"] = "application/json"
            connection.request("POST", "/v1/answers", body, headers)
            return connection.getresponse().status
        finally:
            connection.close()


class Quarantines(Shift):
    """Quarantines one node and lifts that, in turn. The checker judges the answers meanwhile."""

    pause_s = 3.0

    def __init__(self, story):
        super().__init__(story)
        self._name, self._order = self.dice.choice(story.liars or story.consortium.nodes), None

    def step(self, hub):
        with self.consortium.client(hub) as client:
            if self._order:
                self._order.lifted_s = self._order.lifted_s or time.monotonic()
                if self._give(client, lift=True):
                    self._order = None
            else:
                self._order = Ordered("quarantine", self._name)
                self.history.orders.append(self._order)
                if self._give(client, force=True):
                    self._order.acknowledged_s = time.monotonic()
                    self.story.acknowledged(f"quarantined {self._name}", hub)

    def tidy(self):
        if self._order:
            self.step(self.consortium.hubs[0])

    def _give(self, client, **how):
        return any(
            e.remark is None for e in successes(client.quarantine(self._name, **how)).values()
        )


class Mutings(Shift):
    """Mutes one node and lifts that, in turn. No calibration or revert may end a muting."""

    pause_s = 5.0

    def __init__(self, story):
        super().__init__(story)
        self._name, self._spans = self.dice.choice(story.liars or story.consortium.nodes), []

    def step(self, hub):
        with self.consortium.client(hub) as client:
            if self._spans and self._spans[-1][1] is None:
                self._spans[-1][1] = time.monotonic()
                client.mute(self._name, lift=True)
                self.story.acknowledged(f"unmuted {self._name}", hub)
            elif client.mute(self._name).remark is None:
                self._spans.append([time.monotonic(), None])
                self.story.acknowledged(f"muted {self._name}", hub)

    def unmet(self, is_restored):
        for from_s, until_s in () if is_restored else self._spans:
            for call, answer in self.history.answers():
                is_within = from_s < call.sent_s and call.returned_s < (until_s or time.monotonic())
                if is_within and self._counts_in(answer):
                    yield f"muting: {answer.answer_id} counts {self._name}, which was muted"

    def _counts_in(self, answer):
        epoch = self.history.epochs.get(answer.epoch)
        return epoch and self._name in {*epoch.summary.members} - {*answer.muted}


class Cases(Shift):
    """Adds and removes cases, changes the edition, and reverts."""

    pause_s = 5.0

    def __init__(self, story):
        super().__init__(story)
        self._unused = iter(self.consortium.cases[FIRST_CASES:])
        self._added, self._removed = set(), set()
        with self.consortium.client() as client:
            self._removable = client.cases(client.status().epoch.number)[:10]

    def step(self, hub):
        self.dice.choice([self._add, self._add, self._remove, self._change_edition, self._revert])(
            hub
        )

    def unmet(self, is_restored):
        with self.consortium.client() as client:
            held = {each.case.question for each in client.cases(client.status().epoch.number)}
        for question in sorted(self._removed & held):
            yield f"cases: a removed one is back: {question}"
        for question in () if is_restored else sorted(self._added - held):
            yield f"cases: an added one is lost: {question}"

    def _add(self, hub):
        if self._calibrate(hub, "added a case", questions=[case := next(self._unused)], add=True):
            self._added.add(case.question)

    def _remove(self, hub):
        stored = self._removable.pop() if self._removable else None
        if stored and self._calibrate(hub, f"removed {stored.id}", remove=[stored.id]):
            self._removed.add(stored.case.question)

    def _change_edition(self, hub):
        name = f"syndrome of type {len(self.history.editions) + 1}"
        self.history.editions.append(edition := [*self.history.catalogue, Condition(name)])
        self._calibrate(hub, "changed the edition", catalogue=edition, no_splits=True)

    def _revert(self, hub):
        self._added.clear()
        if not self._calibrate(hub, "reverted", back_to=0, force=False):
            self.story.may_have_reverted = True

    def _calibrate(self, hub, what, **fields):
        return _calibrated(self.story, hub, what, None, **fields)


def _calibrated(story, hub, what, service, **fields):
    request = replace(CalibrationRequest(force=True), **fields)
    done = story.consortium.calibrate(hub, request, service)
    if done.outcome == "acknowledged":
        story.acknowledged(f"{what}, in epoch {done.epoch}", hub)
    else:
        story.say(f"not {what}, at {hub}: {done.outcome} {done.detail}")
    return done.outcome == "acknowledged"


class Diagnoses(Shift):
    """Confirms the diagnoses of recent answers, and erases some."""

    def __init__(self, story):
        super().__init__(story)
        self._tried, self._confirmed, self._erased = set(), [], []

    def step(self, hub):
        with self.consortium.client(hub) as client:
            if self._confirmed and self.dice.random() < 0.4:
                answer_id = self._confirmed.pop(0)
                if client.erase_confirmation(answer_id).remark is None:
                    self._erased.append(answer_id)
                    self.story.acknowledged(f"erased {answer_id}", hub)
                return
            recent = [e for e in self.history.calls[-20:] if e.answer and e.caller != "plain"]
            for call in [each for each in recent if each.answer.answer_id not in self._tried][-1:]:
                self._tried.add(answer_id := call.answer.answer_id)
                asked = self.history.questions[call.question]
                client.confirm(answer_id, asked.question, asked.answer)
                self._confirmed.append(answer_id)
                self.story.acknowledged(f"confirmed {answer_id}", hub)

    def unmet(self, is_restored):
        for hub in self.consortium.cluster.replicas:
            with self.consortium.client(hub) as client:
                for answer_id in self._erased:
                    if _is_held(client, answer_id):
                        yield f"diagnoses: {hub} holds that of {answer_id}, which was erased"
                for answer_id in () if is_restored else self._confirmed:
                    if not _is_held(client, answer_id):
                        yield f"diagnoses: {hub} has lost that of {answer_id}"


def _is_held(client, answer_id):
    try:
        return client.confirmation(answer_id).answer is not None
    except NotFound:  # a restore may lose the answer's summary
        return False


class Backups(Shift):
    """Backs up running replicas. One that succeeds with no warning must be fit to restore."""

    pause_s = 8.0

    def step(self, hub):
        self.story.back_up(hub)


class Members(Shift):
    """Removes one hospital and adds it again, each with a calibration, if it can be spared."""

    pause_s = 6.0

    def __init__(self, story):
        super().__init__(story)
        self._name, self._may_be_out = story.spare, False

    def step(self, hub):
        if self._name is None:
            return
        with self.consortium.client(hub) as client:
            if is_added := self._may_be_out:
                client.add_member(self._name)
            else:
                self._may_be_out = True
                client.remove_member(self._name)
        done = self.consortium.calibrate(hub, CalibrationRequest(force=True))
        if done.outcome == "acknowledged":
            self._may_be_out = not is_added
            self.story.acknowledged(f"{self._name} is a member: {is_added}, in {done.epoch}", hub)

    def tidy(self):
        if self._may_be_out:
            self.step(self.consortium.hubs[0])


class Nights(Shift):
    """One hospital indexes other notes, and the nightly calibration takes them up."""

    pause_s = 8.0

    def step(self, hub):
        cluster, name = self.consortium.cluster, self.story.changing
        notes = (cluster.workload / f"{name}.jsonl").read_text().splitlines(keepends=True)
        export = cluster.directory / "export.jsonl"
        export.write_text("".join(each for each in notes if self.dice.random() < 0.9))
        self.story.command("node", "index", cluster.config_path(name), export)
        done = self.consortium.calibrate(hub, CalibrationRequest(if_changed=True))
        if done.outcome == "acknowledged":
            self.story.acknowledged(f"took up {name}'s new notes, in epoch {done.epoch}", hub)


class Services(Shift):
    """Adds a second service, asks it, changes its cases and edition, and reverts and removes it.

    The checker and the other shifts judge the default service meanwhile, as if it were alone.
    """

    pause_s = 3.0
    NAME = "second"

    def __init__(self, story):
        super().__init__(story)
        self._cases = self.consortium.cases[-FIRST_CASES:]
        self._editions = [[*self.history.catalogue, Condition("second syndrome of type 0")]]
        self._exists = False  # None while that is in doubt
        self._removed, self._answers = set(), []
        if self.dice.random() < 0.75:
            self._add(self.consortium.hubs[0])
            self.story.back_up(self.consortium.hubs[0])

    def step(self, hub):
        steps = [self._remove_case, self._change_edition, self._revert, self._end, self._ask]
        (self.dice.choice(steps) if self._exists else self._add)(hub)
        self._ask(hub)

    def unmet(self, is_restored):
        with self.consortium.client() as client:
            summary = client.summary(service=self.NAME)
            if not is_restored and self._exists not in (None, bool(summary)):
                yield f"services: the second is {'back' if summary else 'lost'}"
            held = client.cases(summary.number, service=self.NAME) if summary else []
            for question in sorted(self._removed & {each.case.question for each in held}):
                yield f"services: a removed case is back: {question}"
            if summary:
                self._ask(self.consortium.hubs[0])
            detail = partial(client.epoch, service=self.NAME)
            for edition in () if is_restored else self._editions:
                yield from recheck(self._answers, detail, Catalogue(edition))[1]

    def _ask(self, hub):
        question = self.dice.choice(self.history.questions).question
        with self.consortium.client(hub) as client, suppress(*() if self._exists else [NotFound]):
            self._answers.append(answer := client.ask(question, trace=True, service=self.NAME))
            assert answer.service == self.NAME

    def _add(self, hub):
        self._exists = None
        cases = [each for each in self._cases if each.question not in self._removed]
        terms = {"catalogue": self._editions[-1], "no_splits": True}
        self._exists = self._calibrate(hub, "added", questions=cases, **terms) or None

    def _end(self, hub):
        self._exists = None
        with self.consortium.client(hub) as client:
            if client.remove_service(self.NAME).remark is None:
                self._exists = False
                self.story.acknowledged("removed the second service", hub)

    def _remove_case(self, hub):
        with self.consortium.client(hub) as client:
            number = client.status().epoch.number
            stored = self.dice.choice(client.cases(number, service=self.NAME))
        if self._calibrate(hub, f"removed {stored.id}", remove=[stored.id]):
            self._removed.add(stored.case.question)

    def _change_edition(self, hub):
        added = Condition(f"second syndrome of type {len(self._editions)}")
        self._editions.append(edition := [*self._editions[-1], added])
        self._calibrate(hub, "changed the edition", catalogue=edition, no_splits=True)

    def _revert(self, hub):
        if not self._calibrate(hub, "reverted", back_to=0, force=False):
            self.story.may_have_reverted = True

    def _calibrate(self, hub, what, **fields):
        return _calibrated(self.story, hub, f"{what}, in the second service", self.NAME, **fields)


SHIFTS = Tokens, Quarantines, Mutings, Cases, Diagnoses, Backups, Members, Nights, Services
