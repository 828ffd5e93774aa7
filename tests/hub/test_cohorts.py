"""Each form and range of lengths has a proof of its own, or its questions are refused."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from concordance.epoch.cohorts import cohorts_for, whole_cases
from concordance.epoch.record import Calibration, CalibrationQuestion, ConfirmedCases
from concordance.epoch.rule import EpochRule, terms_of_cohort
from concordance.epoch.shapes import shape_of
from concordance.hub.answering.proof import lack_of_proof
from concordance.hub.cases.dividing import with_cohorts
from concordance.hub.cases.plan import questions_for
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.muting.ramps import choices
from concordance.hub.muting.tuning import tuned
from concordance.reading.findings import Finding, as_question
from concordance.reading.questions import READER
from concordance.wire.api import CalibrationRequest
from concordance.wire.cohorts import nearest_place, place_of
from tests.hub.clinic import Clinic, replies_to
from tests.hub.made_up_epochs import CATALOGUE, open_question, record_for

FEWEST = 199
WORDS = [f"w{n}" for n in range(999)]


def typed(words):
    return " ".join(["sore"] * words)


def coded(count):
    return as_question([Finding(each) for each in WORDS[:count]])


def ranges(lengths):
    cohorts = cohorts_for([CalibrationQuestion(typed(each), (), 0) for each in lengths], FEWEST)
    return [(each.shortest, each.longest) for each in cohorts]


def spread(count, median, sigma):
    lengths = np.random.default_rng(0).lognormal(np.log(median), sigma, count)
    return lengths.round().clip(1).astype(int).tolist()


@pytest.mark.parametrize("count", [200, 1_000, 10_000, 25_000])
def test_lengths_of_one_kind_stay_together_and_hardly_any_is_refused(count):
    lengths = spread(count, 32, 0.28)
    [(shortest, longest)] = ranges(lengths)
    assert longest is None and 8 < shortest <= sorted(lengths)[count // 400]


def test_p1_widely_spread_lengths_prove_nothing_for_a_thin_tail_of_short_ones():
    assert ranges(spread(2_000, 44, 0.72)) == [(16, None)]


@pytest.mark.parametrize("short", [300, 2_000, 3_500])
@pytest.mark.parametrize(("median", "sigma"), [(22, 0.15), (32, 0.28), (44, 0.72)])
def test_short_cases_get_a_cohort_of_their_own(median, sigma, short):
    long, brief = ranges(spread(2_000, median, sigma) + spread(short, 5, 0.25))[:2]
    assert long[1] is None and 8 <= long[0] <= 24
    assert brief[0] <= 4 and brief[1] == long[0] - 1


@given(
    st.dictionaries(
        st.tuples(st.booleans(), st.integers(1, 200), st.sampled_from([2, 10, 50])),
        st.integers(1, 400),
        min_size=1,
        max_size=8,
    )
)
def test_p1_every_cohort_has_its_cases_and_none_rests_on_an_easier_kind(counts):
    cases = [
        case
        for (is_coded, length, listed), count in counts.items()
        for case in [
            CalibrationQuestion(
                coded(length % 9 + 1) if is_coded else typed(length), ("x",) * listed, 0
            )
        ]
        * count
    ]
    cohorts, shapes = (
        cohorts_for(cases, FEWEST),
        [shape_of(e.question, e.candidates, READER) for e in cases],
    )
    whole = whole_cases(cohorts, cases, 250)
    most = max(sum(each.form == form for each in shapes) for form in ("text", "findings"))
    for cohort in cohorts:
        own = [at for at, each in enumerate(shapes) if cohort.rests_on(each)]
        assert cohort.cases == len(own) >= min(FEWEST, most) and whole.intersection(own)
        assert all(shapes[at].length <= (cohort.longest or 200) for at in own)
        assert all(shapes[at].listed >= cohort.longest_list for at in own)
    for each in set(shapes):
        assert place_of(each, cohorts) in (None, nearest_place(each, cohorts))
        assert len({e.shortest for e in cohorts if e.takes(each)}) <= 1


def mean_size(clinic, words):
    record, stored = clinic.epochs[-1]
    rule, texts = EpochRule(record, stored, 1), tuple(stored.catalogue.texts)
    asked = [each.question for each in Clinic(9, words=words).patients(300)]
    rules = {each: own for each in asked if (own := rule.proven_for(each))}
    assert len(rules) >= 0.97 * len(asked)  # a few have too few known words
    return np.mean([len(own.decide(replies_to(e, texts), len(texts))) for e, own in rules.items()])


@pytest.mark.parametrize("short", [50, 250, 1_000])
def test_p1_short_questions_are_covered_or_refused_and_cost_long_ones_nothing(short):
    clinic, long = Clinic(0, words=6), Clinic(1, words=24).patients(950)
    clinic.calibrate(questions=long, catalogue=clinic.catalogue())
    before = mean_size(clinic, 24)
    clinic.calibrate(questions=long + clinic.patients(short), catalogue=clinic.catalogue())
    assert mean_size(clinic, 24) <= before
    record, stored = clinic.epochs[-1]
    fewest = min(each.shortest for each in record.cohorts)
    assert (fewest <= 6) == (short >= FEWEST)
    for clinic.words in (max(fewest, 6), 12, 24):
        assert clinic.words < fewest or not clinic.shortfalls()
    if short == 50:  # with one cohort of them all, the short ones would be missed
        clinic.epochs.append(Epoch(replace(record, cohorts=()), stored))
        clinic.words = 6
        assert "the set" in clinic.shortfalls()


def test_p1_no_form_borrows_the_proof_of_another():
    dice = np.random.default_rng(0)
    texts = [typed(20)] * 300 + [coded(6)] * 250
    scored = [open_question(dice, 0) for _ in texts]
    cutoff = (
        replace(e, asked=replace(e.asked, question=t)) for e, t in zip(scored, texts, strict=True)
    )
    record = record_for(calibration := Calibration(tuple(cutoff), catalogue=CATALOGUE))
    epoch = PreparedEpoch(record, calibration, EpochRule(record, calibration))
    assert [each.cases for each in record.cohorts] == [300, 250]
    assert not any(lack_of_proof(epoch, each) for each in (typed(50), coded(7)))
    assert "another form" in lack_of_proof(
        epoch, as_question([Finding(code=f"R5{n}") for n in range(6)])
    )
    assert "too short: it has 2 scored words in findings" in lack_of_proof(epoch, coded(2))
    assert "too short: it has 3 scored words" in lack_of_proof(epoch, "chest pain and fever")


@pytest.mark.parametrize("are_worded", [True, False])
def test_p1_bare_codes_and_worded_findings_prove_nothing_for_each_other(are_worded):
    """Nodes may know a finding's words and not its code, or the other way round."""

    def asked(like, unlike):
        worded, bare = (like, unlike) if are_worded else (unlike, like)
        findings = [Finding(WORDS[n], code=f"C{n}") for n in range(worded)]
        return as_question(findings + [Finding(code=f"C9{n}") for n in range(bare)])

    dice = np.random.default_rng(0)
    scored = (open_question(dice, 0) for _ in range(300))
    cutoff = (replace(e, asked=replace(e.asked, question=asked(6, 0))) for e in scored)
    record = record_for(calibration := Calibration(tuple(cutoff), catalogue=CATALOGUE))
    epoch = PreparedEpoch(record, calibration, EpochRule(record, calibration))
    assert not (lack_of_proof(epoch, asked(6, 0)) or lack_of_proof(epoch, asked(6, 2)))
    assert all("another form" in str(lack_of_proof(epoch, asked(like, 6))) for like in (0, 1))
    assert "too short: it has 4" in str(lack_of_proof(epoch, asked(4, 2)))


def test_p1_words_that_the_hub_leaves_unread_borrow_no_proof():
    """The built-in scorer never sees them."""
    dice = np.random.default_rng(0)
    scored = (open_question(dice, 0) for _ in range(300))
    cutoff = (replace(e, asked=replace(e.asked, question=typed(20))) for e in scored)
    record = record_for(calibration := Calibration(tuple(cutoff), catalogue=CATALOGUE))
    epoch = PreparedEpoch(record, calibration, EpochRule(record, calibration))
    assert not lack_of_proof(epoch, f"{typed(20)}. Kein Fieber.")
    assert "too short: it has 12" in str(lack_of_proof(epoch, f"{typed(12)}. Kein {typed(9)}."))
    for each in f"{typed(18)}, sin rash", f"{typed(20)}, Ø fever":
        assert "nothing in the question can be scored" in str(lack_of_proof(epoch, each))


@pytest.mark.parametrize("foreign_cases", [0, 250])
def test_p1_nor_do_they_in_cohorts_that_count_words_as_written(foreign_cases):
    """As those of 0.7.0 do. A plug-in may know the language of the unread words."""
    dice, foreign = np.random.default_rng(0), f"{typed(18)}, sin rash"
    cutoff = tuple(
        replace(scored := open_question(dice, 0), asked=replace(scored.asked, question=each))
        for each in [typed(20)] * 300 + [foreign] * foreign_cases
    )
    cohorts = cohorts_for([each.asked for each in cutoff], FEWEST, reader=None)
    record = record_for(Calibration(cutoff[:300], catalogue=CATALOGUE), cohorts=cohorts)
    calibration = Calibration(cutoff, catalogue=CATALOGUE)
    epoch = PreparedEpoch(record, calibration, EpochRule(record, calibration))
    assert not lack_of_proof(epoch, f"{typed(20)}. Kein Fieber.")
    assert "too short: it has 12" in str(lack_of_proof(epoch, f"{typed(12)}. Kein {typed(9)}."))
    for each in foreign, f"{typed(20)}, Ø fever":
        assert ("could not be read" in str(lack_of_proof(epoch, each))) == (not foreign_cases)
        assert not foreign_cases or epoch.rule.place_for(each) == 1


@pytest.mark.parametrize(
    "padding",
    [
        *([Finding(f"gout {n}", mark) for n in range(9)] for mark in ("sought", "relative")),
        [Finding("w0"), Finding("W0"), Finding("w0", code="HP:1")] * 3,
    ],
)
def test_p1_findings_that_tell_nodes_nothing_make_no_question_longer(padding):
    signs = [Finding(WORDS[n], "absent" if n % 2 else "present") for n in range(6)]
    dice = np.random.default_rng(0)
    scored = (open_question(dice, 0) for _ in range(300))
    cutoff = (replace(e, asked=replace(e.asked, question=as_question(signs))) for e in scored)
    record = record_for(calibration := Calibration(tuple(cutoff), catalogue=CATALOGUE))
    epoch = PreparedEpoch(record, calibration, EpochRule(record, calibration))
    assert not lack_of_proof(epoch, as_question(signs + padding))
    assert "too short: it has 2" in str(lack_of_proof(epoch, as_question(signs[:2] + padding)))
    why = "too short: it has 1" if padding[0].mark == "present" else "nothing in the question can"
    assert why in str(lack_of_proof(epoch, as_question(padding)))


def test_p1_each_cohort_pays_for_its_own_ramp_and_for_the_whole_charge():
    clinic = Clinic(0, words=6)
    cases = Clinic(1, words=24).patients(1_200) + clinic.patients(300)
    clinic.calibrate(questions=cases, catalogue=clinic.catalogue())
    outline, stored = clinic.epochs[-1]
    record, _ = tuned(replace(outline, cap_is_fixed=False), stored, (), None, 0)
    own = terms_of_cohort(record, 1).record
    assert (own.cap, own.slope, own.risk_parts) in choices(own.cohorts[0].cases) and own.rank
    charged = replace(record, confirmed=ConfirmedCases(0, 0, False, unconfirmed=2))
    assert terms_of_cohort(charged, 1).record.rank < own.rank
    plan = questions_for(CalibrationRequest(), stored, 0.05)
    heavy = replace(outline, confirmed=ConfirmedCases(0, 0, False, unconfirmed=12))
    assert [len(with_cohorts(each, plan).cohorts) for each in (outline, heavy)] == [2, 1]
