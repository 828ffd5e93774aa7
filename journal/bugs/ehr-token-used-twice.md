# A used EHR token was accepted again

**Found by** a review of the journal against the manual, which says that a token is accepted once.

**How it showed.** After a restart of `cds serve --ehr`, or at a second process, a copy of a call was served.

**Cause.** Used ids were kept in memory.

**Fix.** `cds/used_tokens.py` keeps them in a SQLite file, which a user's processes share by default. A token is on disk before its call is
served, and a file that can't be written means 503. A lost file is made anew, and refuses tokens that were issued before that.

**Tests.** `test_a_used_token_is_refused_by_a_second_process_and_after_a_restart` and the two after it, in `tests/cds/test_trust.py`.

**Rejected.** Refusing tokens from before the process began needs no file, but does nothing for a second process. Having the hubs
remember would cover several hosts, but takes a majority's write for each chart that is opened. So hosts need a `--url` each, which makes
a token good at only one. If the file is lost, a token from the last second before, or from as long as the EHR's clock is ahead, passes again.

**Cost.** 3 ms a call, as the mean of 200 on the development machine. The service needs a folder that it can write.
