# Hubs sometimes shed load while half the scorers overrun

**Found by** a full run of the tests. **It is open.** `test_p1_p2_questions_that_half_the_scorers_overrun_on_are_refused` expects
`too_many_missing` for each question that overruns, and some got `overloaded` from every hub. The test is unchanged.

| Code | Runs that failed | How |
|---|---|---|
| c06a7856 | 1 of 8 | 6.5% of answers lacked a sound node, where 5% may |
| e901b6f2 and 7c1ef02c | 2 of 11 | `overloaded` |
| With the change below | 1 of 2 | `overloaded` |

Each run had eight cores, beside other tests. The runs are too few to say whether `overloaded` is new.

**My guess.** By chance, five overruns close in a row, and `status` calls 16 sound nodes missing for a moment. The test's eight liars then plan
afresh on the same cores, which their logs show. That burst may be what the hubs shed.

**What failed.** I had `status` ignore a run for half a second after a valid reply. Liars still planned afresh, and the test still failed, so that
was not kept. Next, record which of the three signs in `hub/nodes/admission.py` shuts the door, or whether nodes say that they are busy.
