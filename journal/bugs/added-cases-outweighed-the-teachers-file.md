# Guided sets covered 93% after `calibrate --add`

**Found by** a tester of the guide, with plain use and no liar.

**How it showed.** A referral centre's 3,300 hard cases were calibrated with `--guide`, and 9,900 ordinary ones were added. Sets covered 93.1%.
The same cases in one file covered 95.9%. A trial on the first file did the same.

**Cause.** Lots took up to 60% of the first day's cases as teachers, which set no bar. Every later case set it. So the centre was a quarter of the cases,
and an eighth of those behind the bar.

**Fix.** A guide keeps the chance of its lots, and the ids that they passed over. Each later case faces the same chance, by a hash, and is left out if it
falls. That applies in every cohort that holds a first-day case, so it also covers cohorts that merge. For a guide that 0.7.0 stored, both are worked
out at its next calibration, from its teachers' files and the day on which they were shown.

A shown file that teaches whole has no such sample. The bar is then held to what all the cases would set, teachers too. That was no guard if the guide had
counted those teachers' words, so it now counts none in that case.

**Options that lost.** Weighing the cases would keep them all, but needs another proof than the binomial's. Extending the guard for whole files to every
calibration fails for the same reason as above: a teacher whose words were counted looks easy.

**Test.** `tests/hub/guide/test_lots.py`, which also shows that the same cases fall under 94% with no lots.

**Cost.** Later cases add rank only in part: a third are left out after 3,000 first cases, and a tenth after 10,000. A stored epoch stays as it is until it is calibrated again.
