"""What plainly identifies a patient is found, and clinical text that resembles it is not."""

import time
import unicodedata

import pytest

from concordance.reading.identifiers import identifiers_in, objection_to_identifiers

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
        *("MR KHAN has a cough", "MS. O'NEIL, 54 YO, COUGH", "Saw MISS Okafor, who has a cough"),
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
    "MR BRAIN has been booked. MR ANGIOGRAM is normal. MS FLARE, 2 days. MR Spine was clear",
    *("Raised lactate on MRS. Hypotonia", "Abnormal MRI/MRS. Ataxia", "Peak on MRS\nSeizures"),
    "The Patient is a 54-year-old with MS. Moderate MR. No AS. QTc 450 ms. Normal axis.",
    "Chest Pain, 54 year old. Caucasian Male, a 54-year-old. Patient: Elderly Man",
    "Charles Bonnet syndrome, Marcus Gunn pupil, Austin Flint murmur, Lou Gehrig disease",
    "Patient:\n- Fever\n- Cough\nPt:\nFever, Cough",
    "White cell: 14.2 (4.0-11.0) on day 3\nLow Respiratory Drive",
    "On Ms Contin. MR Angiography on 03/04/2021. Drug name: Aspirin. Patient: Unknown Male",
    "Born at 36 weeks, born in 1961, birth weight 3.2 kg. Hep B. 12/03/2020",
    "Platelets 1200000, viral load 10000000, BP 120-80, NDC 0002-8215-01, SNOMED 84114007",
    "NM_000059.4:c.5946delT, rs80359550, OMIM 143100, +1 oedema 10 20 30 40, 5 mg@night",
    "Rang NHS 111 on 2 days. Patient no longer smokes. Mobile with 2 sticks. Lives at home.",
    "On Monday, a 54-year-old man presented. In March, a 3-year-old did.",
    "Frank Hematuria 3 days",
    *(r"Sweats day\night\nNo fever", r"{\rtf1\b Cough\b0\par No fever}", "<h1>Cough</h1>"),
    "Subjective\nThis is a pleasant 54-year-old",
    "**Assessment**\nShe is a\n54\u2011year\u2011old",
    "Kawasaki Disease is a concern in a 3-year-old",
    "Sex\tF\nHistory from\tPatient\nDiagnosis\tHeart Failure",
    "54 year old patient, smoker\nHeart Failure, stable",
    "Oriented to name, place and date.\nCannot recall her\nname",
    "Forgets faces, name, and address",
    "Mr. **NAME[AAA] is a **AGE[in 30s]-year-old. Mr. ___ Reports fever",
    "DOB\tAdmitted\tDiagnosis\n\t3/4/2021\tHeart Failure",
    "| Drug name | Dose |\n|--|--|\n| Folic Acid | 5 mg |",
    "| Patient | |\n|--|--|\n| Blood Pressure | 120/80 |",
]
NAME_FIELDS = [
    "PATIENT NAME:  **NAME[AAA, BBB M]  Mr. **NAME[AAA] is a **AGE[in 30s]-year-old",
    "Patient name: [removed]\nFindings: fever",
    "Patient name: ***\nFever. Mr. ___ Reports fever",
    "Name: ___   Unit No: ___\nAdmission Date: ___",
    "Patient name: \u2014\nFever",
    "**Patient name:**\nFever",
    "| Name | |\n|--|--|\n| Blood Pressure | 120/80 |",
    "| Patient name | [removed] |\n| Findings | fever |",
    "| Name | | DOB | |\n| Blood Pressure | 120/80 | Seen | 3/4/2021 |",
    "Sex\tF\nPatient name\tP017\nAge\t54",
    "Name\tDOB\tAdmitted\tDiagnosis\n\t\t3/4/2021\tHeart Failure",
    "Name\tDOB\tMRN\n[removed]\t[removed]\t[removed]\nBlood Pressure\t120/80",
    "Name\tDOB\tMRN\n\t\t\nBlood Pressure\t120/80",
    "Name      DOB       Admitted   Diagnosis\n                    3/4/2021   Heart Failure",
    'name,dob,seen,diagnosis\n,,3/4/2021,"Heart Failure, Acute"',
    "<tr><td>Patient name</td><td></td></tr><tr><td>Findings</td><td>fever</td></tr>",
    "Name\t\tHeart Rate\t70",
    "Name,,Sex,F",
    "Name\nAda Okafor",
    "Ward, Name, Age\n7, , 54",
    "Cough. Surname: ",
    "| Name | Dose |\n|--|--|\n| Folic Acid | 5 mg |",
]


@pytest.mark.parametrize(
    ("kind", "text"), [(kind, text) for kind, texts in IDENTIFYING.items() for text in texts]
)
def test_each_kind_is_named(kind, text):
    assert identifiers_in(text) == [kind]


@pytest.mark.parametrize("text", CLINICAL)
def test_clinical_text_passes(text):
    assert identifiers_in(text) == []


@pytest.mark.parametrize("text", NAME_FIELDS)
def test_a_name_field_is_refused_even_if_it_is_blank(text):
    assert identifiers_in(text) == ["a name"]
    assert 'Delete any "Name" field' in objection_to_identifiers("it", identifiers_in(text))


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


def html_table(rows, cell="<td>{}</td>"):
    return "\n".join(f"<tr>{''.join(map(cell.format, row))}</tr>" for row in rows)


def separated(rows, by):
    return "\n".join(by.join(f'"{each}"' if by in each else each for each in row) for row in rows)


TABLES = {
    "tabs": lambda rows: separated(rows, "\t"),
    "trimmed tabs": lambda rows: separated(rows, "\t").strip(),
    "commas": lambda rows: separated(rows, ","),
    "semicolons": lambda rows: separated(rows, ";"),
    "markdown": lambda rows: "\n|--|--|\n".join(f"| {' | '.join(row)} |" for row in rows),
    "aligned": lambda rows: "\n".join("".join(f"{each:20}" for each in row) for row in rows),
    "html": html_table,
    "a word processor's html": lambda rows: html_table(rows, "\n <td>\n  <p>{}</p>\n </td>"),
}


@pytest.mark.parametrize("layout", TABLES)
@pytest.mark.parametrize("title", [[], [["Ward list", "East", "Monday", "Early"]]])
@pytest.mark.parametrize("place", [0, 1, 3])
@pytest.mark.parametrize(
    ("heading", "cell"),
    [("Bed", ""), ("", "7"), ("Notes", "fever, cough; rash"), ("COVID-19", "pos"), ("At 8:00", "")],
)
def test_no_other_column_hides_a_row(layout, title, place, heading, cell):
    rows = [["Name", "DOB", "MRN"], ["Okafor, Ada", "3/4/1961", "4417702"]]
    rows[0].insert(place, heading)
    rows[1].insert(place, cell)
    found = identifiers_in(TABLES[layout](title + rows))
    assert {"a name", "a birth date", "a record number"} <= set(found)
    rows[1] = [each if at == place else "[removed]" for at, each in enumerate(rows[1])]
    assert identifiers_in(TABLES[layout](title + rows)) == ["a name"]
    rows[0][rows[0].index("Name")] = "Sex"
    assert identifiers_in(TABLES[layout](title + rows)) == []


@pytest.mark.parametrize("layout", TABLES)
@pytest.mark.parametrize(
    "rows",
    [
        [["Name", ""], ["Ada Okafor", "7"]],
        [["Name", "", "Ward", "Problem"], ["Ada Okafor", "7", "East", "fever"]],
        [["Name", "", "", "Age", "Ward"], ["Ada Okafor", "7", "East", "45", "F"]],
        [["Name", "", "Sex", "Female"], ["Blood Pressure", "120/80", "Pulse", "70"]],
        [["Name", "", "", "Age", "45"], ["Blood Pressure", "120/80", "", "Sex", "F"]],
    ],
)
def test_a_name_beside_an_empty_cell_is_refused_in_a_table_or_a_form(layout, rows):
    assert identifiers_in(TABLES[layout](rows)) == ["a name"]


@pytest.mark.parametrize("beside", ["", "\nDrug name: aspirin"])
@pytest.mark.parametrize(
    "text",
    [
        "**Ada Okafor** is a 54-year-old",
        "**Ada Okafor** is a\r\n54-year-old",
        "<b>Ada Okafor</b> is a 54-year-old",
        "**Jane Doe** with fever",
        "Ada Okafor\u00a0is a 54-year-old",
        "Ada\u2005Okafor is a 54\u2011year\u2011old",
        "Ada Okafor is a\n54-year-old",
        "Ada Okafor is a very pleasant 54-year-\nold",
        "12\u00a0Mill Road",
        "12&nbsp;Mill Road",
        "born on\n3 April 1961",
        "M\u200bRN 4417702",
        "Name: Nguyễn Văn An",
        unicodedata.normalize("NFD", "Name: José García"),
        unicodedata.normalize("NFD", "Zoë Müller is a 54-year-old"),
        '{"dateOfBirth":"1961-04-03"}',
        '{"medicalRecordNumber":"4417702"}',
        'mrn,notes,bed\n4417702,"fever\ncough",7',
        "Name\tMRN\nBay A\nAda Okafor\t4417702",
        *(r"cough\nMRN 4417702\nfever", r"cough\r\nName: Okafor", r"cough\nMrs Okafor"),
        *(r"cough\nDOB:\t3/4/1961", "cough_x000D_MRN: 4417702", r"MRN:\.br\4417702"),
        *(r"{\rtf1\b MRN:\b0  4417702\par cough}", r"{\rtf1 cough\line Mrs {\i Okafor}}"),
        *("<h2>MRN</h2><h2>4417702</h2>", 'Mrs <font color="red">Okafor</font>'),
    ],
)
def test_no_markup_space_or_accent_hides_an_identifier(text, beside):
    assert identifiers_in(text + beside)


def test_clinical_text_passes_in_columns_too():
    table = "| Drug | Dose | Route |\n|---|---|---|\n| **Aspirin** | 75 mg | Oral |\nDOB unknown\n"
    assert identifiers_in(f"{table}Seen 03/04/2021\nWBC    12000\npH: 7.35  35  120") == []


@pytest.mark.parametrize(
    "piece",
    [
        *["_", "a_", " ", "<a", "(a", "-", "| ", "\n ", "\tmrn", "<b ", "**a", "id,", "&a"],
        *["\u0301\u0323", '"id', "<td ", "id  \n", "\\r", "{\\rtf", "</h1 "],
    ],
)
def test_the_time_is_linear_in_the_length(piece):
    began_s = time.thread_time()
    identifiers_in(f"a{piece * 200_000}a")
    assert time.thread_time() - began_s < 5


@pytest.mark.parametrize(
    ("text", "like_it"),
    [
        ("Patient: KOWALSKI, ZOFIA", "Patient: COPD, GERD"),
        ("Age: 45 Name: Zofia Kowalski", "Age: 45 Drug Name: Aspirin"),
        ("{'name': 'Zofia', 'age': 45}", "{'drug': 'Aspirin'}"),
        ("{'dob': '1980-03-04'}", "{'onset': 'today'}"),
        ("{'mrn': '1234567'}", "{'platelets': '150000'}"),
        ("Hosp No: 1234567", "Hosp day 12"),
        ("Contact number: 07700 900123", "Contact number of days: 3"),
        ("Cell: 217 555 0134", "White cell: 12 000 000"),
        ("123 Main St, Springfield, IL 62704", "2 Days St Johns wort"),
    ],
)
def test_a_label_as_record_systems_write_it_is_found(text, like_it):
    assert identifiers_in(text)
    assert not identifiers_in(like_it)


@pytest.mark.parametrize(
    ("sound", "like_it"),
    [
        ("PT: AWAKE, ALERT", ["PT: AWAKE, ZOFIA", "PT: KOWALSKI, ALERT", "PT: ALERT, AWAKEN"]),
        ("Pt: Alert, Oriented", ["Pt: Alert, Oriented\nPt: Kowalski, Zofia", "Mr Alert, Oriented"]),
        (
            "Synovial fluid, cell 50000-75000",
            [
                *("Synovial fluid, cell 98765-43210", "Call her, cell 50000-75000"),
                *("CSF, cell 5000-7000-12", "CSF, cell 5000-7000, cell 217 555 0134"),
            ],
        ),
    ],
)
def test_a_state_or_a_count_is_no_identifier_and_hides_none(sound, like_it):
    assert not identifiers_in(sound)
    assert all(map(identifiers_in, like_it))
