"""Makes a sound epoch from one that hub/epochs/doubts.py doubts. No node is asked again.

Each step only enlarges sets or refuses more questions, so it takes no new risk.
"""

from msgspec.structs import replace

from concordance.epoch.guided_rule import GuidedRule
from concordance.epoch.record import Calibration, ConfirmedCases, EpochRecord
from concordance.epoch.rule import questions_for_table
from concordance.hub.cases.case_list import list_of, noted_in, terms_of
from concordance.hub.cases.identity import with_ids
from concordance.hub.epochs import doubts
from concordance.hub.muting.terms import Mutes
from concordance.hub.refusal import HubRefusal


def mended(old: EpochRecord, stored: Calibration) -> tuple[EpochRecord, Calibration]:
    """A draft, but for its calibration's digest. Refuses if the cases can't pay for it."""
    period, stored = old.confirmed or ConfirmedCases(0, 0, False), with_ids(stored)
    cases = list_of(stored, period.cases, old.alpha)
    terms = terms_of(cases, old.alpha)
    limit = max(terms.fewest_words, stored.unasked.fewest_words)
    unasked = noted_in(stored.unasked, cases, terms._replace(fewest_words=limit))
    calibration = replace(
        stored,
        unasked=unasked,
        guide=None if doubts.has_unfair_teachers(stored) else stored.guide,
    )
    if doubts.has_unfair_extras(stored):
        calibration = doubts.with_silent_extras(calibration)
    if unpaid := terms.charge - terms.count("removed"):
        old = replace(old, confirmed=replace(period, unconfirmed=period.unconfirmed + unpaid))
    draft = Mutes.of(old).applied_to(old, questions_for_table(old, stored))
    if not draft.rank:
        detail = "its cases are too few to pay for the doubt; run `concordance calibrate FILE`"
        raise HubRefusal("calibration_failed", detail)
    guide = calibration.guide
    if draft.guide == "used" and not (guide and GuidedRule(draft, calibration, guide).rank):
        draft = replace(draft, guide="unused")
    return replace(draft, usual_size=0.0, accepted=None), calibration
