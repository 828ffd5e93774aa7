# A node that was behind sent scores after `node pause` had returned

**Found by** a tester of the path of a question, an hour after [late batches](late-batches-kept-a-node-behind.md) got a queue of their own. No release had it.

**How it showed.** After a standstill of 2 s, 159 to 199 questions were scored after the command had said that the node sends no scores.

**Cause.** A pause and a stop waited for the workers' jobs, and the new queue was not among those.

**Fix.** They wait for that queue first, since it can still make jobs.

**Test.** `test_a_pause_or_a_stop_waits_for_late_batches`.
