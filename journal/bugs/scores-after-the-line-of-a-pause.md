# A node's record had scores after the line of its pause

**Found by** the outside check, in which two questions came 3 ms before a pause.

**Cause.** The node wrote the line when it stopped taking questions, and then finished those that it had. `node pause` did wait for them.

**What failed.** The check was changed to compare the questions' times. A second reader found that looser: a score for an earlier question could leave at any later time, and pass.

**Fix.** The node writes the line once those questions are done, and the check is again what it was in 0.5.0. That part of the outside check was not run again.

**Test.** `tests/node/test_pausing.py`. **Cost.** The line can be up to one deadline later.
