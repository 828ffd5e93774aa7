"""A made-up population, and a hub that takes an operator's commands with no processes.

Everything from a request to a set is the product's. The nodes are honest and all alike, so the rule
has no slack in which an unfair sample could hide.
"""

import math
import random
import zlib
from collections import defaultdict
from functools import lru_cache
from itertools import chain
from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace
from scipy.stats import binom

from concordance.epoch.record import Calibration, ConfirmedCases, ScoredQuestion
from concordance.epoch.rule import EpochRule, questions_for_table, rank_in
from concordance.hub.answering.proof import lack_of_proof
from concordance.hub.cases import confirmed_cases
from concordance.hub.cases.identity import every_case
from concordance.hub.cases.indexed import Indexed
from concordance.hub.cases.plan import questions_for
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.prepared import summarise
from concordance.hub.epochs.unproven import why_unproven
from concordance.hub.guide.planning import Cases, Guides, Lesson, Terms, planned, taught
from concordance.hub.guide.retold import retold
from concordance.merge.levels import reply_to
from concordance.wire.api import CalibrationRequest, LabelledQuestion
from concordance.wire.catalogue import Condition
from tests.hub.guide.rare import WORDS, table_of
from tests.hub.made_up_epochs import NODES, record_for
from tests.hub.test_editions import reopened

COMMON, RARE = [f"{e} disease" for e in WORDS[:16]], [f"{e} syndrome" for e in WORDS[16:24]]
UNKNOWN = f"{WORDS[24]} variant"  # no node knows it
SIGNS = {each: WORDS[100 + 6 * at :][:6] for at, each in enumerate([*COMMON, *RARE, UNKNOWN])}
FILLER, COMPLAINTS = WORDS[400:500], ["chest pain", "feeling unwell"]
_MEANS = {word: each for each in COMMON + RARE for word in SIGNS[each]}


@lru_cache(1 << 15)
def replies_to(question, choices):
    meant = [_MEANS.get(word) for word in question.split()]
    dice = random.Random(zlib.crc32(question.encode()))
    logs = [1.5 * math.sqrt(meant.count(each)) + dice.random() / 4 for each in choices]
    return (reply_to(range(len(choices)), [*map(math.exp, logs)]),) * NODES


@lru_cache
def _table(texts):
    dice, known = random.Random(0), [at for at, each in enumerate(texts) if each in COMMON + RARE]
    notes = ((dice.sample(SIGNS[texts[at]], 4) + dice.sample(FILLER, 6), at) for at in 30 * known)
    return table_of([(", ".join(words), at) for words, at in notes], len(texts))


class Clinic:
    """`words` are in a typed question. With none, cases are drawn from notes."""

    def __init__(
        self,
        seed,
        words=0,
        stock_share=0.0,
        vague_share=0.0,
        has_lists=False,
        telling=(0.45, 0.25),
        rarity=0.2,
    ):
        self.rarity = rarity  # of each rare condition, in percent
        self.telling = telling  # the share of words that are signs: common conditions, and rare
        self.dice, self.words = random.Random(seed), words
        self.stock_share, self.vague_share, self.has_lists = stock_share, vague_share, has_lists
        self.epochs, self._shown_ms, self._sampled, self._now_ms = [], {}, [], 0

    @property
    def is_merged(self):
        catalogue = self.epochs and self.epochs[-1].calibration.catalogue
        return bool(catalogue) and UNKNOWN not in catalogue.texts

    def catalogue(self, *, merged=False):
        rare = [Condition(each, f"E75.{at}", stratum="rare") for at, each in enumerate(RARE)]
        return [*map(Condition, COMMON + [UNKNOWN] * (not merged)), *rare]

    def patients(self, count, cut=8, *, rare=False, merged=False, broad=False, listed=0):
        """`broad` gives the vague rare ones an unspecific code."""
        dice, shares = self.dice, dict.fromkeys(RARE, self.rarity) | {UNKNOWN: 0.5}
        shares |= {} if rare else dict.fromkeys(COMMON, 6)
        shares[UNKNOWN] *= not rare or merged or self.is_merged
        found = []
        for answer in dice.choices([*shares], [*shares.values()], k=count):
            length, is_vague = (
                self.words or cut,
                answer in RARE and dice.random() < self.vague_share,
            )
            signs = 0.05 if is_vague else 0.8 if length < 6 else self.telling[answer in RARE]
            kinds = dice.choices([SIGNS[answer], FILLER], [signs, 1 - signs], k=length)
            text = " ".join(map(dice.choice, kinds))
            if not rare and dice.random() < self.stock_share:
                text, answer, is_vague = dice.choice(COMPLAINTS), dice.choice(COMMON[:4]), False
            case = LabelledQuestion(text, "E75" if broad and is_vague else answer)
            case.fewest_words = 0 if self.words else cut
            if self.has_lists:
                others = dice.sample(COMMON + RARE, 24)
                case.candidates = [*dict.fromkeys([answer, *others])]
                case.candidates = sorted(case.candidates[: listed or dice.choice([4, 4, 20])])
            found.append(case)
        return found

    def calibrate(self, sampled=None, newest=None, **terms):
        """As a hub does, but it uses any guide that it can, since liars may steer that choice.

        It takes the operator's word that new cases are of new patients. There is no floor, which
        could hide a bar that is too high.
        """
        request, last = CalibrationRequest(**terms), self.epochs[-1] if self.epochs else None
        plan = questions_for(request, last and confirmed_cases.from_files(last), 0.05)
        before = last and last.record
        period = confirmed_cases.period_for(request, before, before)
        if sampled := sampled or (period and self._sampled):
            period = ConfirmedCases(0, 1, False)
            plan, period = confirmed_cases.joined(plan, period, sampled, newest, Indexed(), 199)
        self._now_ms += 2
        texts = tuple(plan.catalogue.texts) if plan.catalogue else ()
        scored = [
            ScoredQuestion(each, replies_to(each.question, each.candidates or texts))
            for each in plan.everything
        ]
        stored = plan.dated(self._now_ms).with_replies(scored)
        record = record_for(stored, risk_parts=2, cap_is_fixed=True)
        record = confirmed_cases.paid_for(record, plan, period)
        record = replace(record, rank=rank_in(record, questions_for_table(record, stored)))
        if request.guide or request.new_guide or (before and before.guide != "off"):
            found = self._guide(record, stored, last and last.calibration, request.new_guide)
            record = replace(record, guide="used" if found.proven else "unused")
            guide = found.proven and found.proven.guide
            stored = replace(stored, guide=guide, successor=found.successor)
        self._shown_ms = {e.question: self._now_ms for e in plan.everything} | self._shown_ms
        self._sampled = sampled
        self.epochs.append(Epoch(record, reopened(stored)))

    def _guide(self, record, stored, last, is_renewed):
        asked, last = [each.asked for each in stored.cutoff + stored.extra], last or Calibration(())
        shown = {e.id: self._shown_ms[e.question] for e in asked if e.question in self._shown_ms}
        earlier = {each.id: each.question for each in every_case(last)}
        stored_ms = [each.frozen_ms for each in (last.guide, last.successor) if each]
        first_ms = min(self._shown_ms.values(), default=None)
        cases = Cases(record, stored, shown, frozenset(earlier), stored_ms, first_ms)
        if not is_renewed and (guides := cases.kept_of(last)):
            return Guides.among(cases, guides)
        cases = cases._replace(
            shown_ms=dict.fromkeys(retold(asked, [*earlier.values()]), 0) | shown
        )
        lesson = planned(cases, None, Terms(True, first_ms is None, True, b"lots"))
        if not isinstance(lesson, Lesson):
            return Guides()
        guide = taught(cases, lesson, [_table(tuple(stored.catalogue.texts))])
        cases = cases._replace(shown_ms={e.id: self._now_ms for e in asked} | shown)
        return Guides.among(cases, [replace(guide, frozen_ms=self._now_ms)])

    def shortfalls(self, count=1_000, *, if_claimed=True):
        """Each claim that fresh patients refute. Where cases are drawn, they type 8 words.

        What hubs refuse claims nothing. But it fails if they refuse more than the stock
        complaints, or than an epoch of drawn cases, so that no check is passed by refusing.
        """
        record, stored = self.epochs[-1]
        if if_claimed and why_unproven(record, stored):
            assert not self.words, "typed cases proved nothing"
            return {}
        rule, cut, found = EpochRule(record, stored, 1), 8, {}
        epoch = SimpleNamespace(summary=summarise(record, stored))
        groups = {"the set": {}, "the stratum": {"rare": True}}
        if self.has_lists:
            groups = {
                f"lists of {e.longest_list}": {"listed": e.longest_list} for e in rule.cohorts
            }
        for name, kind in groups.items():
            by_cohort = defaultdict(list)
            for each in self.patients(count, cut, **kind):
                asked = each.question, each.candidates or ()
                if if_claimed and (why := lack_of_proof(epoch, *asked)):
                    assert each.question in COMPLAINTS, why
                else:
                    by_cohort[rule.place_for(*asked)].append(_holding(rule, stored, each))
            for held in [*chain(*by_cohort.values())], *by_cohort.values():
                short, in_set, anywhere = np.sum(held, axis=0).tolist()
                shorter = short, rule.shortlist_coverage
                claims = {name: (in_set, 0.95), f"{name}, shorter": shorter}
                for claim, (hits, promised) in (
                    {name: (anywhere, 0.95)} if "rare" in kind else claims
                ).items():
                    if binom.cdf(hits, len(held), promised) < 1e-4:
                        found[claim] = hits / len(held)
        return found


def _holding(rule, stored, case):
    """Whether the shorter list has the answer, the set has, and either it or `not_excluded` has."""
    choices = tuple(case.candidates or stored.catalogue.texts)
    answer = choices.index(case.answer if case.answer in choices else RARE[0])
    replies = replies_to(case.question, choices)
    rule = rule.at(rule.place_for(case.question, case.candidates or ()))
    advice = rule.advice(case.question, case.candidates or ())
    kept = rule.decision(replies, len(choices), advice).kept
    if answer in dict(kept):
        return answer in dict(rule.shortlisted(replies, kept)), True, True
    return False, False, answer in dict(rule.not_excluded(replies, kept, advice))
