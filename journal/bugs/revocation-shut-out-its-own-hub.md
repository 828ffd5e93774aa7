# The revocation of a hub's certificate was not saved, if that hub took it

**How it showed.** The client may give an order to any voting hub. When that hub's own certificate was revoked, the call failed with `not_saved`, though a majority was up.

**Cause.** A revocation acts at once. The hub passed it on, the others shut it out, and it could then get no votes. It still called itself a
voter, and the client tried another hub only if the first did not.

**Fix.** A revocation of a certificate goes on to the hubs that have not been tried, whatever the first says of itself.

**Test.** `test_a_revocation_that_shuts_out_the_hub_that_took_it_is_saved_at_another`, in `tests/client/test_revisions.py`.

**Cost.** With no majority, such a revocation is tried at every hub before it fails.
