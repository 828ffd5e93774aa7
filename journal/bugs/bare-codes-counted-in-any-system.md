# A code with no system counted in every system

**How it showed.** Notes coded `558.9`, ICD-9's gastroenteritis, counted for ORPHA 558, Marfan syndrome. So did `K86.1`, ICD-10's
pancreatitis, for ICPC's K86, hypertension. A catalogue whose ids were row numbers took `428.0` for its row 428.

**Cause.** Every catalogue code sought its bare value, and every code with no system was filed under its bare value.

**Fix.** A code with no system is filed under the systems that its shape shows. For SNOMED CT that is the partition and
Verhoeff's check digit, which 1 in 500 other numbers pass. A catalogue's numbers are marked `local` if any of them can't be ICD-9.

**Options.** The plain fix is to stop seeking the bare value. But seeking happens when a stored snapshot is opened, so it would
have changed scores behind a fingerprint, or needed an edition in the manifest and two rules for ever. Filing happens when
a snapshot is made, and the keys are under its digest. So only filing changed, and a stored snapshot scores exactly as before.

We first meant to let no ICD-9 note match a catalogue with no system. But ICD-9's own published files name none, and would have
lost their labels in silence.

**Tests.** `test_a_code_matches_its_ancestors_in_its_own_system` in `tests/search/test_codes.py`, and
`test_numbers_that_cannot_be_icd_9_match_only_themselves` in `tests/files/test_code_lists.py`.

**Cost.** A hospital must index again to get the fix. Notes with bare ORPHA, OMIM or ICPC codes must now name their system, and
`node codes` says so.
