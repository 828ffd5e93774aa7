# Denials, relatives, times, values and ages were misread in silence

**Found by** a newcomer's pilot, a tester of the clinician's page, and testers who tried public reports and outside specs.

**How it showed.** `No family history of seizures` denied the patient's seizures. `Denies fever, + cough` denied the cough, and
`2 wk hx of fever` was past. `WBC 2,100 (4.0-11.0)` was high, `Free calcium 1.2` very low, and a `4mo` with a pulse of 140 had tachycardia.
A repeated finding was scored each time.

**Cause.** The reader had no way to say that it could not tell, and ignored whatever stood beside a cue or a number.

**Fix.** [A new reader](../clauses.md), from the next calibration. That entry has the wrong guesses and the costs.

**Tests.** `tests/reading/test_clauses.py`. Its snippets fail the first reader, with 17% wrong.
