"""What plainly identifies a patient is found, and clinical text that resembles it is not."""

import time

import pytest

from concordance.wire.identifiers import identifiers_in

IDENTIFYING = {
    "a name": [
        "Seen with Mrs. O'Brien today",
        "Mr\u00a0Álvarez has a cough",
        "Patient name: OKAFOR, ADA",
        '{"name": "Ada Okafor"}',
        "Patient: Ada Okafor",
        "Ada N. Okafor is a 54-year-old woman",
        "John Smith, 54, chest pain",
        "Jane Doe with fever",
        "This Patient, a woman called Ada Okafor, has fever",
    ],
    "a birth date": [
        "DOB: 03/04/1961",
        "d.o.b. 3.4.61",
        "date of birth is 1961-04-03",
        "born on the 3rd of April 1961",
        "Birthdate April 3, 1961",
    ],
    "a record number": ["MRN#4417702", "mrn 4417", "Hospital no. K4417702", "NHS 943 476 5919"],
    "a national id": ["SSN 999945397", "(999-94-5397)", "National insurance no QQ 12 34 56 C"],
    "a phone number": ["Tel: 020 7946 0958", "(555) 810-7203", "call +44 20 7946 0958"],
    "an email address": ["ada.okafor@example.org"],
    "a street address": ["of 12 Mill Road", "lives at 633 Abernathy Landing"],
}
CLINICAL = [
    "The Patient is a 54-year-old with MS. Moderate MR. No AS. QTc 450 ms. Normal axis.",
    "Chest Pain, 54 year old. Caucasian Male, a 54-year-old. Patient: Elderly Man",
    "Charles Bonnet syndrome, Marcus Gunn pupil, Austin Flint murmur, Lou Gehrig disease",
    "PATIENT NAME:  **NAME[AAA, BBB M]  Mr. **NAME[AAA] is a **AGE[in 30s]-year-old",
    "Patient name: [removed]\nFindings: fever",
    "Patient name: ***\nFever. Mr. ___ Reports fever",
    "Name: ___   Unit No: ___\nAdmission Date: ___",
    "Patient:\n- Fever\n- Cough\nPt:\nFever, Cough",
    "White cell: 14.2 (4.0-11.0) on day 3\nLow Respiratory Drive",
    "On Ms Contin. MR Angiography on 03/04/2021. Drug name: Aspirin. Name: Unknown Male",
    "Born at 36 weeks, born in 1961, birth weight 3.2 kg. Hep B. 12/03/2020",
    "Platelets 1200000, viral load 10000000, BP 120-80, NDC 0002-8215-01, SNOMED 84114007",
    "NM_000059.4:c.5946delT, rs80359550, OMIM 143100, +1 oedema 10 20 30 40, 5 mg@night",
    "Rang NHS 111 on 2 days. Patient no longer smokes. Mobile with 2 sticks. Lives at home.",
]


@pytest.mark.parametrize(
    ("kind", "text"), [(kind, text) for kind, texts in IDENTIFYING.items() for text in texts]
)
def test_each_kind_is_named(kind, text):
    assert identifiers_in(text) == [kind]


@pytest.mark.parametrize("text", CLINICAL)
def test_clinical_text_passes(text):
    assert identifiers_in(text) == []


def test_the_whole_text_is_read_and_neighbours_in_a_list_do_not_combine():
    assert identifiers_in("1-" * 9_990 + " MRN 4417702", ["Mr Okafor"]) == [
        "a name",
        "a record number",
    ]
    assert identifiers_in("no MRN", ["4417702", "near Miss", "Gout"]) == []


PASTED = [
    "Patient Name:        OKAFOR, Ada",
    "DOB:      3/4/1961",
    "NHS No:        943 476 5919",
    "SSN:        999945397",
    "Tel:        020 7946 0958",
    "    Name: Ada Okafor",
    "- Name: Ada Okafor",
    "• Name: A. Okafor",
    "Ward 7\tName: Ada Okafor",
    "Name: Okafor,Ada",
    "Name: de Souza, Ana",
    "**Name:** Ada Okafor",
    "__MRN__: `4417702`",
    "<td>MRN</td><td><b>4417702</b></td>",
    "| DOB | 03/04/1961 |",
    "| Name | Ada Okafor |",
    "| Ward | DOB | Sex |\n|---|---|---|\n| 7 | 03/04/1961 | F |",
    "Ward\tMRN\r\n7\t4417702",
    "<table><tr><th>Name</th><th>Ward</th></tr><tr><td>Ada Okafor</td><td>7</td></tr></table>",
    "MRN        Ward\n4417702    7",
    "Ward,DOB\n7,03/04/1961",
    "| **Name** | Ada Okafor |",
    "MRN:&#160;4417702",
    "DOB (dd/mm/yyyy): 03/04/1961",
    "DOB: 1961/4/3",
    "DOB/Age: Apr-03-1961",
    "MRN \u2013 4417702",
    "MRN........: [4417702]",
    "ＭＲＮ：４４１７７０２",
    "Mrs de Souza",
    "Mr van der Berg",
    "Mr.Okafor",
    "Tel (home): 020 7946 0958",
    "1-555-810-7203",
    "555\u2011810\u20117203",
    "+44 (0)20 7946 0958",
    "ada@163.com",
    "123 N. Main Street",
    "lives at 350 5th Avenue",
    "Address:\n    12 MILL ROAD",
]


@pytest.mark.parametrize("text", PASTED)
def test_no_layout_hides_an_identifier(text):
    assert identifiers_in(f"{text}\nFever and cough.")


def test_clinical_text_passes_in_columns_too():
    table = "| Name | Dose | Route |\n|---|---|---|\n| **Aspirin** | 75 mg | Oral |\nDOB unknown\n"
    assert identifiers_in(f"{table}Seen 03/04/2021\nWBC    12000\npH: 7.35  35  120") == []


@pytest.mark.parametrize(
    "piece", ["_", "a_", " ", "<a", "(a", "-", "| ", "\n ", "\tmrn", "<b ", "**a", "id,", "&a"]
)
def test_the_time_is_linear_in_the_length(piece):
    began_s = time.thread_time()
    identifiers_in(f"a{piece * 200_000}a")
    assert time.thread_time() - began_s < 5
