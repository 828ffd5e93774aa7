# Drawn cases kept their diagnosis

**Found by** a tester of the hospital's tools. With made-up names spelt as "anaemia" in the notes and "anemia" in the
catalogue, 740 of 1,000 cases named their answer, `calibrate` took them, and coverage was 90 to 93%. Under a centred or
bracketed ASSESSMENT, 6 of 6 cases held their assessment, and a later "Plan:" silenced the warning.

**Cause.** The guard had its own splitting and stemming, which knew less than the scorer's. The pattern for headings
listed the ornaments that it allowed.

**Fix.** The scorer's words, stems and spellings moved to `files/terms/`, and the guard uses them, at the node and at the
hub. A heading is now a title that anything sets apart from a sentence. The index keeps the narrower pattern for telling
lists from forms, so that the same notes still give the same snapshot. A case that is cut only at a plan also stops at
a verdict such as "consistent with", and is counted in a warning.

A second tester found that titles such as DIAGNOSTIC IMPRESSION still passed. Any label or title with one of the three
main words now cuts.

I first cut a case with only a plan at any late mention of the diagnosis too. That lost findings after a family history, so those
sentences are only dropped, as before.

**Tests.** `tests/files/test_giveaways.py`, and the last four of `tests/node/test_first_cases.py`. In the first case
none of 1,000 now names its answer, and coverage was 98.2%.

**Cost.** The guard took 2.2 s on 50,000 cases of 28 words, in one run. The old one was not timed. A false heading
shortens a case.
