# Connections that were lost without a word hung calls for two minutes

**Found by** a tester of the clients. Behind one address, a relay stopped carrying open connections. All 8 threads hung, though a new question took 0.03 s.

**Cause.** Probes on new connections showed a live hub, so the wait had no limit, and a call was hedged only to an untried hub.

**Fix.** Five seconds after the last hub was tried, a call that is safe to repeat sends a copy, and again at doubling intervals. Idle connections expire in four seconds, so the copy needs no pool of its own, which was my first plan. The first try goes on: replacing it would never let a slow export end.

**Tests.** `tests/client/test_hangs.py`.

**Cost and limits.** A call that takes over 5 s has one copy out beside it. An order or a calibration, which must not run twice, gets none. If its connection is lost in the very seconds that it is sent, it waits for its own limit or TCP's.
