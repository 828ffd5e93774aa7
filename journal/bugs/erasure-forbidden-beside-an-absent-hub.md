# A caller's repeated erasure got a false 403

**Found by** a tester of the operator's tools.

**How it showed.** After a restore, with an answering-only hub unlinked, the token that had asked was told that the
erasure needs the token that asked. Nothing was kept, and a later backup brought the text back.

**Cause.** The branch that lets an admin erase what only that hub may hold was taken for every caller.

**Fix.** Other callers' erasures are kept under their names, as when no hub is away.

**Test.** `test_a_callers_erasure_that_found_nothing_counts_for_its_own_answer`, with one absent hub.

**Cost.** None.

## The operator's erasure then failed

**Found by** `test_a_confirmation_that_only_an_absent_answering_hub_holds_is_erased`, in three runs of three on a busy machine.

A client tries its admin token only after a 403 or a 404. With the answering hub away, its first token gets `not_saved`,
so `confirm --erase` gave up. It now also tries the admin token when hubs say that they may lack the answer's record.
