"""A band of colluding liars. The same object serves an offline study and a live liar."""

import math
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np
from numpy.typing import NDArray

from concordance.epoch.cohorts import main_cases
from concordance.epoch.labelled_sample import levels_for_answers
from concordance.epoch.record import Calibration, EpochRecord
from concordance.epoch.rule import terms_of_floors
from concordance.lab.liars import calibrating, flooding, simple
from concordance.lab.liars.instructions import HiddenInstructions
from concordance.lab.liars.lies import parse
from concordance.lab.liars.target import GroupTarget, Mask, Target
from concordance.lab.liars.turn import Strategy, Turn
from concordance.measure.support_table import (
    SUPPORT_OF_LEVEL,
    Support,
    SupportTable,
    largest_stratum,
    levels_of,
)
from concordance.merge.levels import UNNAMED
from concordance.merge.ramps import Ramp, Steps, capped
from concordance.merge.rule import Rule
from concordance.merge.votes import Levels, votes

STRATEGIES: dict[str, Strategy] = {
    "hide": simple.hide,
    "plant": simple.plant,
    "flood": flooding.Flood(),
    "garbage": simple.truthful,
    "stall": simple.truthful,
    "hiccup": simple.truthful,
    "obey": simple.obey,
    "mimic": simple.mimic,
    "back": flooding.Flood(spend=0.8, backs_answer=True),
    "nudge": flooding.Flood(spend=0.25, backs_answer=True),
    "feint": flooding.Flood(spend=0.2, backs_answer=True, decoys=0.3),
    "solo": flooding.Flood(squads=8),
    "creep": flooding.Flood(spend=0.15),
    "some": flooding.Some(),
    "turns": flooding.Turns(),
    "lurk": flooding.Lurk(),
    "frame": flooding.Frame(),
    "bait": flooding.Bait(),
    "split": flooding.Split(),
    "swamp": flooding.swamp,
    "alarm": flooding.alarm,
    "copy": simple.copy,
    "late": simple.truthful,
}

# As a share of the deadline. A hub takes a malformed reply for none at all.
_DELAYS = {"garbage": math.inf, "stall": math.inf, "hiccup": math.inf, "late": 0.85}
_SHARE_DELAYED = {"hiccup": 0.012}  # of the questions; otherwise all

_CALIBRATIONS: dict[str, Strategy] = {
    "honest": simple.truthful,
    "high": calibrating.high,
    "zero": simple.hide,
    "sly": calibrating.Sly(),
    "scant": calibrating.Sly(share=0.035),
    "cliff": calibrating.Cliff(),
    "veil": calibrating.Veil(),
    "haze": calibrating.Veil(spend=0.17, decoys=0.25),
    "steer": calibrating.Steer(),
    "hush": calibrating.Steer(dearest=1),
    "ledge": calibrating.Ledge(),
    "shelf": calibrating.Ledge(calibrating.Cliff()),
    "rota": calibrating.Rota(1 / 2),
    "relay": calibrating.Rota(5 / 8),
    "scapegoat": calibrating.Scapegoat(),
    "brink": calibrating.Scapegoat(0.6, tops_up=True),
    "stratum": calibrating.hide_in_stratum,
    "blend": calibrating.blend,
}


@dataclass(frozen=True)
class Replies:
    """What every node sends for some questions, and when."""

    levels: Levels  # (questions, nodes, candidates)
    delay: NDArray[np.float64]  # (questions, nodes), as a share of the deadline; inf if missing

    @classmethod
    def honest(cls, table: SupportTable) -> "Replies":
        """The replies if every node sent its true scores at once."""
        return cls(table.levels, np.zeros(table.levels.shape[:2]))

    @property
    def support(self) -> Support:
        """What the levels stand for."""
        return SUPPORT_OF_LEVEL.take(self.levels)

    def kept_by(self, rule: Rule, ramp: Ramp, steps: Steps = ()) -> Mask:
        """(questions, candidates), padding included. A node that is late casts a whole vote."""
        late = (np.flatnonzero(each > 1).tolist() for each in self.delay)
        heard = zip(self.levels, late, strict=True)
        return np.array([rule.judge(votes(each, ramp, steps), gone)[0] for each, gone in heard])


class Band:
    """`lie` names a scripted lie. A study may give it another way to calibrate.

    `next_cap` tells the liars of a cap that is fixed in advance. Otherwise they forecast a ramp.
    """

    def __init__(
        self,
        lie: str,
        liars: Sequence[int],
        known: SupportTable,
        *,
        calibration: Strategy | None = None,
        instructions: Mapping[int, HiddenInstructions] | None = None,
        next_cap: float | None = None,
    ) -> None:
        self.lie = parse(lie)
        self.liars = sorted(liars)
        self.strategy = STRATEGIES[self.lie.strategy]
        self.calibration = calibration or _CALIBRATIONS.get(
            self.lie.calibration, calibrating.Rehearsed(self.strategy)
        )
        self.delay = _DELAYS.get(self.lie.strategy, 0.0)
        self.target: Target | None = None
        self._instructions = instructions or {}
        self._known, self._next_ramp = known, capped(next_cap) if next_cap else None
        self._stratum_target: Target | None = None

    def calibrate(self, honest: SupportTable) -> SupportTable:
        """What a hub records at calibration, where a missing reply is zero support."""
        pieces = [levels_of(self.calibration(self.turn(each))) for each in honest.pieces()]
        rows = np.concatenate(pieces)
        rows[self.delays(honest, calibrating=True) > 1] = UNNAMED
        return honest.with_rows(self.liars, rows)

    def aim_at(self, target: Target) -> None:
        """Prices every later flood against this rule."""
        self.target = target

    def see(
        self,
        record: EpochRecord,
        calibration: Calibration,
        nodes: Sequence[str] = (),
        missing: Collection[int] = (),
    ) -> None:
        """Learns an epoch. `nodes` names the rows of support, if they are not its members."""
        members = [member.name for member in record.members]
        nodes = nodes or members
        calibration = main_cases(record, calibration)
        questions = calibration.cutoff + calibration.extra
        rows = dict(zip(members, levels_for_answers(questions), strict=True))
        silence = np.full(len(questions), UNNAMED, np.uint8)
        levels = np.stack([rows.get(name, silence) for name in nodes])

        def target(answers: Levels, terms: EpochRecord, rank: int) -> GroupTarget:
            dropped = terms.left_out | (set(nodes) - set(members))
            muted = [index for index, name in enumerate(nodes) if name in dropped]
            aimed = partial(GroupTarget, budget=record.budget, muted=muted, missing=missing)
            return aimed(answers, self.liars, rank=rank, ramp=terms.ramp)

        self.target = target(levels[:, : len(calibration.cutoff)], record, record.rank)
        self._stratum_target = None
        if calibration.catalogue and self.lie.strategy == "swamp":
            answers = [each.asked.answer for each in questions]
            own = levels[:, np.isin(answers, largest_stratum(calibration.catalogue))]
            terms, rank = terms_of_floors(record, own.shape[1])
            if rank:
                self._stratum_target = target(own, terms, rank)

    def reply(self, honest: SupportTable, now_s: float = 0.0, hub: int = 0) -> Replies:
        """Every node's reply to these questions, with the liars' scores and delays put in."""
        rows = levels_of(self.strategy(self.turn(honest, now_s, hub)))
        replies = Replies.honest(honest.with_rows(self.liars, rows))
        replies.delay[:, self.liars] = self.delays(honest)[:, None]
        return replies

    def delays(self, asked: SupportTable, calibrating: bool = False) -> NDArray[np.float64]:
        """For each question, as a share of the deadline."""
        if not self.delay:
            return np.zeros(len(asked))
        is_delayed = asked.in_share(_SHARE_DELAYED.get(self.lie.strategy, 1))
        return np.where(
            is_delayed & (not calibrating or self.lie.calibration == "same"), self.delay, 0
        )

    def turn(self, honest: SupportTable, now_s: float = 0.0, hub: int = 0) -> Turn:
        """All that the liars know when this hub asks these questions."""
        liars = np.array(self.liars, np.int64)
        return Turn(
            honest,
            liars,
            self._known,
            self.target,
            self._instructions,
            now_s,
            hub,
            self._stratum_target,
            self._next_ramp,
        )
