"""No padding gives a question the cutoffs of questions that tell the nodes more."""

import random
from functools import cache

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from concordance.epoch.bridge import own_rule
from concordance.epoch.codec import decode_record
from concordance.epoch.cohorts import cohorts_for
from concordance.epoch.known_words import KnownWords
from concordance.epoch.record import Calibration, CalibrationQuestion, Member
from concordance.epoch.rule import EpochRule
from concordance.epoch.shapes import shape_of
from concordance.hub.answering.deciding import Examining
from concordance.hub.answering.proof import lack_of_proof
from concordance.hub.cases.dividing import with_cohorts
from concordance.hub.cases.plan import CalibrationPlan
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.refusal import HubRefusal
from concordance.reading.findings import Finding, as_question
from concordance.reading.questions import READER, packed, read_question
from concordance.wire.cohorts import Cohort
from tests.hub.made_up_epochs import CATALOGUE, NODES, open_question, record_for

SIGNS = """fever cough rash nausea vomiting headache dizziness fatigue wheeze pallor jaundice tremor
myalgia syncope palpitations pruritus dysphagia insomnia tinnitus vertigo""".split()  # noqa: SIM905
NORMALS = [
    Finding("heart rate", value=72, unit="/min"),
    Finding("sodium", value=140, unit="mmol/L"),
    Finding("potassium", value=4.2, unit="mmol/L"),
    Finding("temperature", value=36.8, unit="C"),
    Finding("respiratory rate", value=14, unit="/min"),
]
STYLE = "margin: 0in 0in 8pt; line-height: 107%; font-size: 11pt; font-family: Calibri, sans-serif"

# Each leaves what the nodes are given as it was, or only repeats some of it.
DRESSINGS = [
    ", ".join,
    lambda signs: f'<p class="MsoNormal" style="{STYLE}">{", ".join(signs)}</p>',
    lambda signs: "<ul>" + "".join(f"<li> <b> {each} </b> </li>" for each in signs) + "</ul>",
    lambda signs: "\n".join(f"| {each} | yes | |" for each in signs),
    lambda signs: "\n".join(f"  *   {each}  " for each in signs),
    lambda signs: " , ".join(f"\x1b[1m {each} \x1b[0m" for each in signs),
    lambda signs: ". ".join([", ".join(signs)] * 5),
    lambda signs: ", ".join(each.upper() for each in reversed(signs)),
    lambda signs: ", ".join(signs) + ". Mother had gout, asthma, migraine and eczema.",
    lambda signs: ", ".join(signs) + ". Kein Fieber und kein Husten seit gestern Abend.",
]


@given(st.lists(st.sampled_from(SIGNS), min_size=1, unique=True), st.sampled_from(DRESSINGS))
def test_p1_nothing_that_leaves_the_scored_words_alone_changes_a_length(signs, dressed):
    assert shape_of(dressed(signs), (), READER) == ("text", len(signs), 0)


_PIECES = [*SIGNS[:4], *"no , . ; | - ? <b> </b> HR 72 75 mother and yes".split(), "\n", "\n\n"]  # noqa: SIM905


@given(st.lists(st.lists(st.sampled_from(_PIECES), max_size=8).map(" ".join), max_size=60))
def test_p1_texts_that_give_the_nodes_the_same_bytes_have_one_shape(texts):
    shapes = {}
    for text in texts:
        shape = shape_of(text, (), READER)
        assert shapes.setdefault(packed(read_question(text).findings), shape) == shape


def typed(signs, normals=()):
    return ", ".join([*signs, *(each.words for each in normals)])


def as_data(signs, normals=()):
    return as_question([*map(Finding, signs), *normals])


def coded(signs, normals=(), system="A"):
    return as_question([Finding(code=f"{system}{SIGNS.index(each)}0") for each in signs])


@cache
def epoch_of(form, is_stored):
    """Its cases have 12 signs, and two normal results. One that 0.7.0 stored names no reader."""
    dice, numbers = random.Random(0), np.random.default_rng(0)
    texts = [form(dice.sample(SIGNS, 12), dice.sample(NORMALS, 2)) for _ in range(300)]
    scored = ((open_question(numbers, 0), each) for each in texts)
    cutoff = tuple(replace(e, asked=replace(e.asked, question=text)) for e, text in scored)
    calibration = Calibration(cutoff, catalogue=CATALOGUE)
    members = tuple(Member(f"node-{n}", "", reader=READER) for n in range(NODES))
    record = record_for(calibration, members=members)
    if is_stored:
        cohort = Cohort(record.cohorts[0].form, 10, None, 0, 300, 10)
        record = decode_record(replace(record, format_version=6, cohorts=(cohort,)).stored)
    return PreparedEpoch(record, calibration, EpochRule(record, calibration))


def refusal(epoch, question):
    return Examining(question, None, False).do(epoch).lack_of_proof


PULSES = [Finding("heart rate", value=72 + at, unit="/min") for at in range(12)]
FILLER = "Seen in the clinic today for a second opinion, and so please advise on what comes next"
PADDED = [
    *((typed, dressed(SIGNS[:2])) for dressed in DRESSINGS),
    (typed, " ".join(SIGNS[:2] * 10)),
    (typed, f"{typed(SIGNS[:2])}. {FILLER}"),
    (typed, f"{typed(SIGNS[:2])}. No {', '.join(SIGNS[2:])}."),
    (typed, typed(SIGNS[:2], NORMALS)),
    (typed, ", ".join(f"HP:{n:07}" for n in range(20))),
    (typed, f'<p class="MsoNormal" style="{STYLE}"> </p>'),
    (as_data, as_data(SIGNS[:1], PULSES)),
    (as_data, as_data(SIGNS[:5], NORMALS)),
    (as_data, as_data([*SIGNS[:1], *("!" * n for n in range(1, 20))])),
    (as_data, as_data(f"fever{'!' * n}" for n in range(20))),
    (coded, coded(SIGNS, system="B")),
]


@pytest.mark.parametrize("is_stored", [False, True])
@pytest.mark.parametrize(("form", "question"), PADDED, ids=range(len(PADDED)))
def test_p1_a_padded_question_gets_no_set_and_a_whole_one_does(form, question, is_stored):
    epoch = epoch_of(form, is_stored)
    assert refusal(epoch, question)
    assert refusal(epoch, form(SIGNS[4:16], NORMALS[:2])) is None


def test_p5_a_stored_epoch_keeps_its_cohorts_and_a_bridge_still_holds_its_sets():
    """Hubs of 0.7.0 answer such a question, so only refusing may differ."""
    epoch, padded = epoch_of(typed, True), DRESSINGS[1](SIGNS[:2])
    assert epoch.record.format_needed == 6
    assert epoch.rule.shape_of(padded).length == len(padded.split())
    assert lack_of_proof(epoch, padded) is None and "tells too little" in refusal(epoch, padded)
    assert own_rule(epoch.record) != own_rule(epoch_of(typed, False).record)


@pytest.mark.parametrize(("users", "is_known"), [(4, False), (5, True)])
def test_a_refusal_shows_no_word_of_fewer_than_five_cases(users, is_known):
    stored = epoch_of(typed, False).calibration
    cutoff = [
        replace(e, asked=replace(e.asked, question=e.asked.question + ", quokka" * (at < users)))
        for at, e in enumerate(stored.cutoff)
    ]
    calibration = replace(stored, cutoff=tuple(cutoff))
    record = record_for(calibration, cohorts=cohorts_for([e.asked for e in cutoff], 199))
    assert EpochRule(record, calibration).known.lacking("quokka", 0) == (is_known,) * 3


def test_p1_a_template_with_unknown_codes_or_no_finding_has_too_few_known_words():
    dice, signs = random.Random(0), [f"sign{n}" for n in range(60)]

    def asked(found):
        told = f"{dice.randrange(20, 40)}-year-old woman with {', '.join(found)} for 5 months"
        return f"{told}. What is the likely cause?"

    cases = [CalibrationQuestion(asked(dice.sample(signs, 3)), (), 0) for _ in range(300)]
    known = KnownWords(cases, cohorts_for(cases, 199), READER)
    assert not known.lacking(asked(signs[:3]), 0)
    for found in ["ICD10:R7795", "ICD10:R5191", "ICD10:R1002"], ["symptoms"], signs[:1]:
        assert known.lacking(asked(found), 0).telling < 2


def test_cases_that_know_few_findings_refuse_codes_and_no_rare_finding():
    def asked(found):
        return f"30-year-old woman with {found} for 5 months. What is the likely cause?"

    cases = [CalibrationQuestion(asked(f"sign{n % 20} and rare{n}"), (), 0) for n in range(300)]
    known = KnownWords(cases, cohorts_for(cases, 199), READER)
    assert known.fewest[0].telling == 1
    assert not known.lacking(asked("halitosis and anti-Ne21"), 0)
    for found in "ICD10:R7795 and SNOMED:79879001", "R19.6 and R14", "that and this":
        assert known.lacking(asked(found), 0).telling == 0


@pytest.mark.parametrize("read", [0, 1_000])
def test_cases_with_no_scored_word_are_in_no_cohort(read):
    texts = [typed(SIGNS[:8])] * read + ["Paciente con tos, sin fiebre."] * 220
    plan = CalibrationPlan([CalibrationQuestion(e, (), 0) for e in texts], [], (), None, 0, [])
    outline = epoch_of(typed, False).record
    if read:
        assert [each.cases for each in with_cohorts(outline, plan).cohorts] == [read]
    else:
        with pytest.raises(HubRefusal, match="none of these cases has a word"):
            with_cohorts(outline, plan)
