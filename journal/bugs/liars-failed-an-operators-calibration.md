# Liars made an operator's calibration fail, and held up a revert

**Found by** a tester of the core.

**How it showed.** Two liars of ten had one replica take them back whenever another was calibrating. That started five times, and gave up after 73 s.
One liar that said it was preparing an unchanged catalogue held `revert` for 10 minutes even when muted, and `calibrate` when not.

**Cause.** Any change of a member's scorer in a later epoch outdated a plan, and liars can cause such epochs. The long wait was meant for a new
catalogue, but was given for any.

**Fix.** A calibration gives way once. After that it is saved over any epochs that `liars_could_cause`: the operator's choices and cases are the
same, and at most a budget of members differ in scorer or suspension. That leaves things as if it had come first. A service that has meanwhile
followed such a member now follows the calibration, with no new start. A revert is saved over such epochs too, unless an operator made one.

With an unchanged catalogue, or on a restart, the last few nodes get as long again as the others took, and 15 s. The first script now ends in
17 s and two starts, and the revert in 16 s.

Planning again from the nodes' earlier word was the first idea. It would have left suspensions, marks and windows of confirmed cases as other ways to
outdate a plan. Never giving way was rejected, since an honest night's new snapshots at another replica should stand.

**Tests.** `tests/simulation/test_liars_and_operators.py`.

**Cost.** Liars can still cost a calibration one more start, and 15 s for each service. An honest node that needs much longer than the others to
prepare a new snapshot is muted, and then taken back. Services share their members' scorers. So once any member has been taken back, a revert of one
service to before that is still refused if an operator has changed another since, or if it happens during the revert's wait. That was read, and not run.

**A regression, undone.** A calibration that started again gave up on every node that was still preparing. A tester showed that this muted a sound hospital with a new catalogue.
It now waits as it does at first, so with a new catalogue liars can make it wait twice.
