# A node's log showed live questions as replays, with no caller

**Found by** a tester of a hospital's tools.

**How it showed.** For a minute after a night's calibration, 20 questions gave 40 lines. The 20 for the old snapshot said "(replay)", and named nobody.

**Cause.** A bridge asks the earlier scorer under a negative epoch, as a replay of a labelled case does, and sent no name.

**Fix.** That asking has its caller's sealed name, and is told with the period's others. A line with a sealed name is a question. The share's number is still not sent, so nodes queue it as before.

Hubs had not given these second lines back after a power cut either, since an entry lacked their ids. They now do.

**Test.** `test_a_second_asking_for_an_earlier_rule_names_its_caller_and_is_refilled`.

**Cost.** 80 bytes for each such asking, and its id in the audit entry.
