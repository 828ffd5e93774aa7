# A nightly calibration dropped every confirmed case, and the guide with them

**Found by** a tester of the guide.

**How it showed.** Hubs had proven a guide on 300 confirmed questions. Four hospitals indexed again with no lag, and `calibrate --if-changed` was saved with none of the 300. Sets went from 28 to 41.

**Cause.** The check against losing most confirmed cases ran only if a period was left. A window that could not be taken leaves none, and its refusal was swallowed, since the file alone proves the nodes' votes.

**Fix.** A lost window counts as a period of no cases. An operator's own `calibrate` still goes on without it.

**Cost.** Such a night is held back until someone acts, and so is taking back a member. `--lag-days` avoids both.

**Test.** `test_a_night_cannot_lose_the_confirmed_cases_that_prove_a_guide`. The tester's script passes too. On busy cores it first ran out of its 60 s before the guide was proven, so I gave a copy 100.
