# Summaries were deleted while a hub still wanted them

**Found by** a tester of disks. The cases of clocks were a stated limit.

**How it showed.** One replica kept 365 days and the others 90. Replacing it on day 100 deleted 90 of 90 summaries everywhere. Two
fast clocks did the like while the third replica was away. A lone hub with a slow clock filed answers under a day that was too old.

**Cause.** Only the replicas that were linked at that second had a say, and no date outlasted a restart.

**Fix.** In `hub/audit/retention.py`, a day goes only once every hub has said, in this run, that it is too old. Storing each
replica's setting lost to that, since an empty disk would not know it. The last date that every clock had reached is kept in the
file `date`, and nothing is filed earlier.

**What is left.** Every hub's clock running ahead together looks just like time passing. Counting only the time that a hub has run
would cover that, but a replaced disk would start again from zero, and so keep summaries far past their retention. A slow clock still
matters on an empty disk that hears no other hub. Both were [fixed later](every-clock-ran-ahead.md).

**Tests.** `test_the_longest_retention_counts_while_its_replica_is_replaced`, `test_a_majority_of_fast_clocks_deletes_nothing` and
`test_a_lone_hub_whose_clock_has_fallen_back_loses_no_summary`.

**Cost.** While any hub is away, no further day is deleted.
