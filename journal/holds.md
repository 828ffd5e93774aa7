# Restrictions that have no majority

## The problem

Two histories look the same to a hub C that is cut off, and must end differently.

1. A lift is refused at A, but its entry stays on A's disk. An operator then bars at C. On healing, the bar must stand.
2. A removal at C is not saved. An operator then grants at A, and that is acknowledged. On healing, the grant must stand.

In both, C lacks the grant's entry, and the grant lacks C's restriction. With versions alone the grant always won, and [a second reader](breaking-the-ledger.md) showed the first history.

## Options

| Option | Outcome |
|---|---|
| Give the restriction the time as its version | Not built. A promise would lean on clocks. |
| A growing set, where a lift names the members that it ends, as quarantines had | Not built alone. It mends the first history and breaks the second, which has a test. For tokens that is worse than it sounds: revoke at a lone hub, revoke and issue the name again at the others, and the new token dies when that hub returns. |
| Let the lift list the members when it arrives | This is what quarantines did. A stalled lift then ends a later quarantine from a hub that was behind its revision. |
| Write the restriction again, one version up, whenever a grant beats it | Not built. Items travel in pages, so a hub could see a later lift before the word that the restriction was saved, and undo it. |
| A second write, after the grant is acknowledged, that ends every restriction which had not seen it | Not built. A stalled grant whose caller's hang-up is hidden is acknowledged too. |
| **The set, and witnessed revisions** | Built, in `hub/ledger/holds.py`. |

A restriction is a *hold*, which lies over the ledger's value until an entry names it. Holds are saved when a revision is handed out, and not when the lift arrives. So a lift
can end only what its caller could have seen. That replaced the quarantines' own holds, and covers bars, issuers and tokens too.

The two histories do differ at the nodes. C takes a request only once a majority or the nodes show that it has every *acknowledged* entry. So a revision is a
fresh entry, which is acknowledged before the caller gets it. A hold that has not seen that entry is provably the earlier, and gives way.

What is left is a grant that reaches neither C nor the nodes. Nothing then passes between the two sides, so no design can order them. The restriction wins, which is the safe side.

`tests/epoch/test_late_grants.py` plays refused and stalled grants against each of the four kinds of restriction.

## A hold that comes back

At first a revision was witnessed only while a replica was away, on the guess that three replicas which all answer have shown every hold. They have not: a backup or an
old disk is a fourth copy, which no roll call reaches. Such a hold undid a lift that was given and acknowledged long after it.

| Option | Outcome |
|---|---|
| Drop the holds of a restored backup | Not built. A hub can't tell an old disk from its own, and the hold may be the newest order of all. |
| Call a revision witnessed once every replica has its entry, and spare the nodes | Not built. A replica can be rolled back afterwards, and only the nodes would tell it. With the nodes left out, the explorer loses a newer bar in 9 steps. |
| Try to witness every revision, for half a second as before | Not built. A slow disk would silently bring the bug back. |
| **Witness every revision for a grant, and acknowledge no grant whose revision was not** | Built. |

The half second was there because restrictions took their revision by the same call, and must not wait for absent nodes. They now ask for a plain one. The roll call and both of its constants are gone.

Two more things had to change, both found by reading.

- The revision's entry had only to be above those that its hub *held*. One that a cut-off replica had written earlier could arrive and pass for it, with a hold just above. It must now be above every number that was *reserved*.
- `granted/KEY` differs from one grant to the next, so two equal grants would now always conflict. It takes no part in conflicts, and only rises.

The ledger's explorer and simulation had lost disks and restores all along. They missed this because they judge by revisions, and the promise is about what callers saw, and when.
`HoldExplorer` (1,499 states) and the random histories in `tests/epoch/test_returning_holds.py` judge by that. Each fails with no witnessing, and fails the other way with witnessing that skips the nodes.
The histories missed the second in 10 seeds, until they had a step that bars at a hub which was cut off, *with the nodes*, before the lift began. Nodes in reach hear of an entry even if nobody waits for them.

It doubles the cost of a grant. `benchmarks/orders.py` ran alternately, with 3 hubs and 5 nodes on two cores of a busy machine:

| | Before | After |
|---|---|---|
| One token issued, ms | 90, 85, 119 | 161, 199, 193 |
| A second, from 32 callers | 98, 95, 84 | 67, 50, 49 |

No question, confirmation or restriction waits for it. With more nodes away than the budget, a grant now takes 3 s to give its remark, and not 1.5 s.

A lift at a 0.4.0 hub, during an upgrade, still does not end an upgraded hub's unsaved restriction. Releasing holds while an old replica is linked would mend that, but would let an older, failed grant beat a newer restriction.
