# The page wiped a failed save, and hid the word limit

Both were found by the tester of clients. Their tests are in `tests/page/test_confirming.py`.

**A failed save.** A confirmation that failed while the clinician typed the next question was reported only in the form, off screen.
Asking then emptied the form, and no hub held the diagnosis. The page took a failure that it had shown for one that was seen. A failed
save is now kept until the clinician edits the form or dismisses its notice, and the notice shows once the form is emptied.

**The word limit.** In an epoch with `fewest_words`, a short question got only "could not take this question and list". The page now
gives the limit under the question, and the hub's own sentence for this refusal. Showing every `invalid_request` detail was tried
first, and an existing test rightly refused it, since some details are a decoder's words.
