# Members within the budget stayed suspended, and a cohort refused

Found by a tester of the core. Two of ten were dark, and a third was so for 15 s. Once it was back, all 50 short questions stayed `not_proven`, though they had got sets with the same two dark.

**Cause.** A suspension ended only when its member returned.

**Fix.** Hubs end a suspension that costs a cohort its proof, once the suspended and all other absent members fit in the budget.

**Test.** `test_members_within_the_budget_stay_suspended_at_no_services_cost` in `tests/simulation/test_suspension.py`.

**Cost and limits.** Those members use the budget again, so the next loss stops answers until it has lasted the set time.
