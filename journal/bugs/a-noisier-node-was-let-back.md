# A node that was caught for more noise was let back unmended

**Found by** a tester of [the second window of replays](outliers-looked-like-a-change.md), which had caused it.

**How it showed.** A node's noise grew from 0.9 to 2.1 levels. It was caught, passed 4 s later, counted in about 15 answers, and was caught again. No loss of coverage was shown.

**Cause.** A caught node owes 64 replays, but a moderately wider spread now takes up to 128 to show.

**Fix.** A node that is caught, or has yet to pass, is asked on while its latest 64 replays are over the limit for 128. In one run of the tester's case it counted in 0 of 185 answers.

**Test.** `test_p1_a_node_caught_for_a_wider_spread_is_not_let_back_after_one_window`.

**Cost.** Up to 64 more replays before such a node counts. One whose spread is near the limit can still pass by chance, as it could before.
