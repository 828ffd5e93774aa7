# A service that was made again had no bridge, and a rule that could not be read was dropped

**Found by** a tester who recorded clients' calls. The second was that tester's lead, and needed a patched hub to show.

**How it showed.** A service was removed and calibrated again. Of 300 retries within 11 s, 163 lacked candidates of the first try.

**Cause.** A bridge was made from the newest epoch alone, and from whichever of its earlier rules the proposer could read.

**Fix.** Each replica notes when it saw a service's removal acknowledged, or else its own first acknowledged epoch. Until a hold has passed from then, a new
service of that name bridges the last epoch that had it. If that was pruned, the calibration is refused until the hold is over. For a rule that
can't be read, the parent's stands in with no member counted, as it already did for a sixth rule.

**What I missed.** A hub that was paused through the service's whole life had never seen it, and took it for long gone. A tester showed that. The hold now begins again whenever a hub skips an epoch.

**An option that lost.** Refusing until the rule can be read would stop mutings, and for good if its file is lost.

**Tests.** Five in `tests/simulation/test_ways_back.py`. **Cost.** Sets hold every candidate for a minute, where a rule used to be dropped.
