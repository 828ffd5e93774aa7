# One signing request ended a replica

**Found by** a tester of nodes that break the protocol.

**How it showed.** A node sent each replica a signing request whose common name was tagged as a bit string. All three exited, and
did so after `member revoke` too.

**Cause.** There were three. The library parses a request's fields as they are read, and raised `TypeError`, which was not among the
three types that the hub expected. All of a hub's duties shared one task group, so any duty without its own catch-all could end the
process. And an applicant was routed to its handler before the check for revocation.

**Fix.**

- `certificates.requested` is the one reader of strangers' requests, for hubs and `consortium sign`, and any error is a refusal.
- `hub/faults.py` logs an error, raises the alert `internal_error`, and starts the duty again. `hub/app.py` puts every duty under it
  but storage, consensus and the listener, whose connections are each contained. So is each application and each node's replay
  check, or one node's failure would cancel the others'. A node whose check fails in the hub is missing.
- `NodeLinks.admit` checks revocation and gives the link its meter, before any handler is chosen.
- Of a repeated field in a subject, the first now counts everywhere, as it did on links.

**Tests.** `tests/faults/test_anything_sent.py` sends the request to a real hub, changes each byte of a request in 35 ways, and sends
seeded draws of every message that a node has, made from the types themselves. Those draws found nothing new. `tests/hub/test_faults.py`
fails six duties of a running hub.

**Wrong guesses.** I first meant to restart the listener too. It closes its socket as it ends, so it would have failed for ever, in a
hub that looked alive.

**Cost.** A revoked applicant is no longer told why: its message asks whether the certificate is revoked or expired.
