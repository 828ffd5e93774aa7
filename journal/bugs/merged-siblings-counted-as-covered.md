# After a merge, earlier misses were confirmed as covered

**Found by** a tester of clients and connectors: 32 of 43 sets that held only a sibling of the diagnosis.

**Cause.** The set and the diagnosis were compared in today's edition, where both are one condition.

**Fix.** If the answer's own edition has the name and today's lacks it, they are compared there. The test is `test_f7_a_set_did_not_hold_a_sibling_that_has_since_been_merged`.

**Cost.** Such a confirmation loads the answer's epoch, once. If that is pruned, today's edition still decides.

## The first fix saved hits as misses

**Found by** the next tester of clients. After conditions were given new codes in another category, 191 of 474 hits were saved as misses, and `coverage_low` rose.
After a merge, 22 of 474 were saved wrongly.

**Cause.** It looked every name up in the old edition. There a new code fell back on an unrelated category, and the name that outlived a merge meant only one of its parts.

**Fix.** Only a name that is no longer listed is looked up there, and only as an exact id or text. The tests are the last two of `tests/hub/test_confirmed_names.py`.
The tester's script then saved 0 of 483 otherwise after the new codes, and 1 of 504 after the merge. Such a one is confirmed under the surviving name, and its set held another of that condition's
parts. That is a hit in today's edition, and nothing tells a hub which part the patient had. The first test had asked for a miss there, and now merges the other way round.
