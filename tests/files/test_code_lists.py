"""Published lists of codes load as catalogues, at the level that is chosen."""

import json
import subprocess
import sys

import pytest

from concordance.files.catalogue import read_catalogue
from concordance.files.streams import UnreadableFile
from concordance.wire.catalogue import Catalogue, Condition

CM = "http://hl7.org/fhir/sid/icd-10-cm"
NAMES = {
    "H16": "Keratitis",
    "H16.0": "Corneal ulcer",
    "H16.001": "Unspecified corneal ulcer, right eye",
    "I10": "Essential (primary) hypertension",
}
CONCEPTS = [{"code": code, "display": name} for code, name in NAMES.items()]
CONCEPT_HEADER = (
    "concept_id\tconcept_name\tdomain_id\tvocabulary_id\tconcept_code\tinvalid_reason\n"
)


def lines(form, header=""):
    rows = enumerate(NAMES.items(), 1)
    return header + "".join(
        form.format(n=n, code=code, bare=code.replace(".", ""), name=name) + "\r\n"
        for n, (code, name) in rows
    )


def resource(kind, **fields):
    return json.dumps({"resourceType": kind, **fields}, indent=1)


NESTED = [CONCEPTS[0] | {"concept": [CONCEPTS[1] | {"concept": [CONCEPTS[2]]}]}, CONCEPTS[3]]
RETIRED = {
    "code": "H17",
    "display": "Old",
    "property": [{"code": "inactive", "valueBoolean": True}],
}
FORMS = {
    "table": lines('{code},"{name}"', "ICD-10-CM, 2027\n\nCode,Description\n"),
    "wide table": lines("{bare};x;{name}", "CODE;SHORT DESCRIPTION;LONG DESCRIPTION\n"),
    "json": lines('{{"code": "{code}", "display": "{name}"}}'),
    "order file": lines("{n:05} {bare:7} 1 {name:60.9} {name}"),
    "codes file": lines("{bare:7} {name}"),
    "concept": lines("4{n}\t{name}\tCondition\tICD10CM\t{code}\t", CONCEPT_HEADER)
    + '7\t"Aspirin\tDrug\tRxNorm\t1191\t\n8\tOld\tCondition\tICD10CM\tH17\tD\n',
    "code system": resource(
        "CodeSystem",
        url=CM,
        concept=[{"code": "H15-H22", "display": "A block", "concept": NESTED}, RETIRED],
    ),
    "value set": resource(
        "ValueSet",
        compose={
            "include": [{"system": CM, "concept": [*CONCEPTS, {"code": "H17"}]}],
            "exclude": [{"system": CM, "concept": [{"code": "H17"}]}],
        },
    ),
    "expansion": resource(
        "ValueSet", expansion={"contains": [{"contains": [c | {"system": CM} for c in CONCEPTS]}]}
    ),
}


@pytest.fixture
def saved(tmp_path):
    def save(content):
        (tmp_path / "list").write_bytes(content.encode())
        return tmp_path / "list"

    return save


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize(
    ("level", "codes"), [(None, list(NAMES)), (3, ["H16", "I10"]), (4, ["H16.0", "I10"])]
)
def test_each_published_form_gives_its_codes_at_a_level(saved, form, level, codes):
    conditions = read_catalogue(saved(FORMS[form]), level)
    assert [each.text for each in conditions] == [NAMES[code] for code in codes]
    assert [each.id.replace(".", "") for each in conditions] == [c.replace(".", "") for c in codes]
    catalogue = Catalogue(conditions)
    assert catalogue.texts[catalogue.place_of("H16.001")] == NAMES[codes[-2]]


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        ("code,text,synonyms\nI50,heart failure,CHF\n", ("I50", ("CHF",))),
        ("id,text,system\nI50,heart failure,cardiovascular\n", ("I50", ())),
        ("ICD-9,text,synonyms\n428,heart failure,\n", ("428", ("icd 9|428",))),
        ("ICD10,SNOMED code,name\nI50,84114007,heart failure\n", ("I50", ("snomed|84114007",))),
        ("id,text,code_system\nI50-I51,heart failure,ICD10\n", ("I50-I51", ("ICD10|I50-I51",))),
        ("id,code,name\n7,I50,heart failure\n", ("7", ("I50",))),
        ("id,text,system\nK77,heart failure,ICPC-2\n", ("K77", ("ICPC-2|K77",))),
        ('{"id": 428, "text": "heart failure", "system": "ICD9CM"}', ("428", ("ICD9CM|428",))),
        ('{"id": "I50", "text": "heart failure", "system": "ICD10"}', ("I50", ())),
        (
            CONCEPT_HEADER + "316139\theart failure\tCondition\tSNOMED\t84114007\t\n",
            ("84114007", ("OMOP|316139", "SNOMED|84114007")),
        ),
    ],
)
def test_a_row_keeps_its_code_and_its_system(saved, content, expected):
    assert read_catalogue(saved(content)) == [Condition("heart failure", *expected)]


@pytest.mark.parametrize(
    "names",
    [
        ["Hospital-acquired pneumonia", "gout"],
        ["Coronavirus disease 2019", "gout"],
        ["HIV", "gout"],
        ["Liver pathology", "heart failure"],
        ["Cardiology", "Neurology"],
        ["HEART FAILURE", "GOUT"],
        ["Prion diseases", "Liver diseases"],
        ["Crohn disease", "flu", "gout"],
        ["Heart failure", "Flu", "gout"],
    ],
)
def test_a_first_condition_is_not_taken_for_a_title(saved, names):
    path = saved("\n".join(names))
    with pytest.raises(UnreadableFile, match="--no-header"):
        read_catalogue(path)
    assert [each.text for each in read_catalogue(path, header=False)] == names


def test_a_published_lists_repeated_names_are_told_apart(saved):
    conditions = read_catalogue(saved("code,description\nA01.8,Other\nB01.8,Other\nM10,Gout\n"))
    assert [each.text for each in conditions] == ["Other (A01.8)", "Other (B01.8)", "Gout"]


@pytest.mark.parametrize(
    ("content", "level", "cause"),
    [
        ("id,text\n1.09024E+15,gout\n", None, "line 2: a spreadsheet has rounded"),
        ("Our catalogue, March\nflu\ngout\n", None, "line 1: .*title"),
        *(
            (f"{title}\nflu\ngout\n", None, "line 1: .*title")
            for title in (
                *("Common conditions", "Rare diseases", "St Mary's Hospital", "Cardiology 2026"),
                *("Problem list", "Sheet1", "Shortlist v2.1", "ACUTE MEDICINE", "Ours\n===="),
            )
        ),
        *(
            (f"{title}\nflu\n", None, "line 1: .*title")
            for title in ("Cardiology", "General surgery", "Women's health", "Obs & Gynae", "ENT")
        ),
        ("name\ngout\n2. Respiratory\nasthma\n", None, "line 3: .*title"),
        ("name\ngout\nOurs:\nasthma\n", None, "line 3: .*title"),
        ("St Mary's\n\nflu\ngout\n", None, "line 1: .*title"),
        ("St Mary's\ntext\nflu\ngout\n", None, "line 1: .*title"),
        (FORMS["order file"] + "00005 I11\n", None, "line 5: .*columns"),
        ("code,description\nH16.001,Ulcer\n", 3, "no row of 3 characters .* H16.001"),
        (resource("ValueSet", compose={"include": [{"system": CM}]}), None, "its expansion"),
        (resource("ValueSet", expansion={"total": 9, "contains": CONCEPTS}), None, "4 of 9"),
        (resource("CodeSystem", concept=[{"code": "H16"}]), None, "no display"),
        (resource("Patient"), None, "neither"),
        (FORMS["value set"][:-9], None, "truncated"),
    ],
    ids=lambda value: str(value)[:20],
)
def test_a_list_that_would_be_misread_is_refused(saved, content, level, cause):
    with pytest.raises(UnreadableFile, match=cause):
        read_catalogue(saved(content), level)


def test_the_command_writes_one_system_at_one_level(saved, tmp_path):
    source = saved(FORMS["concept"] + "9\tKeratitis\tCondition\tICD9CM\t370\t\n")
    options = ["--level", "3", "--system", "icd-9", "--out", tmp_path / "out.jsonl"]
    subprocess.run([sys.executable, "-m", "concordance", "catalogue", source, *options], check=True)
    expected = Condition("Keratitis", "370", ("OMOP|9", "ICD9CM|370"))
    assert read_catalogue(tmp_path / "out.jsonl") == [expected]


@pytest.mark.parametrize(
    ("system", "cell"),
    [
        ("ICD-9", "38.9"),
        ("ICD-9", "42"),
        ("ICD-10", "E10/E11"),
        ("ICD-10", "TBD"),
        ("ICD-10", "J45-901"),
    ],
)
def test_a_row_with_an_unsound_code_is_refused_and_not_left_out(saved, system, cell):
    with pytest.raises(UnreadableFile, match=f"line 2.*{cell}"):
        read_catalogue(saved(f"{system},name\n{cell},a condition\n"))


def test_only_chapters_and_blocks_are_left_out(saved):
    table = "ICD-10,name\nIX,chapter\n9,chapter too\nI30-I52,block\nQA0,new\n,uncoded\n"
    assert [each.text for each in read_catalogue(saved(table))] == ["new", "uncoded"]


def marked(**fields):
    return resource("CodeSystem", concept=[*CONCEPTS, {"code": "H17", "display": "Old", **fields}])


def with_property(code, **value):
    return marked(property=[{"code": code, **value}])


STRUCTURES = "http://hl7.org/fhir/StructureDefinition/"
IN_R4 = [{"url": "code", "valueCode": "status"}, {"url": "value", "valueCode": "retired"}]
WITHDRAWALS = [
    marked(inactive=True),
    marked(display="obsolete keratitis"),
    marked(display="OBSOLETE: Keratitis"),
    marked(extension=[{"url": f"{STRUCTURES}valueset-deprecated", "valueBoolean": True}]),
    marked(extension=[{"url": "urn:extension-contains.property", "extension": IN_R4}]),
    with_property("active", valueBoolean=False),
    with_property("owl:deprecated", valueBoolean=True),
    with_property("is_obsolete", valueString="true"),
    with_property("status", valueCode="deprecated"),
    with_property("STATUS", valueString="INACTIVE"),
    with_property("deprecated", valueDateTime="2019"),
    with_property("retirementDate", valueDateTime="2019-03-01T00:00:00Z"),
    json.dumps(
        json.loads(with_property("x", valueBoolean=True))
        | {"property": [{"code": "x", "uri": "http://hl7.org/fhir/concept-properties#inactive"}]}
    ),
    lines('{code},"{name}",1', "code,name,active\n") + "H17,Old,0\n",
    lines('{code},"{name}",false', "code,name,Obsolete\n") + "H17,Old,TRUE\n",
    lines('{code},"{name}",', "code,name,status\n") + "H17,Old,Retired\n",
    FORMS["json"] + '{"code": "H17", "display": "Old", "isActive": false}',
    FORMS["concept"],
]


@pytest.mark.parametrize("content", WITHDRAWALS, ids=range(len(WITHDRAWALS)))
def test_a_withdrawn_code_is_left_out_and_counted(saved, content, caplog):
    assert [each.id for each in read_catalogue(saved(content))] == list(NAMES)
    assert "no longer in use: 1, such as 'H17'" in caplog.text


def test_a_code_that_is_still_in_use_stays_and_nothing_is_said(saved, caplog):
    for content in (
        with_property("active", valueBoolean=True),
        with_property("deprecated", valueBoolean=False),
        with_property("retirementDate", valueDateTime="2999-01-01"),
        with_property("status", valueCode="experimental"),
    ):
        assert len(read_catalogue(saved(content))) == 5
    assert not caplog.text


@pytest.mark.parametrize(
    "sign",
    [
        {"extension": [{"url": f"{STRUCTURES}valueset-toocostly", "valueBoolean": True}]},
        {"total": 4, "offset": 1000},
        {"next": "urn:page:2"},
        {"parameter": [{"name": "count", "valueInteger": 4}]},
        {"parameter": [{"name": "offset", "valueInteger": 4}]},
        {"parameter": [{"name": "limitedExpansion", "valueBoolean": True}]},
    ],
    ids=str,
)
def test_an_expansion_that_may_be_cut_short_is_refused(saved, sign):
    with pytest.raises(UnreadableFile, match="4 codes may not be all"):
        read_catalogue(saved(resource("ValueSet", expansion={"contains": CONCEPTS, **sign})))


def test_a_part_of_a_code_system_is_refused_or_reported(saved, caplog):
    for fields in ({"content": "example"}, {"content": "supplement"}, {"count": 5}):
        with pytest.raises(UnreadableFile, match=r"complete code system|4 of its 5"):
            read_catalogue(saved(resource("CodeSystem", concept=CONCEPTS, **fields)))
    whole = {"contains": CONCEPTS, "parameter": [{"name": "count", "valueInteger": 5}]}
    assert len(read_catalogue(saved(resource("ValueSet", expansion=whole)))) == 4
    assert not caplog.text
    read_catalogue(saved(resource("CodeSystem", concept=CONCEPTS, content="fragment", count=9)))
    assert "only a fragment" in caplog.text


def test_a_code_that_an_expansion_repeats_is_one_condition(saved):
    versions = [
        {"system": CM, "code": "J45", "display": "Old", "inactive": True},
        {"system": CM, "code": "J45", "display": "Asthma"},
        {"system": "http://hl7.org/fhir/sid/icd-10", "code": "J45", "display": "Asthma, any"},
    ]
    path = saved(resource("ValueSet", expansion={"total": 3, "contains": versions}))
    assert read_catalogue(path) == [Condition("Asthma", "J45", ("Asthma, any",))]


def test_a_heading_is_a_condition_only_at_its_own_level(saved, caplog):
    contains = [CONCEPTS[0] | {"abstract": True, "contains": CONCEPTS[1:3]}, CONCEPTS[3]]
    path = saved(resource("ValueSet", expansion={"contains": contains}))
    assert [each.id for each in read_catalogue(path, 3)] == ["H16", "I10"]
    assert [each.id for each in read_catalogue(path)] == list(NAMES)[1:]
    assert "headings: 1, such as 'H16'" in caplog.text


def test_omop_keeps_every_icd_diagnosis_and_counts_what_it_drops(saved, caplog):
    rows = "1\tMetastasis\tMeasurement\tICD10CM\tC78.5\t\n2\tHeight\tMeasurement\tSNOMED\t5\t\n"
    table = CONCEPT_HEADER + rows
    quoted = '"' + table.replace("\t", '"\t"').replace("\n", '"\n"')[:-1]
    for saving in (table, quoted, table.replace("_", " ")):
        assert [each.id for each in read_catalogue(saved(saving))] == ["C78.5"]
    assert "Condition domain: 1, such as '5'" in caplog.text


@pytest.mark.parametrize(
    "content",
    [
        "id\teffectiveTime\tactive\tconceptId\tterm\n11\t20250101\t1\t90560007\tGout\n",
        '{"id": "11", "conceptId": "90560007", "term": "Gout"}',
        "format-version: 1.2\n\n[Term]\nid: MONDO:0005393\nname: gout\n",
        '<?xml version="1.0"?>\n<ClaML>\n<Class code="M10"/>\n</ClaML>\n',
    ],
)
def test_a_file_whose_rows_are_not_conditions_is_refused(saved, content):
    with pytest.raises(UnreadableFile, match="expanded ValueSet"):
        read_catalogue(saved(content), header=False)


def test_numbers_that_cannot_be_icd_9_match_only_themselves(saved):
    def found(ids, code):
        table = "id,text\n" + "".join(f"{id},condition {id}\n" for id in ids)
        return Catalogue(read_catalogue(saved(table))).place_of(code) is not None

    assert found([250, 428], "428.0") and found([7, 428], "428")
    for ids in ([7, 428], [428, 154700]):
        assert not found(ids, "428.0") and not found(ids, "ICD9:428")
