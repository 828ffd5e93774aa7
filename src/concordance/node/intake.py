"""Takes in a batch of questions: it replies at once if it can, and otherwise makes jobs.

A node wakes for a question or two with cold caches, and each Python call then takes microseconds.
So all that stays the same from batch to batch is worked out once, as `Terms`.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import repeat
from time import monotonic, time
from typing import Any

import msgspec
from msgspec.structs import astuple

from concordance.node.habits import Habits
from concordance.node.job import Job
from concordance.node.record.entries import DECLINED, Asked, Names
from concordance.node.record.erasing import ALIKE_S
from concordance.node.record.recorder import Recorder
from concordance.node.scorer import OpenScorer
from concordance.wire.channel import Channel
from concordance.wire.messages import (
    CALIBRATION,
    Capacity,
    Decline,
    DeclineReason,
    LoadReport,
    Question,
    Questions,
    Reply,
    blocks_of,
)
from concordance.wire.numbering import unpack

_CLOCK_WINDOW_MS = 2_000
_BACKLOG_SHARE = 1 / 8  # of the deadline, spent on the way here
_CATCHING_UP_S = 0.003  # in each turn of the loop
_NO_NAMES = Names(0, [])

# (scorer, deadline_s, left_s): whether a batch could be scored in time
Consider = Callable[[OpenScorer, float, float], tuple[bool, Capacity | None]]
# From a batch's texts, lists and any findings, the first few replies. The others become jobs.
AtOnce = Callable[[Sequence[str], Sequence[list[str]], Sequence[bytes]], list[bytes]]
_Given = tuple[Sequence[str], Sequence[list[str]], Sequence[bytes]]

_decode_questions = msgspec.msgpack.Decoder(list[Question]).decode


@dataclass(slots=True)
class HubClock:
    """Tells how long a question has queued on its way here, without synchronised clocks.

    The quickest recent delivery stands for no queueing. Only recent ones count, as clocks drift.
    """

    _window: int = -2
    _least_ms: float = math.inf  # of the lags in that window
    _base_ms: float = math.inf  # and in the one before, too

    def queued_ms(self, sent_ms: int, now_ms: float) -> float:
        """How much longer this message took than the quickest recent one."""
        window, lag_ms = sent_ms // _CLOCK_WINDOW_MS, now_ms - sent_ms
        if window != self._window and window != self._window - 1:
            self._base_ms = min(lag_ms, self._least_ms if window == self._window + 1 else math.inf)
            self._window, self._least_ms = window, lag_ms
        elif lag_ms < self._least_ms:
            self._least_ms, self._base_ms = lag_ms, min(lag_ms, self._base_ms)
        return lag_ms - self._base_ms


@dataclass(slots=True)
class Terms:
    """How one link's batches of one kind are treated, until the node or the link next changes."""

    channel: Channel
    hub: str
    clock: HubClock
    numbered: list[str]  # the candidates that the hub has numbered
    scorer: OpenScorer | None
    refusal: DeclineReason  # if there is none
    confirmed: bool
    names: Names = _NO_NAMES  # for the record
    keeps_text: bool = False
    at_once: AtOnce | None = None
    has_findings: bool = False  # the hub has read the questions for this node


class Intake:
    """Each question that is neither answered at once nor declined goes to `handle`."""

    def __init__(
        self, consider: Consider, handle: Callable[[Job], None], recorder: Recorder | None
    ) -> None:
        self._recorder = recorder
        self.taken = self.declined = 0  # questions
        self._consider = consider
        self._handle = handle
        self._late = deque[tuple[float, Callable[[], bool], Callable[[], None]]]()  # with expiries
        self.at_once_for: Callable[[OpenScorer, bool], AtOnce | None] = lambda *_: None
        self.habits, self.forms_habits = Habits(), False
        self.has_room_for: Callable[[OpenScorer, Hashable], bool] = lambda *_: False

    def completed(self, terms: Terms, is_live: bool) -> Terms:
        """Fills in the fields that have defaults."""
        scorer, recorder = terms.scorer, self._recorder
        terms.at_once = self.at_once_for(scorer, is_live) if scorer else None
        if recorder:
            texts = scorer.catalogue.texts if scorer and scorer.catalogue else terms.numbered
            # A labelled case's text is never kept, since the operator may have to erase it.
            terms.names, terms.keeps_text = (
                recorder.names(texts),
                is_live and recorder.config.keep_text,
            )
        return terms

    def take(self, terms: Terms, batch: Questions) -> None:
        """Replies to a batch, declines it or queues it, and records it."""
        now_s = monotonic()
        queued_ms = terms.clock.queued_ms(batch.sent_ms, now_s * 1000.0)
        is_prompt = queued_ms <= _BACKLOG_SHARE * batch.deadline_ms
        if not (questions := _decode_questions(batch.questions)):
            return
        ids, texts, listed, _, seals, findings = zip(*map(astuple, questions))  # noqa: B905
        lists = listed if batch.catalogue else _unpacked(listed, terms.numbered)
        sent: list[Any] = [None] * len(ids)
        kept, names = texts if terms.keeps_text else [*map(len, texts)], terms.names
        asked = Asked(
            time(), terms.hub, batch.epoch, batch.reach, names.number, ids, kept, listed, sent
        )
        asked.callers = seals
        if kept is texts and abs(batch.sent_s - asked.time_s) > ALIKE_S:
            asked.hub_s = batch.sent_s
        expires_s = now_s + (batch.deadline_ms - queued_ms) / 1000
        given = texts, lists, findings if terms.has_findings else ()
        if is_prompt and self._reply_at_once(terms, batch, asked, given):
            if self.forms_habits:
                self._learn(terms, batch, asked, now_s * 1000.0 - batch.sent_ms - queued_ms)
            return
        if self._recorder is not None:
            self._recorder.note_unfinished(asked, names, expires_s)
        jobs = partial(self._make_jobs, terms, batch, questions, lists, asked, expires_s, is_prompt)
        if is_prompt or terms.at_once is None or expires_s <= now_s:
            jobs()
            return
        if not self._late:
            asyncio.get_running_loop().call_soon(self._catch_up)
        self._late.append(
            (expires_s, partial(self._reply_at_once, terms, batch, asked, given), jobs)
        )

    async def drain(self) -> None:
        """Until no late batch waits. Any that are not scored at once are then jobs."""
        while self._late:  # noqa: ASYNC110
            await asyncio.sleep(_CATCHING_UP_S)

    def _catch_up(self) -> None:
        """Late batches wait for fresh ones. As jobs they would cost too much to ever catch up."""
        until_s = monotonic() + _CATCHING_UP_S
        try:
            while self._late and (now_s := monotonic()) < until_s:
                expires_s, reply_at_once, make_jobs = self._late.popleft()
                if now_s < expires_s and not reply_at_once():
                    make_jobs()
        finally:
            if self._late:
                asyncio.get_running_loop().call_soon(self._catch_up)

    def _reply_at_once(self, terms: Terms, batch: Questions, asked: Asked, given: _Given) -> bool:
        """Replies to the first of the questions, and says whether that was all."""
        if terms.at_once is None or not (replies := terms.at_once(*given)):
            return False
        ids, count = asked.ids, len(replies)
        asked.sent[:count] = replies
        if self._recorder is not None:
            done = asked if count == len(ids) else asked.only(range(count))
            if not self._recorder.note(done, terms.names):
                asked.sent[:count] = [None] * count
                return False
        if batch.takes_blocks:
            terms.channel.send_now(*blocks_of(ids[0], terms.confirmed, replies))
        else:
            terms.channel.send_now(*map(Reply, ids, repeat(terms.confirmed), replies))
        self.taken += count
        return count == len(ids)

    def _learn(self, terms: Terms, batch: Questions, entry: Asked, least_lag_ms: float) -> None:
        """Only the plainest batches leave a habit: live ones, for the built-in ranker."""
        is_plain = (
            batch.takes_blocks and terms.has_findings and not (batch.report or terms.keeps_text)
        )
        if not (is_plain and batch.epoch > CALIBRATION and terms.scorer and self._recorder):
            return
        score, appending = terms.scorer.native_replies, self._recorder.appending(terms.names)
        if score and appending:
            most_lag_ms = least_lag_ms + _BACKLOG_SHARE * batch.deadline_ms
            self.habits.learn(
                terms.channel, batch, entry, terms.confirmed, most_lag_ms, score, appending
            )

    def _make_jobs(
        self,
        terms: Terms,
        batch: Questions,
        questions: list[Question],
        lists: Sequence[list[str]],
        entry: Asked,
        expires_s: float,
        is_prompt: bool,
    ) -> None:
        """Any load report leaves first, so that the hub can shed load before replies are late."""
        self.habits.forget()  # later batches must take their turns behind these
        numbered = enumerate(zip(questions, lists, strict=True))
        rest = [(at, each) for at, each in numbered if entry.sent[at] is None]
        channel, scorer, left_s = terms.channel, terms.scorer, expires_s - monotonic()
        report = LoadReport(batch.report, "declined" if left_s > 0 else "expired")
        is_live, shares = batch.epoch > CALIBRATION, set[int]()  # that the scorer has room for
        if scorer and left_s > 0:
            has_time, capacity = self._consider(scorer, batch.deadline_ms / 1000, left_s)
            shares = {question.share for _, (question, _) in rest}
            if is_live and not has_time:  # a calibration sets its pace by how late the replies are
                shares = shares - {0} if capacity else set()
                shares = {each for each in shares if self.has_room_for(scorer, (terms.hub, each))}
            report = LoadReport(batch.report, "taken", capacity, bool(capacity) and not shares)
        if batch.report:
            channel.send_now(report)
        if left_s <= 0:
            return
        reason: DeclineReason = "busy" if shares else "failed" if scorer else terms.refusal
        declined = []
        for at, (question, candidates) in rest:
            if scorer and question.share in shares:
                asked = batch.epoch, terms.confirmed, scorer, question.text, candidates
                job = Job(
                    channel, question.id, *asked, expires_s, is_backlog=is_live and not is_prompt
                )
                job.findings = question.findings if terms.has_findings else None
                job.share, job.deadline_s = (terms.hub, question.share), batch.deadline_ms / 1000
                if self._recorder is not None:
                    job.note = partial(self._recorder.note_one, entry, terms.names, at)
                self.taken += 1
                self._handle(job)
            else:
                entry.sent[at] = DECLINED
                declined.append(at)
                self.declined += 1
                channel.send(Decline(question.id, reason))
        if declined and self._recorder is not None:
            self._recorder.note(entry.only(declined), terms.names)


def _unpacked(listed: Sequence[list[str] | bytes], numbered: list[str]) -> list[list[str]]:
    return [unpack(each, numbered) if isinstance(each, bytes) else each for each in listed]
