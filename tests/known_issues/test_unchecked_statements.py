"""An operator's word is taken though the stored cases speak against it."""

from contextlib import suppress

from msgspec.structs import replace

from concordance.hub.refusal import HubRefusal
from tests.hub.clinic import Clinic
from tests.known_issues.showing import known, the_fault


@known("hubs know a shown case only by its exact words or its id")
def test_patients_whom_nodes_have_seen_in_other_words_are_no_secret_from_a_forced_guide():
    clinic = Clinic(0, words=12)
    clinic.calibrate(questions=(seen := clinic.patients(1_000)), catalogue=clinic.catalogue())
    clinic.calibrate(questions=seen, guide=True)
    assert clinic.epochs[-1].record.guide == "unused"
    again = [replace(each, question=f"Today: {each.question}") for each in seen]
    with suppress(HubRefusal):
        clinic.calibrate(questions=again, new_guide=True, force=True)
    with the_fault():
        assert clinic.epochs[-1].record.guide == "unused"
