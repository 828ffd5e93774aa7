# The first replica of a grown consortium went it alone

**Found by** a tester of the replicas and the operator's tools.

**How it showed.** It lost its disk, and started as a consortium of one. It served a revoked admin token, and with one other replica it vouched for 10 confirmed diagnoses that it had lost. Its stale backups gave no warning.

**Cause.** Its host's `hub.toml` listed only itself, and it turned away every peer that could have said otherwise.

**Fix.** Kits and hellos carry the statement, a run with an outdated list votes only in a view, and one that has guessed starts afresh. `hub backup` counts replicas by the statement. See [the one statement](../one-statement.md) for the options, the cost and the limit that remains.

**Test.** `test_a_grown_consortiums_first_replica_never_goes_it_alone` and `test_nor_does_it_vouch_for_writes_that_it_has_lost` in `tests/simulation/test_operated_replicas.py`.
