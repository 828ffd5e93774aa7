"""A drawn case has nothing that its patient's FHIR record says of them, however it is written."""

import msgspec
import pytest

from concordance.files.documents import Document
from concordance.files.fhir_details import details_of
from concordance.files.fhir_resources import Patient
from concordance.node.first_cases import CaseCutter

EXTENSIONS = "http://hl7.org/fhir/StructureDefinition/patient-"
RECORD = {
    "resourceType": "Patient",
    "id": "ab12cd341",
    "name": [{"family": "Okonkwo", "given": ["Adaeze", "Chioma"]}],
    "telecom": [{"value": "+44 7700 900123"}, {"value": "(0113) 496 0871 ext. 2"}],
    "address": [
        {"city": "Little Snoring", "district": "Norfolk"},
        {"line": ["14 Larkspur Avenue"], "city": "Ely"},
    ],
    "extension": [
        {"url": EXTENSIONS + "mothersMaidenName", "valueString": "Quill"},
        {"url": EXTENSIONS + "birthPlace", "valueAddress": {"city": "Enugu"}},
        {"url": "birth", "extension": [{"url": "place", "valueAddress": {"city": "Timbuktu"}}]},
    ],
}
FINDINGS = "Fever and cough. Pressure 120 over 80."


@pytest.mark.parametrize(
    "sentence",
    [
        "Call back on 07700 900123 please.",
        "Try 00441134960871 later.",
        "Try 496 0871 later.",
        "Chart AB12CD341 reviewed.",
        "Chart AB12-CD341 reviewed.",
        "Found at home in Little Snoring.",
        "Lives in Norfolk.",
        "Flew in from Enugu.",
        "Lodges with Quill.",
        "Saw OkonkwoAdaeze today.",
        "Saw AdaezeChiomaOkonkwo today.",
        "Saw AOkonkwo today.",
        "Logs in as okonkwo77.",
        "Lives in Ely.",
        "Fell in Larkspur Avenue.",
        "Born in Timbuktu.",
    ],
)
def test_i7_a_sentence_with_a_detail_of_the_record_is_dropped(sentence):
    cutter = CaseCutter(None)
    details = details_of(msgspec.json.decode(msgspec.json.encode(RECORD), type=Patient))
    cutter.described_as(RECORD["id"], details)
    visit = Document("1", f"{sentence} {FINDINGS}\nAssessment: flu", RECORD["id"], ("flu",))
    assert cutter.case_of(visit).question == FINDINGS
