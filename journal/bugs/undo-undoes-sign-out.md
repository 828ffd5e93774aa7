# Undo and redo brought a pasted token back after "Sign out"

**Found by** a tester of clients and connectors.

**How it showed.** Paste a token, sign in, and sign out or go idle. Ctrl+Z and then Ctrl+Y put the token back in its field, and Enter
signed in as that clinician.

**Cause.** Setting a field's value leaves the paste in Chromium's history of edits, which belongs to the whole document.

**Fix.** On signing out, every field leaves the page and is put back, which drops its history. The tester proposed a reload. That would
have cancelled saves that were on their way, and their notices.

**Test.** `test_undo_and_redo_bring_back_nothing_after_a_sign_out` in `tests/page/test_sign_on.py`. Only Chromium was tried.

**Cost.** None was seen.
