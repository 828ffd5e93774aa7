"""Whatever commands made a calibration, each of its claims covers fresh patients."""

import random
from contextlib import suppress

import pytest
from msgspec.structs import replace

from concordance.hub.cases.stored_cases import listed
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import LabelledQuestion
from tests.hub.clinic import COMMON, RARE, SIGNS, UNKNOWN, Clinic
from tests.hub.test_editions import drawn


def a_file(clinic, cut=8, **terms):
    stock_phrase = [LabelledQuestion(" ".join(SIGNS[COMMON[0]]), COMMON[0], COMMON[:4])] * 3
    if not (clinic.epochs or clinic.has_lists):
        terms["catalogue"] = clinic.catalogue()
    clinic.calibrate(questions=clinic.patients(2_500, cut) + stock_phrase, **terms)


def more(clinic, cut):
    clinic.calibrate(questions=clinic.patients(clinic.dice.choice([15, 700]), cut), add=True)


def a_new_guide(clinic, cut):
    clinic.calibrate(questions=clinic.patients(700, cut), add=True, new_guide=True)


def extra_cases(clinic, cut):
    clinic.calibrate(extra_questions=clinic.patients(700, cut, rare=True))


def broad_extra_cases(clinic, cut):
    clinic.calibrate(extra_questions=clinic.patients(700, cut, rare=True, broad=True))


def a_merge(clinic, cut):
    edition = {"catalogue": clinic.catalogue(merged=True), "successors": {UNKNOWN: RARE[0]}}
    try:
        clinic.calibrate(**edition)
    except HubRefusal:
        extra = clinic.patients(700, cut, rare=True, merged=True)
        clinic.calibrate(extra_questions=extra, **edition)


def confirmed(clinic, _, count=600):
    sampled = [drawn(each.question, each.answer) for each in clinic.patients(count)]
    sampled = [each._replace(time_ms=at) for at, each in enumerate(sampled)]
    clinic.calibrate(sampled, newest=clinic.dice.choice([None, 600, 1_500]))


def a_removal(clinic, _):
    """Of the cases that say least."""
    cases = [each for each in listed(*clinic.epochs[-1]) if each.kind != "confirmed"]
    signs = {word for words in SIGNS.values() for word in words}
    cases.sort(key=lambda each: sum(word in signs for word in each.case.question.split()))
    clinic.calibrate(remove=[each.id for each in cases[: clinic.dice.choice([5, 60, 200])]])


def an_export(clinic, _):
    clinic.calibrate(
        questions=[e.case for e in listed(*clinic.epochs[-1]) if e.kind == "file"] or None
    )


def going_back(clinic, _):
    catalogues = [each.calibration.catalogue for each in clinic.epochs[-2:]]
    if catalogues[0] == catalogues[-1]:
        clinic.epochs.append(clinic.epochs[-2:][0])


STEPS = [a_file, more, a_new_guide, extra_cases, broad_extra_cases, a_merge, confirmed]
STEPS += [a_removal, an_export, going_back]
POPULATIONS = [
    {},
    {"words": 16, "stock_share": 0.12},
    {"words": 5, "stock_share": 0.08},
    {"words": 12, "telling": (0.45, 0.45)},
    {"words": 12, "vague_share": 0.2, "telling": (0.45, 0.45)},
    {"words": 8, "telling": (0.4, 0.4), "rarity": 1},
    {"words": 8, "has_lists": True},
    {"words": 12, "stock_share": 0.1, "has_lists": True},
]


@pytest.mark.long
@pytest.mark.parametrize("seed", [*range(64), 261, 1572])  # those two reach rarer faults
def test_p1_every_claim_holds_after_each_of_any_commands(seed):
    dice, clinic = random.Random(seed), Clinic(seed, **POPULATIONS[seed % len(POPULATIONS)])
    a_file(clinic, guide=dice.random() < 0.5)
    assert not clinic.shortfalls(), "after the first file"
    steps, done = [extra_cases] * (dice.random() < 0.6) + dice.sample(STEPS, 6), []
    for step in steps:
        with suppress(HubRefusal):
            step(clinic, cut := dice.choice([8, 32]))
            done.append(f"{step.__name__} at {cut} words")
            assert not clinic.shortfalls(), f"after {', '.join(done)}"
    assert done


@pytest.mark.parametrize(
    ("population", "guide", "steps"),
    [
        (1, True, [(a_file, 8)]),
        (3, False, [(extra_cases, 8), (a_merge, 8)]),
        (2, False, []),
    ],
    ids=["second file", "merged", "stock phrase"],
)
def test_p1_commands_that_once_left_an_unfair_sample_are_carried_out(population, guide, steps):
    clinic = Clinic(0, **POPULATIONS[population])
    a_file(clinic, guide=guide)
    for step, cut in steps:
        step(clinic, cut)
    assert (clinic.epochs[-1].record.guide == "used") == guide
    assert not clinic.shortfalls()


def test_p1_extra_cases_with_too_broad_a_code_are_paid_for_or_refused():
    a_file(clinic := Clinic(0, words=12, vague_share=0.2))
    with pytest.raises(HubRefusal, match="broader codes"):
        broad_extra_cases(clinic, 8)
    extra = clinic.patients(40, rare=True, broad=True)
    clinic.calibrate(extra_questions=extra)
    a_file(clinic)
    first, *_, last = (each.record.confirmed.unconfirmed for each in clinic.epochs)
    assert last - first == [each.answer for each in extra].count("E75") > 0


def test_p1_patients_whom_nodes_have_seen_in_other_words_are_no_secret_from_a_forced_guide():
    clinic = Clinic(0, words=12)
    clinic.calibrate(questions=(seen := clinic.patients(1_000)), catalogue=clinic.catalogue())
    clinic.calibrate(questions=seen, guide=True)
    assert clinic.epochs[-1].record.guide == "unused"
    again = [replace(each, question=f"Today: {each.question}") for each in seen]
    clinic.calibrate(questions=again, new_guide=True, force=True)
    assert clinic.epochs[-1].record.guide == "unused"
    clinic.calibrate(questions=clinic.patients(1_000), new_guide=True, force=True)
    assert clinic.epochs[-1].record.guide == "used"
