# Copies of a question spoiled the sample

**Found by** a tester of the clients. Every question was answered and every sampled answer confirmed, yet live coverage's low end
fell to between 0.07% and 43%, and `calibrate --confirmed` was refused. It took only one of these: a caller 100 ms away, a `gather`
that was shed and retried, a new epoch during `ask_all`, or `evaluate` with a caller's token.

**Cause.** Hubs drew requests, not questions. Each hedged, shed or repeated copy had its own lot, and nobody can confirm a copy that they
never saw. A new client also assumed a round trip of 5 ms, so it called a far hub silent and asked a second.

**Fix.** The client and the page send one random id with every copy, in a header, since an overloaded hub reads no body. Its keyed hash is
the lot, and is stored with the draw. Draws that share it count as one question. One confirmation settles them, and is no repeat of its own
copies. With none, the question counts as refused if its last copy was, so that liars gain nothing under `--diagnoses-arrive-regardless`.
After 8 draws an id is ignored, so a reused one can't fill the map. `evaluate` sends the id `test`, which is never drawn.
A client now assumes a round trip of 150 ms until a hub first replies.

**Turned down.** Not drawing questions that are on record as shown cases. A patient who reads like a labelled case would then never be
sampled, and the sample must not depend on the question.

**Cost.** A new client whose first hub is paused waits about 0.36 s for it, where it waited 0.07. That is from the constants. The two
further hashes for each question were not measured. A caller can keep questions out of the sample. Callers that send no id, hubs of 0.5.0
and draws that are already stored still count every copy, which errs on the safe side. If the chance falls between two copies at different
hubs, the first may be drawn alone, which errs the same way.

**Tests.** `tests/hub/test_copies_of_questions.py`, `tests/client/test_sampled_questions.py`, `tests/client/test_asking_again.py`, and
`test_a_question_has_the_same_id_at_the_next_hub` for the page.
