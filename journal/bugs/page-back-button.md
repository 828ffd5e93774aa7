# Back undid "Sign out"

**Found by** the review that opened the round.

**How it showed.** Sign in, ask, go to another site, open the hub again, sign out, and press Back twice. The page showed
the patient's question and set, and asked under that clinician's name.

**Cause.** The browser's back/forward cache kept the first copy of the page, with its token in memory. Playwright turns
that cache off, so no test had seen it.

**Fix.** A page that is left forgets its user and its patient. If it is shown again, it checks for idleness, and signs in
only with the token that the tab still stores.

**Test.** `test_back_undoes_no_sign_out` in `tests/page/test_sign_on.py`, in a browser with the cache on.

**Cost.** Leaving the page and coming back clears the question.
