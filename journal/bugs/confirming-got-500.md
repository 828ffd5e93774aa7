# A replica that restarted on a full disk answered confirmations with 500

**Found by** the outside check of the promises, in `full_disks.py`.

**How it showed.** 4 of 4 confirmations at that replica got `internal_error`, with no traceback in its log. Nothing was lost.

**Cause.** The store of summaries could not open, and the search for the answer passed its refusal on.

**Fix.** Confirming and erasing turn that into `not_saved`, and say that nothing was changed. The script now gets 4 of 4 of those. It costs nothing.

**Test.** `test_a_hub_that_cannot_read_its_summaries_says_that_nothing_was_confirmed`.
