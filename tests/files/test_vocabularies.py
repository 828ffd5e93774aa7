"""Vocabularies of findings in OBO, FHIR and CSV."""

import gzip
import json

import pytest

from concordance.files.streams import UnreadableFile
from concordance.files.vocabularies import read_vocabulary
from concordance.reading.findings import Finding, as_question
from concordance.reading.vocabulary import Vocabulary, compiled

OBO = """format-version: 1.2

[Term]
id: XO:0000001
name: Atrial fibrillation
alt_id: XO:0000011
synonym: "Quivering atria" EXACT []
synonym: "Irregular atria" RELATED []
synonym: "Heart trouble" BROAD []

[Term]
id: XO:0000002
name: obsolete Auricular fibrillation
is_obsolete: true
replaced_by: XO:0000001

[Term]
id: XO:0000003
name: Cerebral palsy
synonym: "CP" EXACT []

[Typedef]
id: part_of
name: part of
"""


@pytest.fixture
def read(tmp_path):
    def read(**texts):
        paths = [tmp_path / name.replace("_", ".") for name in texts]
        for path, text in zip(paths, texts.values(), strict=True):
            data = text.encode("utf-8-sig").replace(b"\n", b"\r\n")
            path.write_bytes(gzip.compress(data) if path.suffix == ".gz" else data)
        return Vocabulary(compiled(read_vocabulary(paths)))

    return read


@pytest.mark.parametrize("name", ["terms_obo", "terms_OBO_gz", "terms_txt"])
def test_obo_gives_codes_old_and_new_and_synonyms_but_only_suggests_for_broad_ones(read, name):
    vocabulary = read(**{name: OBO})
    for text in "XO:0000001", "XO:0000011", "XO:0000002", "quivering atria", "irregular atria":
        assert vocabulary.reworded(text) == "Atrial fibrillation"
    assert vocabulary.reworded("heart trouble") == "heart trouble"
    (broad,) = vocabulary.annotated([Finding("heart trouble")])
    assert not broad.understood and broad.may_mean == ("Atrial fibrillation",)


def test_usual_short_forms_join_a_vocabulary_that_has_their_meanings(read):
    vocabulary = read(terms_obo=OBO)
    assert vocabulary.reworded("AF, DVT, CP") == "Atrial fibrillation, DVT, CP"
    (doubted,) = vocabulary.annotated([Finding("CP on exertion")])
    assert {"Chest pain", "Cerebral palsy"} <= {*doubted.may_mean}


def test_a_table_settles_a_short_form_and_adds_translations(read):
    table = (
        "Code;Name;Short forms;Translation (de)\n;Chest pain;CP;\nXO:0000001;FA;;Vorhofflimmern|VHF"
    )
    vocabulary = read(terms_obo=OBO, own_csv=table)
    assert (
        vocabulary.reworded("CP; VHF; FA") == "Chest pain; Atrial fibrillation; Atrial fibrillation"
    )


CONCEPT = {"code": "386661006", "display": "Fever", "designation": [{"value": "Fieber"}]}
SNOMED = "http://snomed.info/sct"


@pytest.mark.parametrize(
    "resource",
    [
        {"resourceType": "CodeSystem", "url": SNOMED, "concept": [CONCEPT]},
        {"resourceType": "ValueSet", "expansion": {"contains": [CONCEPT | {"system": SNOMED}]}},
    ],
)
def test_fhir_gives_designations_and_each_spelling_of_a_code(read, resource):
    vocabulary = read(terms_json=json.dumps(resource))
    assert vocabulary.reworded("Fieber, 386661006, SNOMED:386661006") == "Fever, Fever, Fever"
    given = [Finding(code=f"{SNOMED}|386661006"), Finding(code="LOINC:386661006")]
    assert [each.understood for each in vocabulary.annotated(given)] == [True, False]


@pytest.mark.parametrize(
    ("name", "text", "cause"),
    [
        ("a_obo", "[Term]\nid: XO:1\nsynonym: unquoted\n", "this is not OBO"),
        ("a_obo", "format-version: 1.2\n", "holds no findings"),
        ("a_csv", "name,colour\nFever,red\n", "line 1: it needs a column"),
        ("a_csv", "name,code\n,R50\n", "line 2: the row has no name"),
        ("a_csv", "name,synonyms\nFever,???\n", "'Fever' needs a letter"),
        ("a_json", '{"resourceType": "Patient"}', "neither a ValueSet nor a CodeSystem"),
    ],
)
def test_a_file_that_is_no_vocabulary_says_why(read, name, text, cause):
    with pytest.raises(UnreadableFile, match=cause):
        read(**{name: text})


def test_an_ontologys_last_line_needs_no_end(read):
    assert read(a_obo=OBO.rstrip()).digest == read(a_obo=OBO).digest


def vocabulary_of(tmp_path, name, text):
    (path := tmp_path / name).write_text(text)
    return Vocabulary(compiled(read_vocabulary([path])))


def value_set(*concepts):
    contains = [dict(zip(("system", "code", "display"), e, strict=True)) for e in concepts]
    return json.dumps({"resourceType": "ValueSet", "expansion": {"contains": contains}})


def test_a_number_in_a_text_is_no_code(tmp_path):
    table = "id,name\n1,Seizure\n38.5,Jaundice\n386661006,Fever\n"
    vocabulary = vocabulary_of(tmp_path, "a.csv", table)
    assert vocabulary.reworded("1. hot (38.5), 386661006") == "1. hot (38.5), Fever"
    assert "Seizure" in vocabulary.reworded(as_question([Finding(code="1")]))


def test_a_column_about_synonyms_has_none(tmp_path):
    table = (
        "name,translation_value,synonym_type,translation_language\nJaundice,Gelbsucht,exact,de\n"
    )
    reworded = vocabulary_of(tmp_path, "a.csv", table).reworded("exact, de novo, Gelbsucht")
    assert reworded == "exact, de novo, Jaundice"


def test_a_tests_name_stays_so_that_its_value_is_read(tmp_path):
    table = "name,synonyms\nThyrotropin in Serum,TSH|thyroid hormone test\n"
    reworded = vocabulary_of(tmp_path, "a.csv", table).reworded("TSH 40, thyroid hormone test")
    assert reworded == "TSH 40, Thyrotropin in Serum"


def test_a_code_is_one_finding_only_within_its_system(tmp_path):
    concepts = value_set(
        ("http://hl7.org/fhir/sid/icpc-2", "A03", "Fever"),
        ("http://hl7.org/fhir/sid/icd-10", "A03", "Shigellosis"),
        ("http://example.org/local", "Xa1", "Cough"),
        ("http://example.org/local", "XA1", "Rash"),
        ("http://loinc.org", "5802-4", "Urine nitrite"),
    )
    reworded = vocabulary_of(tmp_path, "a.json", concepts).reworded
    assert (
        reworded("Shigellosis, Rash, A03, LOINC:5802-4") == "Shigellosis, Rash, A03, Urine nitrite"
    )
    coded = as_question([Finding(code="http://hl7.org/fhir/sid/icd-10|A03")])
    assert "Shigellosis" in reworded(coded)


def test_an_ontology_is_read_as_its_format_says(tmp_path):
    text = """! A comment
format-version: 1.2

[Term]
id: XO:0000001
name: Hypotonia
synonym: "Central floppiness" NARROW []
synonym: "Weak grip" EXACT obsolete_synonym []
synonym: "Low tone" [] {source=local}

[Term]
id: XO:0000001
synonym: "Limpness"

[Term]
id: XO:0000002
is_obsolete: true
replaced_by: XO:0000003

[Term]
id: XO:0000003
is_obsolete: true
replaced_by: XO:0000001
"""
    reworded = vocabulary_of(tmp_path, "a.obo", text).reworded
    assert reworded("No central floppiness. Weak grip") == "No central floppiness. Weak grip"
    assert {*map(reworded, ("Low tone", "Limpness", "XO:0000002"))} == {"Hypotonia"}
