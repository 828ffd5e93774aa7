# A restarted, changed plug-in counted without repeating the stored cases

**Found by** a tester of restarts and the upgrade.

**How it showed.** After `hub restore` with two services, three plug-ins that had changed on the second service's cases counted on a budget of 1, and all 102 sets for a changed case lacked the answer.
One that restarted in the middle of a calibration on new cases counted too.

**Cause.** A row that no pass names falls back on whether the process has been *cleared*, which any calibration's replays could do. A restore loses the passes, and a process that changed during the scoring got none.

**Fix.** A process is cleared for one service. A row whose scoring no one process saw through gets a pass for nobody, as after a `revert`, so everyone owes it.

**What is left.** The fallback stays, for rows that are made from others with no scoring, as by a removal. Without it, each of those would cost every plug-in a whole sweep. So a hub that has lost its passes
still trusts one calibration's sweep for a later one of the same service.

**Cost.** A new process answers 16 more first replays in each further service.

**Test.** `test_p1_repeating_one_calibration_excuses_no_row_that_it_never_gave`.
