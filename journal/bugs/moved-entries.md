# Audit files on a new disk spoilt every replica's summaries

Found by the review that opened the round. A hub's entries were moved to its new disk, and all 10 of its answers were then listed
everywhere with "condition 00012 of a pruned catalogue". Confirming a diagnosis that the set held recorded a miss.

The hub took the entries for an older version's, and summarised them before it had copied any epoch. Those summaries were copied to
the other replicas, where a search listed whichever duplicate came last.

A search now lists an answer by its fullest summary: first one that was kept with the answer, then one that has its conditions' names.
That also mends records that were spoilt before, since the true summaries were only hidden. And a hub names no conditions until it has an active epoch.

Entries on a new disk are still summarised again, which costs the room of a second summary each. An entry does not say which version
wrote it, and if every other copy is lost, those summaries are all there is. A confirmation that was recorded as a miss stays one until it is sent again.

The tests are the two on new disks in `tests/hub/test_stored_answers.py`.
