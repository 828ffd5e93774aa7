# A node's log showed live questions as replays, with no caller

**Found by** a tester of a hospital's tools.

**How it showed.** For a minute after a night's calibration, 20 questions gave 40 lines. The 20 for the old snapshot said "(replay)", and named nobody.

**Cause.** A bridge asks the earlier scorer under a negative epoch, as a replay of a labelled case does, and sent no name.

**Fix.** That asking has its caller's sealed name, and is told with the period's others. A line with a sealed name is a question. The share's number is still not sent, so nodes queue it as before.

**Test.** `test_a_question_that_is_scored_again_for_an_earlier_rule_names_its_caller`.

**Cost.** 80 bytes for each such asking. Hubs still can't give these second lines back after a power cut, since an entry lacks their ids.
