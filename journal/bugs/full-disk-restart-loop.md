# A replica with a full disk started afresh for ever

**Found by** a tester of the fixes to changes of replicas. Those fixes caused it.

**How it showed.** A replica that had missed `hub remove` started on a disk that took no writes. It restarted itself every 3 s, and answered 0 of 20 questions.

**Cause.** It restarted to read a newer statement from its disk, whether or not that had been written.

**Fix.** The statement also goes to the next run in the environment, and is verified there like any other. Not restarting was the other option,
but the replica would then vote on what it had recovered among the wrong replicas, once its disk had room. It costs nothing.

**Test.** `tests/simulation/test_operated_replicas.py::test_a_replica_that_cannot_store_a_statement_starts_afresh_only_once`.
