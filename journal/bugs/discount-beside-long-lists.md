# One liar made long lists fail with HTTP 500

**Found by** a tester of the core's answers. After `--add --if-changed`, 18 of 100 questions with long lists got `internal_error`.

**Cause.** The unattended draft kept its parent's discount, though its long lists had floors of their own, which count every node. The two verdicts then had different columns, and were joined by position.

**Fix.** `Verdict.joined` goes by place, which also mends epochs that are already saved. And `steadied` keeps no discount where a fresh choice would allow none.

**Cost.** Such an epoch goes without the discount, as an operator's own calibration always did. That was not measured.

**Test.** `test_p1_a_discounted_liar_that_names_other_candidates_gets_long_lists_answered`.
