# A mistyped erasure was reported as done

**Found by** a tester of the clients. An operator's `confirm ID --erase` with one wrong character said "erased", and the real diagnosis stayed.

**Cause.** A hub keeps an erasure of an unknown answer, in case a later backup brings it, and replies `not_found`. The client then asked the next
hub, which found that erasure and reported it. So the fix for late backups caused this.

**Fix.** Hubs also note that the answer was unknown, and reply `not_found` until it is on record.

**Cost.** If a backup does bring the answer, and its summary later expires, asking about it gives `not_found` in place of "erased".

**Test.** `tests/end_to_end/test_unknown_erasures.py`.

**It came back after 1,000.** A reader saw that those notes shared the callers' limit, and that an admin's erasure went ahead without one. The limit keeps
callers from filling the map, which an admin's erasures can do anyway. So it no longer holds for admins. The test is the last in `tests/hub/test_early_erasures.py`.

**And while an answering-only hub was down.** A tester of the operator's tools found that such an erasure left no note either, so the retry reported success. Now it leaves one.
The test is the last in `tests/end_to_end/test_unknown_erasures.py`, and the tester's case passes.
