# The muting tests did not run on the settings that ship

**Found by** the review that opened the round.

**How it showed.** They fixed `cap=1`, where a hub chooses a cap. Three of them lowered the bar for muting from 20% to 4%.

**Cause.** Their made-up hospitals all know every question. The hub chooses a cap of 0.09 for those, which bounds sets at 3.26 of 18, so no
muting is worth an epoch. With the settings merely restored, 41 of 78 tests failed, and those that I read failed because nobody was muted.

**Fix.** Only tests changed. The stage's hospitals now each know nothing of a third of the questions. The hub chooses 0.25, which gives no
useful bound, and the policy's tests pass with the real bar. A new test plays seven lies against both kinds of hospital, and holds the served
sets to what muting.md promises: within `size_bound`, and within 1.25 times those of muting exactly the liars.
The live test also runs with the chosen cap, against liars that spoil the calibration.

**A wrong guess.** I first ran the live test with the chosen cap and a plain flood. It waited 120 s for a muting that never came.

**What it showed.** Liars that steer the choice can leave small hospitals with sets of 7.4 to 9.7, against 2.2 with no attack and 3.1 under
other lies. Muting does not help there, since the cap stays. That costs size and not coverage.

## Other tests of the same issue

`whole_answer` had allowed three tries, where `missing == []` had one. The first answer must now be whole, unless the call lasted as long
as a receipt timer, which is the only thing that lets a hub pass over a node that `status` counts.

## What a second reader changed

That excuse still passed a node that is always 50 ms late for its first question, and no run had been shown to need it. `whole_answer` now asks once.

The new hospitals had replaced the old ones, and a cap of 1 is still a setting. The policy's tests and the simulation now run on both. Three tests
lower the bar to 4% on the old hospitals only, as they always had.
