"""Today's reader gives a mark only to what it can account for. The texts are model-written.

In a reading, `-` is absent, `<` past, `@` a relative's and `?` sought. Unread parts are in braces.
"""

import hashlib

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from benchmarks.reading import SNIPPETS, judged, snippets_in
from concordance.reading.clauses.lexicon import lexicon
from concordance.reading.findings import Finding, as_question
from concordance.reading.questions import FIRST_READER, READER, packed, read_question
from concordance.reading.values.results import TESTS
from concordance.reading.vocabulary import Vocabulary, compiled
from concordance.reading.vocabulary_terms import Term
from tests.reading.test_skipped_forms import random_notes

SIGNS = {"present": "", "absent": "-", "relative": "@", "sought": "?"}
READINGS = {
    # A denial covers a list only while its items are bare.
    "Denies fever, chills or sweats": "-fever | -chills | -sweats",
    "No fever, cough +, wheeze ++": "-fever | cough | wheeze",
    "Denies fever, + cough": "-fever | cough",
    "Denies fever, pos for cough": "-fever | cough",
    "No fever, cough present, rash noted": "-fever | cough | rash noted",
    "No fever, abdomen soft": "-fever | abdomen soft",
    "no HTN, non-smoker": "-HTN | non-smoker",
    "No wheeze, crackles at the base": "-wheeze | {crackles at the base}",
    "Fever, no cough, headache": "Fever | -cough | {headache}",
    "No fever, headache, no rash": "-fever | -rash | {headache}",
    "Tics. No fits, squint, high palate, gout": "Tics | -fits | -squint | -high palate | -gout",
    "Denies fever; cough": "-fever | {cough}",
    "It is not true that she has fever": "-true | {she has fever}",
    "Fever is not absent": "{Fever is, not absent}",
    "Fever? Not really": "{Fever: Not really}",
    "Cough, (no fever), rash": "Cough | -fever | rash",
    "No history: fever": "-medical history | {fever}",
    "no significant PMH positive for fever": "{no significant PMH positive for fever}",
    # A denial after its finding
    "Chest pain negative": "-Chest pain",
    "Ferritin not raised, neck not stiff": "-raised Ferritin | -stiff neck",
    "Lump not tender": "Lump | -tender",
    "Na, K and ferritin normal": "-abnormal sodium | -abnormal potassium | -abnormal ferritin",
    "ANA and ANCA both negative": "-ANA | -ANCA",
    "Fever negative cough": "{Fever negative cough}",
    "fever - cough +": "cough | {fever}",
    "influenza type A -, cough +": "cough | {influenza type A -}",
    "°guarding, soft": "soft | {°guarding}",
    "Febrile yesterday but not today": "{Febrile yesterday, not today}",
    "Rash: not assessed. Fever: no": "-Fever | {Rash: not assessed}",
    # A cue that trails a name does not reach what follows.
    "HIV-negative 34 year old with fever": "-HIV | 34 year old with fever",
    "CT negative on admission with new headache": "-CT on admission | new headache",
    "Seizure free for 2 years with headaches": "-Seizure for 2 years | headaches",
    "Pain resolved with paracetamol": "<Pain | paracetamol",
    "Asthma in mother with wheeze": "@Asthma | {wheeze}",
    "Troponin negative after chest pain": "{Troponin negative after chest pain}",
    "Fever after MMR vaccine with rash": "Fever | ?MMR vaccine | rash",
    "Diarrhoea on malaria prophylaxis": "Diarrhoea | ?malaria prophylaxis",
    "Denies rash after vaccine, cough": "-rash after vaccine | -cough",
    "No fever after vaccination": "-fever after vaccination",
    # Other people
    "Husband witnessed seizure and tongue biting": "seizure | tongue biting",
    "Wife found him unresponsive": "him unresponsive",
    "Wife filmed twitching and drooling": "{Wife filmed twitching} | {drooling}",
    "Father died of stroke": "@died of stroke",
    "Seizures. No family history of seizures": "Seizures | @no seizures",
    "Mother does not have seizures": "@no seizures",
    "no neuropathy, FH+ ataxia": "-neuropathy | @ataxia",
    "no fever, father had MI": "-fever | @MI",
    "Cough. No FH - fever": "Cough | @No FH | {fever}",
    "Mother denies fever. Mum says he is wheezy": "-fever | he is wheezy",
    "Mother has asthma and she has wheeze": "@asthma | {she has wheeze}",
    # Time, and what is only sought
    "2 wk hx of fever, night sweats": "2 wk hx of fever | night sweats",
    "h/o pancreatitis, pain since last night": "<pancreatitis | pain since last night",
    "History of asthma, wheeze": "<asthma | {wheeze}",
    "Diarrhoea has settled. Baby stopped feeding": "<Diarrhoea | Baby stopped feeding",
    "Developed jaundice 3 weeks ago": "Developed jaundice 3 weeks ago",
    "Rash appeared last week": "Rash appeared last week",
    "Noticed a lump in 2015": "{Noticed a lump in 2015}",
    "Developed fever and rash 3 weeks ago": "Developed fever | {rash 3 weeks ago}",
    "Fever and rash 2 weeks ago, persisting": "Fever | rash 2 weeks ago | persisting",
    "Fever 2 weeks ago, persistent cough": "<Fever 2 weeks ago | persistent cough",
    "?Marfan, tall": "?Marfan | tall",
    "r/o Legius, freckling": "?Legius | {freckling}",
    "Return to us if he has fever or rash": "Return to us | ?he has fever | ?rash",
    # Values
    "WBC 2,100 (4.0-11.0)": "{WBC 2,100 (4.0-11.0)}",
    "Platelets 2.5 lakhs/cumm, WBC 65 x10^2/uL": "-abnormal platelets | -abnormal white cell count",
    "Platelets 2.5 crores": "{Platelets 2.5 crores}",
    "CRP 9 mg/L (<5), K 5.0 mmol/L H (3.4-4.8)": "high CRP | high potassium",
    "K 5.3 (reference range, 3.5 to 5.5)": "-abnormal potassium",
    "K 5.3 (our lab: 3.5-5.5)": "our lab | 3.5-5.5 | {K 5.3}",
    "Na 121 L, K 4.1 H": "low sodium | {K 4.1 H}",
    "Transferrin sats 45%, Free calcium 1.2": "{Transferrin sats 45%} | {Free calcium 1.2}",
    "Glycated hemoglobin 6.9": "high HbA1c",
    "Procalcitonin 0,850 ng/mL": "high procalcitonin",
    "Ca2+ 1.20 mmol/L": "{Ca2+ 1.20 mmol/L}",
    "Urine sodium 20, osmolality 250": "{Urine sodium 20} | {osmolality 250}",
    "Sodium was 140 last week, now 121": "low sodium",
    "Hb 9.1, down from 14": "low hemoglobin",
    "Na 140, 132, 121": "121 | {Na 140, 132}",
    "base excess: -8": "base excess | -8",
    # Ages
    "4 month old p/w cough, HR 140": "4 month old | cough | -abnormal heart rate",
    "1y3m, HR 130": "1y3m | -abnormal heart rate",
    "4mo, RR 40": "4mo | -abnormal respiratory rate",
    "6 mo cough, HR 140": "6 mo cough | {HR 140}",
    "Woman, gestational age 32 weeks, HR 135": "Woman | gestational age 32 weeks | high heart rate",
    "1 month old, Hct 43%": "1 month old | -abnormal hematocrit",
}


def shown(question, reader=READER):
    findings, unread, _ = read_question(question, reader)
    parts = [("<" if each.past else SIGNS[each.mark]) + each.text for each in findings]
    return " | ".join([*parts, *(f"{{{each}}}" for each in unread)])


@pytest.mark.parametrize(("question", "reading"), READINGS.items())
def test_a_clause_is_read_rightly_or_is_unread(question, reading):
    assert shown(question) == reading


def test_a_short_form_that_is_denied_stays_wholly_denied_in_its_long_form():
    vocabulary = Vocabulary(compiled([Term("Myocardial infarction", synonyms=["MI"])]))
    assert shown(vocabulary.reworded("MI negative")) == "-Myocardial infarction"


def test_a_repeat_is_given_to_the_nodes_once():
    assert (
        shown("Cough. cough, coughs. No cough. K 6.1, K 6.2") == "Cough | -cough | high potassium"
    )
    assert read_question(as_question([Finding("rash")] * 2)).findings == [Finding("rash")]


def test_few_snippets_are_misread_and_most_are_read():
    verdicts = [each for snippet in snippets_in(SNIPPETS) for each in judged(snippet, READER)]
    assert verdicts.count("wrong") <= 0.01 * len(verdicts)
    assert verdicts.count("right") >= 0.85 * len(verdicts)
    first = [each for snippet in snippets_in(SNIPPETS) for each in judged(snippet, FIRST_READER)]
    assert first.count("wrong") > 0.05 * len(first)  # so the judge can fail


WORDS = sorted({word for each in READINGS for word in each.split()} | {*"\n,.(:)☐", "K 7.2"})


@given(st.lists(st.sampled_from(WORDS)).map(" ".join))
def test_any_words_are_read_and_their_reading_gives_the_nodes_the_same(question):
    if findings := read_question(question).findings:
        assert packed(read_question(as_question(findings)).findings) == packed(findings)


def test_the_reader_is_frozen():
    """Stored epochs rest on it. If this fails, undo the change, or add a reader of another name."""
    texts = [*READINGS, *random_notes(3_000), *(text for text, _ in snippets_in(SNIPPETS))]
    readings = [(each[:2], packed(each.findings)) for each in map(read_question, texts)]
    digest = hashlib.sha256(msgspec.json.encode([readings, lexicon().cues]))
    digest.update(repr(TESTS).encode())
    assert (READER, digest.hexdigest()[:16]) == ("findings-2", "fde8411e0aa2515c")
