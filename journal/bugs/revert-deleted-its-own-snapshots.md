# A prompt `revert` made nodes delete the snapshots that it returned to

**Found by** a tester of a hospital's tools.

**How it showed.** Three of seven hospitals indexed a spoilt export, with new exclusions. The report advised `revert`, which was acknowledged. They then deleted
their old snapshots, and all 288 questions of the next 30 s were refused.

**Cause.** A node is told one scorer as in use, and one to keep, which it drops if that holds excluded patients. In a bridge, hubs always gave the earlier
epoch's as in use, taking it for the older snapshot. After a `revert` it is the newer.

**Fix.** Hubs give the one that was calibrated first. So nodes of 0.7.0 gain too. `revert` also counts such a snapshot as gone once no rule of the newest epoch uses
it, and checks that again as it writes, since the bridge may end meanwhile. The report says that the way back lasts only for the bridge.

**Wrong guess.** My first age was the first epoch of the calibration's present run, which for a `revert` is the revert itself. The test showed it.

**Test.** `test_a_revert_to_snapshots_with_excluded_patients_works_or_is_refused`. **Cost.** None.
