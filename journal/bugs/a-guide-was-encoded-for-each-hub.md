# A new guide was encoded again for each other hub

**Found by** reading what a large model costs a hub's loop.

**How it showed.** With five other hubs, holding a guide of 30 MB took one turn of 302 to 317 ms, and five copies waited in the outboxes.

**Cause and fix.** The record was encoded and cut into pieces inside the loop over peers. They now share the pieces, and the turn takes 62 to 69 ms. That one copy is still made on the loop.

**Test.** `test_a_guide_is_copied_no_more_for_five_hubs_than_for_one`.
