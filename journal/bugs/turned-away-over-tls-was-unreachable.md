# A connection that was turned away over TLS looked like a dead hub

**Found** by reading, while looking for the up to 132 of 30,000 questions that [a flood](../holding-the-peak.md) lost as `unreachable`.

**Cause.** A hub with no time for a connection has none for its handshake, and can only close it. The client then raised `unreachable`. So its backlog did not ask again,
and hubs never heard of the question, which has to stay in the sample of diagnoses.

**Fix.** If a hub that is refusing for load, and replied within 0.25 s, takes no connection, the question is `overloaded`, as if turned away over plain HTTP. Other calls are unchanged.

**Test:** `tests/client/test_turned_away.py`, on a scripted transport. It failed before.

**This is not shown to be those losses.** That run used plain HTTP, and I could not repeat it. Floods of up to 9,000 a second through the library, from no connections, lost none.
I also guessed that a reset could overtake the door's refusal. A real door that turned everyone away, 0 to 10 ms after accepting, gave `overloaded` for all of 16,500 questions.
