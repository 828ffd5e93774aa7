# Confirmed refusals passed for misses

**Found by** a second reader of unproven epochs, before any release had it.

**Cause.** Hubs disregard `--diagnoses-arrive-regardless` if under one diagnosis in 300 lies outside its set. A `not_proven`
refusal can be confirmed, and has no set, so each counted as such a diagnosis. Two of them in 600 switched the check off.
If people confirmed only what the sets held, the misses then cost no rank, and the new sets claimed a coverage that they lacked.

**Fix.** A draw says whether it was such a refusal or gave leads. Only a diagnosis that lay outside something shown counts.

**Test.** `test_p1_a_refusal_is_no_sign_that_diagnoses_arrive_regardless`. **Cost.** If all of a period's questions were
refused, the flag is disregarded though it may be true.
