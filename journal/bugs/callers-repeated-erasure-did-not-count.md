# An erasure that the asking token repeated after a restore did not count

**Found by** a tester who read [the fix for admins](later-backup-undid-a-repeated-removal.md). Monday's backup was
restored, the caller repeated an erasure and got `not_found`, and Tuesday's backup then put the question back at every hub.

**Cause.** With no summary, a hub can't tell who asked, so it kept such an erasure only for an admin.

**Fix.** It is kept under the caller's name, and each hub carries it out if a confirmation of that caller's answer arrives.
Keeping it as a plain erasure would have let any caller erase another's.

**Tests.** `tests/end_to_end/test_changed_surroundings.py` and `tests/hub/test_early_erasures.py`.

**Cost.** Up to 1,000 lasting entries for each token or issuer, after which the refusal asks for an admin token. Such a
refusal now waits for a write on a majority. Times were not measured.
