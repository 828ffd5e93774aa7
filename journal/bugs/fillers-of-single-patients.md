# A table of counts listed single patients' surnames

**Found by** a tester of the hospital's tools.

**How it showed.** With 250 entries that shared one synonym, a table had 38 surnames as fillers, 36 of them of the 38 patients with that diagnosis.
One patient with 300 notes had theirs listed under an ordinary catalogue.

**Cause.** `_fillers` added up a word's patients over the catalogue's names, so a patient counted once for each.

**Fix and cost.** [Fillers come from the whole hospital, and all words pass one floor](../fillers-and-the-floor.md). Sets are as large as before.

**Tests.** `tests/search/test_distinct_patients.py`. My first test of `_is_main` passed on the old code, since the rule for twins happened to drop its one patient.
