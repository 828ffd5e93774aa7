"""Release 0.6.0 stored 0.5.0's cases as its own whenever it calibrated with no file."""

from concordance.files.copies import originals
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.unproven import why_unproven
from tests.hub.test_unproven import WithForms, as_written
from tests.known_issues.showing import known, the_fault


@known("once the calibrations of 0.5.0 are pruned, nothing shows where the cases came from")
def test_cases_that_lost_patients_claim_nothing_after_a_calibration_with_no_file():
    clinic = WithForms(0, words=12)
    file = clinic.patients(3_000)
    kept = sorted(set(originals([(each.question, each.answer) for each in file])))
    clinic.calibrate(questions=[file[at] for at in kept], catalogue=clinic.catalogue())
    falls_short, (record, stored) = clinic.shortfalls(4_000), clinic.epochs[-1]
    by_0_5_0, by_0_6_0 = (Epoch(record, as_written(stored, unasked=e)) for e in ({}, {"fates": {}}))
    assert falls_short and why_unproven(*by_0_5_0)
    with the_fault():
        assert why_unproven(*by_0_6_0)
