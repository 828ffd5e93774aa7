# A plug-in that computes collapsed under load

**Found by** the review that opened the round.

**How it showed.** The built-in scorer ran as a plug-in with 32 threads. Beside a token that sent new candidates, another got 0 of
300 answers. With 4 threads it got 164, and with one, 258.

**Causes.** The node reported its threads as capacity, though they share the GIL, and ran them all at once, so every call was late.
And the hub divided every plug-in's estimated work by 32, even if it scored one question at a time.

**Fix.** `node/parallelism.py` compares each call's processor time with its length. A scorer that computes gets one thread more than
the cores that it has been seen to use, and reports those cores. If its calls then sit idle for 20 ms while questions wait, it gets
every thread back. The hub's discount is what all but the tolerated nodes say that they score at once, up to 32.

**Tests.** `tests/node/test_parallelism.py`, and the last plug-in test in `tests/hub/test_admission.py`. On 6 cores the review's
scripts gave the other token 288 of 300 answers with 32 threads, 441 of 450 under new candidates, and 449 of 450 under long
questions. Each is one run.

**Cost.** A plug-in that scores one question at a time is admitted as few costly questions at once as the built-in scorer, even if
they cost it nothing. One that turns from computing to waiting holds its queue up for 20 to 40 ms. No message changed.
