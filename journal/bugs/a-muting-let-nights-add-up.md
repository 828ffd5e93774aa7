# A muting let nights spoil the sets by degrees

Found by a tester of the core. With one node muted, five nights took the mean set from 2.1 to 5.2, where the limit was 4.2.

**Cause.** While any node was muted or suspended, the limit was last night's own size, so as not to blame a night for the muting.

**Fix.** Only what changes between calibrations is excused. A record carries that sum as `excused`, until a night finds nobody muted. Two other ways were rejected, untried. Raising `accepted` itself would outlast the muting. Comparing with the same calibration unmuted would count a liar's row, and so let it hold nights back.

**Test.** The last in `tests/hub/test_worsening.py`.

**Cost and limits.** A field in records of format 7, stored only if it is set. Each night under a muting also builds the rule of the epoch that made the calibration, which was not timed.
