"""The string that plug-ins put in their fingerprints follows what their helpers do."""

from concordance.node.plugins import READING_RULES, Document, PrivacyFloor


def test_counting_two_spellings_as_one_patient_has_rules_of_its_own():
    notes = [Document("a", "rash", "p7"), Document("b", "rash", "P7")]
    assert PrivacyFloor(notes, 2).typical([0, 1]) == []
    assert READING_RULES.endswith(" floor-2")
