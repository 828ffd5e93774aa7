"""Which recorded diagnoses belong to which of a catalogue's conditions."""

import pytest

from concordance.files.documents import Document
from concordance.node.matching import describe_matches
from concordance.node.plugins import labels
from concordance.node.search.scorer import open_scorer
from concordance.wire.catalogue import Catalogue, Condition
from tests.clusters import concordance
from tests.search.corpora import snapshot_of

CM, NINE = "http://hl7.org/fhir/sid/icd-10-cm", "http://hl7.org/fhir/sid/icd-9-cm"
SNOMED = "http://snomed.info/sct"


def labelled(folder, condition, diagnoses, text="Orthopnea."):
    """Whether such notes have the condition. The scorer and a plug-in's labels must agree."""
    notes = [Document(str(number), text, diagnoses=diagnoses) for number in range(5)]
    snapshot = snapshot_of(folder, [*notes, Document("other", "Well.", diagnoses=("J06.9",))])
    profiler = (scorer := open_scorer("test", {"snapshot": str(snapshot)}))._profiler
    candidate = scorer._read(condition.text, condition.id, condition.synonyms)
    is_known = profiler.profile(candidate).is_known
    assert len(labels(snapshot, [condition], 1)[0]) == 5 * is_known
    return is_known


def entry(code):
    """A code with a system is given as a catalogue's file gives it."""
    system, _, id = code.rpartition("|")
    return Condition("unnamed", id, (code,) if system else ())


@pytest.mark.parametrize(
    ("recorded", "matching", "others"),
    [
        (f"{NINE}|E8490", ["ICD9|E849", "E849.0", "ICD9CM|E8490"], ["E84", "ICD10|E84"]),
        ("E84.9", ["E84", "ICD10|E84"], ["ICD9|E849"]),
        ("Read|H33..", ["H33..", "readv2|H3..."], ["H33"]),
        ("H330.", ["H33.."], ["H33"]),
        ("http://hl7.org/fhir/sid/icpc-2|K86", ["ICPC|K86"], ["K86"]),
        (f"{CM}|K86.1", ["K86", "ICD10CM|K86.1"], ["ICPC|K86"]),
        ("urn:oid:2.16.840.1.113883.6.90|I509", ["I50.9", "I50"], ["I51"]),
        ("http://fhir.de/CodeSystem/bfarm/icd-10-gm|I50.13", ["I50"], []),
        ("ICD10PCS|B020ZZZ", [], ["B02"]),
        ("http://example.org/local|I50", ["http://example.org/local|I50"], ["I50"]),
        (f"{SNOMED}|84114007", ["84114007", "SNOMED|84114007"], ["OMOP|84114007", "841"]),
        ("84114007", ["SNOMED|84114007", "84114007"], ["OMOP|84114007"]),
        ("84114008", ["84114008", "local|84114008"], ["SNOMED|84114008"]),
        ("558.9", ["ICD9|558", "558"], ["ORPHA|558", "local|558"]),
        ("5589", ["ICD9|558", "local|5589"], ["ORPHA|5589"]),
        ("154700", ["154700"], ["ORPHA|154700"]),
        ("K86.1", ["K86"], ["ICPC|K86"]),
        ("K86", ["ICD10|K86"], ["ICPC|K86"]),
        ("MONDO:0005393", ["urn:mondo|MONDO:0005393", "MONDO:0005393"], []),
        ("4280", ["428.0", "ICD9|428", "4280"], ["428"]),
        ("ICD9CM|428.22", ["428", "428.2", "42822"], ["428.0"]),
        ("G01*", ["G01"], []),
        ("A17.0+", ["A17", "A17.0†"], []),
        ("A17.0†G01*", ["A17.0", "G01"], []),
        ("ICD10:I50.9", ["I50", "I50.-", "I50.x", "I50*", "ICD-10:I50"], []),
        ("ICD9:E8490", [], ["E84"]),
        ("I50.9 - Heart failure", ["I50"], []),
        ("I10 Essential hypertension", ["I10"], []),
        ("heart failure (I50.9)", ["I50"], []),
        ("I50.9 E11.9", ["I50", "E11"], []),
        ("4280, 250.00", ["428.0", "250"], []),
        ("T12 fracture", [], ["T12"]),
        ("card_arrival", ["card_arrival"], []),
        ("0", ["0"], []),
    ],
)
def test_a_code_matches_its_ancestors_in_its_own_system(tmp_path, recorded, matching, others):
    found = [each for each in matching + others if labelled(tmp_path, entry(each), (recorded,))]
    assert found == matching


@pytest.mark.parametrize(
    ("diagnoses", "counts"),
    [
        ((f"{CM}|I27.20|Pulmonary hypertension, unspecified",), False),
        (("I27.20 - Pulmonary hypertension",), False),
        (("|I27.20|Pulmonary hypertension",), False),
        ((f"{CM}|I27.20", f"{SNOMED}|70995007|Pulmonary hypertension"), False),
        ((f"{SNOMED}|59621000|Essential hypertension",), True),
        (("I50.9", "hypertension"), True),
    ],
)
def test_words_count_only_where_no_code_decides(tmp_path, diagnoses, counts):
    assert labelled(tmp_path, Condition("hypertension", "I10"), diagnoses) == counts


@pytest.mark.parametrize("id", [None, "12"])
def test_a_condition_with_no_code_of_a_known_system_is_found_by_the_words(tmp_path, id):
    for diagnosis in (f"{CM}|M10.9|Gout, unspecified", f"{SNOMED}|90560007|Gout"):
        assert labelled(tmp_path, Condition("gout", id), (diagnosis,))


@pytest.mark.parametrize(
    ("diagnoses", "counts"),
    [
        (("unknown",), True),
        (("0", "None|0|No matching concept"), True),
        (("http://terminology.hl7.org/CodeSystem/data-absent-reason|asked-unknown",), True),
        ((f"{CM}|R69|Illness, unspecified", "Z00.00"), True),
        ((f"{SNOMED}|90560007", "LOCAL-4711", "440674"), True),
        (("unknown", "J45.9"), False),
        ((f"{SNOMED}|195967001|Asthma",), False),
        (("asthma",), False),
    ],
)
def test_the_text_counts_unless_a_diagnosis_could_have_matched(tmp_path, diagnoses, counts):
    assert labelled(tmp_path, Condition("gout", "M10"), diagnoses, "Sore toe. Gout.") == counts


def test_a_case_belongs_to_the_nearest_entry_above_its_code():
    ids = ["H16", "H16.2", "428.0", "7", "71"]
    catalogue = Catalogue(Condition(f"condition {id}", id) for id in ids)

    def id_of(answer):
        place = catalogue.place_of(answer)
        return None if place is None else catalogue.conditions[place].id

    assert [id_of(each) for each in ("H16.001", "h16", "H16.203", "4280", "71")] == [
        "H16",
        "H16",
        "H16.2",
        "428.0",
        "71",
    ]
    assert not any(map(id_of, ["H17", "712", "ICPC|H16", "H16.0 H16.2", "keratitis", "", "|"]))
    doubtful = ["?H16.2", "H16.2 ruled out", "H16.2 or H17.1", "not keratitis (H16.2)"]
    assert not any(map(id_of, [*doubtful, "H16.2 Suspected keratitis", "H16.2 - keratitis?"]))
    assert not any(map(id_of, ["H16.2 refuted", "ICD10|H16.2|ruled out"]))
    assert id_of("H16.2 Graft-versus-host keratitis") == "H16.2"
    assert id_of("H16.2 Keratitis or ulcer, not elsewhere classified") == "H16.2"


def test_a_hospital_is_told_which_codes_do_not_match():
    recorded = [("I50.9", "gout")] * 10 + [(f"{NINE}|4280|Heart failure", "I50")] * 5
    recorded += [("Z00.0",)] * 4 + [("A81.81",), ()]
    documents = [Document(str(n), "", str(n), each) for n, each in enumerate(recorded)]
    catalogue = Catalogue([Condition("heart failure", "I50")])
    shares = (
        "60.0% of 25 codes match the catalogue, and 75.0% of 20 coded notes have one that does."
    )
    listed = f"{shares} The commonest that don't: ICD9|4280 (5)"
    assert describe_matches(documents, catalogue) == f"{listed}, Z00.0 (4), A81.81 (1)."
    assert describe_matches(documents, catalogue, floor=5) == f"{listed}."


def test_a_hospital_is_told_when_its_codes_only_lack_their_system():
    catalogue = Catalogue([Condition("Marfan syndrome", "558", ("ORPHA|558",))])
    assert "`code_system`" in describe_matches([Document("1", "", "1", ("558",))], catalogue)


def test_the_command_compares_a_hospitals_export_with_a_catalogue(tmp_path, make_cluster):
    config = make_cluster(start=False).config_path("hospital-00")
    (tmp_path / "notes.csv").write_text(
        "id,text,patient,diagnoses\n1,a,p,I50.9 E11.9\n2,b,q,4280\n"
    )
    (tmp_path / "codes.csv").write_text("code,description\nI50.-,Heart failure\n428.0,CHF\n")
    concordance("node", "index", config, tmp_path / "notes.csv", "--allow-shrink", "--offline")
    report = concordance("node", "codes", config, tmp_path / "codes.csv").stdout
    assert report.startswith("66.7% of 3 codes")
    assert report.endswith("don't: E11.9 (1).\n")
