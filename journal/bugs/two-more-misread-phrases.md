# Two more phrases hide a patient's fever

**Found by** a review of how text is read, and confirmed with `split_denied`. Hubs accept both.

**How it showed.** `Parents report they noticed fever` gives the fever to the parents. `no significant PMH positive for fever` denies it.

**Cause.** Not traced. `Parents report fever` is read rightly, and so is the second with a full stop after `PMH`.

**Fix.** None was tried. Both are expected failures in `tests/known_issues/test_misread_text.py`.
