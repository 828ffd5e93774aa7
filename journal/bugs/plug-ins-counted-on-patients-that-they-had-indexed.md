# A plug-in counted on confirmed patients whom it had since indexed

**Found by** a tester of the core, with plain use and no liar.

**How it showed.** Nodes ran the example HTTP scorer, beside a snapshot that it never read. Their services indexed the confirmed patients. Hubs scored them again
by themselves on those very patients, and 11% of new questions were covered. A service that was removed and made again gave 3% in the same way. Both figures depend on the
stand-in service, and were 89.5% and 85.5% with a weaker one.

**Cause.** Two guesses. Any snapshot was taken to date the scorer that was opened beside it. And a service with no parent was taken to have no past, though its sampled questions outlive it.

**Fix.** A snapshot dates only a scorer that says `only_snapshot`, which the product's own do. A subclass that overrides `score` does not inherit that. Any other counts from
when hubs first saw its fingerprint. For an epoch of 0.7.0, a plug-in that has ever changed counts from the next calibration. A service that is made again takes none of the earlier confirmed
cases. That also covers conditions that its new catalogue may have split.

**What I missed.** I looked back only from an epoch of 0.7.0. But an upgraded hub can calibrate while the nodes still run 0.7.0, as a tester showed, so it now looks back for any plug-in with no time.
An epoch that was already made in this way serves until the next calibration.

**An option that lost.** Dating a plug-in by its snapshot whenever both change at once would have needed no word from it. But a hospital may well renew both each night.

**Tests.** Four in `tests/hub/test_unsaid_notes.py`.

**Cost.** A plug-in that reads only its snapshot must say so, or it loses what `--lag-days` gave. A node of 0.7.0 is still dated by its snapshot.
