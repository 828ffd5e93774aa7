# An answer of 0.5.0 could not be confirmed if hubs now refuse its question

**Found by** a tester of the clients. After the upgrade, 5 of 5 questions with markup or a foreign negation could be neither confirmed nor corrected. A mended text matched no hash.

**Cause.** A confirmation's question went through the checks for a new question.

**Fix.** It is checked only for identifiers, since hubs may keep it. Calibrations already leave out such cases, and pay for them. The tester's case now has 0 of 5.

**Test.** `tests/hub/test_confirming_old_answers.py`, which failed before. **Cost.** None.
