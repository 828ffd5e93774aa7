"""Release 0.5.0 kept one of the patients who shared a long wording, and no count of the others."""

from concordance.files.copies import originals
from concordance.hub.epochs.doubts import doubt_about
from concordance.wire.api import LabelledQuestion
from tests.hub.clinic import COMMON, FILLER, Clinic
from tests.hub.test_mending import as_older
from tests.known_issues.showing import known, the_fault


class WithForms(Clinic):
    """A fifth of its patients come with one of a hundred phrases that tell nothing."""

    def patients(self, count, *terms, **kind):
        forms = self.dice.choices(range(100), k=0 if kind else count // 5)
        vague = [LabelledQuestion(f"{FILLER[n]} " * 12, COMMON[n % 16]) for n in forms]
        return vague + super().patients(count - len(vague), *terms, **kind)


@known("what it stored is just what a sound, smaller file gives")
def test_a_calibration_that_lost_such_patients_is_doubted_or_covers():
    clinic = WithForms(0, words=12)
    file = clinic.patients(3_000)
    kept = sorted(set(originals([(each.question, each.answer) for each in file])))
    clinic.calibrate(questions=[file[at] for at in kept], catalogue=clinic.catalogue())
    with the_fault():
        assert doubt_about(*as_older(clinic.epochs[-1])) or not clinic.shortfalls(4_000)
