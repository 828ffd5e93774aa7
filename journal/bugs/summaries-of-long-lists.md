# One token could fill every replica's disk through summaries

**Found by** a tester of saved data, as a lead: 655 requests of 54 KB filled three disks of 40 MiB.

**Cause.** With `accept_unproven`, a list of any length got leads that repeated its unweighed end. The summary kept that, up to 1 MB, for 90
days at every replica. A token's rate counted requests, whatever they left behind. A page of `audit` counted names, however long.

**Fix.** Leads rule nothing out, so they no longer repeat the end of a list that is too long for a set. A caller can still pad the
candidates that are kept, so each whole 4 KiB of a set's own texts and ids counts as one more request. A page counts a list's summaries by their bytes too.

**What is left.** The rate is the only quota. At the default of 1,000 a second, a token that pads its lists can still store up to 8 MB a second, where
it could store 1 GB. The disk's forecast warns of that. A quota of its own would be a new setting, and cutting long texts in the summary
would make the record differ from what was served.

**Cost.** An answer from a caller's list encodes its set once more. Sets under 4 KiB, which is about 130 names, are charged nothing.

**Tests.** `test_a_tokens_rate_bounds_the_bytes_that_it_has_hubs_keep` and `test_a_page_of_long_texts_is_cut_by_its_bytes`.
`test_p1_a_few_long_lists_do_not_license_long_lists` had asserted that a refused list keeps its end, and now asserts that it does not.
