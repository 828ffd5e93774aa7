# Views: two sound replicas are enough

## The problem

A replica can't tell that its disk is old, so every start heard from all the others before it voted. After a power cut from which two
of three returned, nothing was answered until the third did. With one replica down, a patch night did the same, since restarted nodes
could no longer be confirmed. [The bug's entry](bugs/one-replica-down.md) shows why simply trusting the disk loses a write.

## The design

The proof is in [the guarantees](../docs/guarantees.md#while-a-replica-is-away), and the protocol in `epoch/views.py`. It has two
independent halves. Views bring back writes. The nodes' stored pins bring back answers even where no view can form.

| Option | Verdict |
|---|---|
| Nodes witness the head after a majority has saved it | Loses a write that is saved and not yet witnessed. |
| Nodes witness every write that lacks a replica | Would also let a left-out replica go on with a restarted one. But each step of each write would wait for 25 disks, and a vote from a dead run could still be counted late. |
| Five replicas, and a hand-over at a clean stop | Does nothing for a power cut. |
| Views on 32 nodes, with a claimed number first | Writes stop when a region is lost, since 27 nodes are left. |
| **Views, with notes on 3A + 1 nodes** | Chosen. A reader needs K − A, and so does every answer. A lost region needs no reader, since its survivors remember. |

**Nodes keep one number for each replica, and no view.** That is the last view that left it out. A first sketch had them keep the highest
view, which needs a round to claim its number and another to say that it formed, or a late offer overtakes a later one. A note only ever makes
readers more careful, so it may arrive late or for a view that never formed. The members wait until each has seen it stored.

**The epochs and both ledgers share one view.** Their protocols are unchanged but for a name on each vote and the count. So any majority of
voters still holds every saved write, and reading, vouching and the fence needed no new argument.

**A view shrinks late.** It does so when a write waits, or after 10 s. Had it shrunk at once, a power cut that reached the three hubs a second
apart would leave two of its three pairs unable to save.

**A lost disk is noticed.** A node stores that it was once confirmed. Without that, every node that is upgraded from 0.6.0 would have counted
as a sound disk with no pin.

**With too few nodes, the witnesses are nobody**, and that is the earlier protocol with no pause at a start. The budget and a third must both be
spare, so that no consortium loses writes that survived a lost region before. That leaves out 7 nodes with a budget of 2, which most tests use.

## What it costs

Each write waits for the slowest member, for up to a second, after which that one is left out. If a replica and over 15 of 40 nodes fail together,
writes stop, where they used to be saved with a remark. No protocol can have both: if two replicas may save with no witness, the third can't tell.

## How it was checked

`tests/epoch/view_explorer.py` drives the real `Views` and `Quorum`, with one abstract write.

| Check | Result |
|---|---|
| Every state of ten plans of up to four proposals and restarts, from three replicas. They include a replacement, and the first and last witnesses. | No loss, in 3,000 to 375,000 states each |
| 250 random walks of 40 stretches in each of six shapes, which include five replicas, other witnesses, a replacement and 3 to 5 | No loss |
| Ten broken variants, a bare majority among them | Each loses a write. Searches find seven in seconds. Three need runs of about 25 steps, which the tests spell out. |
| `test_view_simulation.py`: the hubs' real epochs and orders, 40 nodes, 8 liars, 8 old disks at nodes, and old disks at hubs | 15 seeds pass, after the last fault below |

A search forgets old reports, so it can't find the variant that loads before all are witnessed. The walks keep them, but did not find it in 300 either.
The plans in `LARGE`, and "other witnesses", take many minutes and were not run to their end. "The last witnesses" first showed a loss, by a vote that
nobody could have counted: whoever counts holds the write, and a recovery hears it. The model now says so.

Only three whole stories had views, since each takes two to four minutes. Seed 1000 passed. Seed 1001 failed P6 at the end of a bridge, and passed once the checker
ignored `last_change`, though other changes had altered its run by then. Seed 1002 failed because two services' calibrations rightly named one epoch, which had one record.

On real processes, with three hubs and ten nodes on three busy cores, answers came 3.0 s after the second hub's start and an order was saved after 3.5 s.
A rolling restart with one replica away left at most 0.5 s between answers, and a replacement 0.7 s, for a caller who asks every 0.2 s. That is one run of
`benchmarks/outages.py --cases 400 --only two replace`.

## Wrong guesses

- **Hearing from all the others seemed to remain a recovery in a view.** The explorer lost a write in 11 steps: the replica had voted, lost
  its disk and recovered before the other member voted. In a view, only loading counts.
- **The first random walks missed four of six broken variants.** They read and stored notes whether or not the rule under test asked for that.
  A search with the proposals and restarts in a fixed order, and every other step free, finds those in seconds.
- **Two replicas that could not reach each other took the view from each other for ever.** Each saw a map that lacked the other's vote.
  A replica outside the view now acts only for a request of its own.
- **One number got two records' files.** A change of view voided a reservation after the file was written, and the retry kept the number.
  Only one was ever offered, but `explain` could have read the other. A failed order could do the same before, and a number with a file is now passed over.

Two tests of restores passed only by the order of their messages. One showed that, after a loss of disks under 0.6.0, a replica can take another's fresh
pages for proof that the nodes keep orders, and so go on without an order that is lost. [Its entry](bugs/fresh-pages-hid-a-lost-order.md) has the fix.

## Changing the replicas

The authority already signed a statement of the hubs' addresses, which travels as an order and reaches every node. It now also lists the replicas and
their keys. Links, reads and the nodes' confirmation follow that statement at once, and only *saving* waits for a view. That is safe because the list changes by
one name at a time, and a new replica is no voter until it has loaded.

| Choice | Why |
|---|---|
| No command to replace | Removing a dead replica and then adding one never needs more than the two that run. Hubs refuse the other order. |
| A setup carries its statement's number | Otherwise a replica with an old disk would propose the old list again. |
| The file `views` is written at the first start | Otherwise a restart between the statement and its view would take the new list with no view at all. |
| `--stolen` revokes the certificate first | That needs no vote, and a thief in the view could withhold its own, or propose views without end. |
| The command sends nothing to the hub that it removes | It would have given the thief the admin's token. |
| Replicas sign the current activation again, as they announce it | No new epoch is needed, and no node's link closes. A pin that only the ended key signed goes once a majority vouch for another. |
| An ended key stays a TLS anchor | The first replica signs nearly every hospital's certificate. Hubs already noted each one that was shown, so they take those and no others. |

## Not built

**Replacing the secret while serving.** It has three kinds of use, which need different things.

- *Seals*, of marks, notes, pages and deposits. Every hub must read the new one before any writes it, and nodes must hold new seals before hubs refuse
  the old. That is three statements. Nodes keep the higher of two seals by their bytes, so each needs its generation in front.
- *Hashes of questions* in the audit record. New ones can use the new secret, and confirming must try each earlier one.
- *Hashes that are compared for good*: removed cases, ended tokens, erasures and shown cases. Hubs lack the texts, so these can't be hashed again, and a lookup
  must try every generation. Two hubs that end the same token under different generations also give different orders.

It can't travel as an order, since nodes keep those under the old secret, so each hub needs a new file.

**Replacing the authority.** A statement could carry the next certificate, which each process would store and trust beside the old. But callers' profiles
pin the authority too, and hand-signed hospitals need a new certificate, which replicas sign only in its last 150 days.
