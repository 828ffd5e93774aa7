# Collectors dropped deposits, or stored them without names

**Found by** [a second reading](../audit-second-reading.md), before any release had deposits.

**How it showed.** A hub answered alone and then lost its disk.

- If its clock was slow by more than `audit.keep_days`, or the collectors' were as fast, the summary was gone.
- If the collectors had yet to learn its epoch, the summary listed `condition 00012 of a pruned catalogue` for `dermatitis`.

**Cause.** A collector compared the answer's time with its own clock, where the store goes by the day of filing and by every hub's date.
It also took any epoch that it couldn't load for a pruned one. Either way, it then had the nodes delete their copies.

**Fix.** A deposit's nonce begins with the day of filing, and it is too old just when a volume of that day is. A collector leaves a file with
the node until it has reached the newest epoch in it.

**Tests.** `test_u7_no_wrong_clock_has_a_deposit_taken_for_too_old` and `test_hubs_that_lack_a_deposits_epoch_lose_no_names_of_its_conditions`.

**Cost.** Four bytes a deposit. While some hub has yet to be heard, a liar can have an expired summary filed again.
