# Diagnoses that came were excused, and a late one ended the alarm

**Found by** a tester of the clients' record, with made-up patients.

**Too broad a code.** Hubs refused it, and kept no trace. `--diagnoses-arrive-regardless` then excused just the vague patients, and sets covered 83.7%.
The refusal of a broad or unclear diagnosis is now saved beside the draw. Such an answer costs a rank, as does an erased one. A diagnosis that is plainly outside the catalogue stays excused.
Refusals from before this release left no trace, and can't be charged.

**A late diagnosis.** The live coverage was keyed by a hash of all the cases. One more confirmed case at night cleared `coverage_low` while sets covered 60%.
A calibration now keeps its parent's key, unless an operator gave other cases or the catalogue grew.

**Cost.** A rank for each such diagnosis, and a write on a majority before its refusal. Neither was measured.

**Test.** `tests/end_to_end/test_lost_diagnoses.py`.
