# A half-read `ask_all` froze the client, and an exit handler broke it

**Found by** a tester of the clients. A job that raised a yielded refusal hung by its third round. A confirmation from an exit handler raised `RuntimeError`.

**Cause.** The collector closed the generator on the loop's own thread, where it then waited for the loop. At exit, the client's finalizer stopped the loop and left it marked as running.

**Fix.** The waiting is deleted, since the loop closes a dropped generator by itself. A call from the loop's own thread raises, and the lock is reentrant. A loop that has stopped is replaced.

**Tests.** `test_a_client_still_answers_after`.
