# Answering-only hubs

**Decision:** delete the fronts. To use more cores or machines, run more hubs that have their own links
to the nodes and no part in any majority. Such a hub is the replica's own code with its name left out of
`[consortium]`. [docs/operator.md](../docs/operator.md#answering-only-hubs) is the manual.

## The problem

[Fronts](hub-cores.md) raised one hub from about 5,000 answers a second to 8,500, for about 700 lines. A
paused front hung half of all new connections, and with fronts a recovering hub's `/health/live` took
11 s. In the same study, three whole replicas on one machine answered 15,000.

More replicas can't be the way. Their number is in every node's configuration. And a restarted replica
votes only after hearing from all the others, so each new one makes recovery less likely.

That study feared for the promises on order and on standing orders. But neither proof uses the vote of the
hub that answers. Both rest on what 2A + 1 confirmed nodes show it. So the work was to make sure that
nothing counts the new hubs.

## The options

These were weighed on their properties. Only those in bold were built.

**Who says which hubs there are?**

| Option | Why, or why not |
|---|---|
| Each configuration | 43 edits and restarts |
| An order for each hub, and a role in the certificate | A new kind of order and of announcement. An admin token could make nodes dial any address, which [moving a hub](moving-hubs.md) had ruled out. |
| **The authority's signed list of addresses** | It already reaches replicas as an order, and nodes in announcements. A name that the configuration lacks is an answering-only hub. Version 0.2.0 verifies, stores and passes on such a list, and skips those names. So no format or message changed. |

A link knows a hub by its name, so removal from the list is enough to refuse its certificate, provided
that the name is never used again. The authority's ledger sees to that. Revoking serial numbers would
have needed nodes to learn of revocations.

**What does a replica take from it?**

| Option | Why, or why not |
|---|---|
| Everything but its vote | Unsafe. A replica counts votes only on what its own disk holds, and a wiped voter gets that back because it waits for all the others. Nobody waits for an answering-only hub. If it counted votes or reports, it could call something saved that one disk holds. |
| Nothing | Wrong for orders. It can hear an unsaved order from a replica that then loses its disk. It would keep a version that no replica knows of: a quarantine that no lift ends, or a token that beats its own revocation. |
| **Its orders, but no epoch state, and it counts nothing** | A stray order comes back as a late message would, and the maps converge. A stray epoch is harmless, since its number is never used again. `epoch/protocol.py` did not change, so neither did the explorer. |

**An operator's change that reaches it**

| Option | Why, or why not |
|---|---|
| It proposes, without voting | Unsafe, as above. Orders' versions also need a fixed residue for each writer. |
| It passes the request on | Works for any HTTP client. But the hub needs a client of its own, for large bodies and hour-long calls, and must pass on a caller's hanging up. |
| **A 307 to a voting replica** | About 20 lines. Clients already choose a voting hub for a change, those of 0.2.0 too, so few ever see it. |

The client follows the refusal itself, and not through its HTTP library, so that it watches the replica
and not the hub that sent it there. Otherwise a paused replica would hold a calibration for days.

**Audit summaries.** It is asked for them, and never asks. Copying everyone's would have needed no new
rule, but each new hub would first fetch 90 days, and five on a machine would store them five times. A
removed hub's link stays for 2 s, for summaries alone. Without that, removal would lose its last answers.

## Wrong guesses

- **The list would name every hub, as it does for a move.** Then adding a hub would override each site's
  own address for the replicas, such as a gateway's. It now names only hubs that have moved or only answer.
  Nodes got `routes`, since `chaos` must put a relay before an address that no configuration holds.
- **Links to the replicas would be all that it needs.** Hubs tell each other of nodes that fall silent
  over a question. Two answering-only hubs have no link, so replicas pass that on.
- **A proposer could wait for its table as for a replica's.** Then one with a full disk would hold up every
  muting for 15 s. It now gets 1 s after the replicas, and callers use the others until it has caught up.

## Checks

- The simulation ran 20 seeds with 3 replicas, 2 answering-only hubs and 8 liars among 40 members. With
  those hubs made to vouch, it finds a broken promise.
- `chaos --answering-hubs 2 --seed 1 --duration 120 --rate 100 --budget 3`, with 13 nodes, broke no
  promise in 15 epochs.
- `experiments/answering-hubs/mixed_versions.py` ran a replica and a node of d48cfc5 beside one. Both kept
  working, and the old replica passed the list on. The old node was missing only at the new hub, and linked
  to it once upgraded. d48cfc5's commands worked with the longer profile.

## Speed

`experiments/answering-hubs/one_machine.sh` ran once for each column, for 6 s a rate, over plain HTTP
with lists and 40 scorers that cost nothing. The 32 cores were shared with other work, at a load average
of 33. So it shows that the rate grows with the hubs, and no more than that.

| Offered a second | One replica | With three answering-only hubs |
|---|---|---|
| 1,000 | All answered, p99 47 ms | All answered, p99 276 ms |
| 3,000 | 2,790 answered | All answered, p99 104 ms |
| 6,000 | 2,790 answered | All answered, p99 126 ms |

At 1,000 a second, a question took the one hub 1.0 ms, and the four 2.3 ms in all, as their batches are smaller.

## What is left

Every hub sends each node its own batches, so more hubs mean smaller batches and more work for the nodes.
Each builds and holds its own table. Only replicas' traffic leads to mutings.

## On separate machines

Three machines of 8 cores each ran a replica and four answering-only hubs, over HTTPS, at caba752. results.md has the table. They
answer a little more than the fronts did, 10,700 a second on one machine against 8,500, but **never with a p99 under 100 ms**, where the
fronts held 6,000 to 7,000. The two were measured on different machines, and the first of these took 1.6 times as long as ours over a
plain Python loop, so the comparison is rough. Three things showed:

- **A send's fixed cost is paid by every hub.** At 750 questions a second, a hub spent 1,120 µs on each, which is 84% of a core. At 1,800 it
  spent 490. So five hubs on a machine are all busy long before the machine is useful, and the median wait was 44 to 89 ms. How long a hub
  gathers questions should follow how busy it is.
- **A question costs 450 to 530 µs at best.** A profile is flat: the loop and its system calls 12%, deciding 10%, the audit threads 10%,
  reading replies 12%, and the HTTP reply 14%. Nothing in it is worth a native module.
- **Overload is no longer shed.** The fronts refused the excess in 3 ms. Admission sees only the time that questions spend with the nodes,
  and the queue is now probably in the sockets before that. Offered 6,000 a second, one replica answered 1,038, and 21,209 calls had no reply in time.
  The loop's own lag is the signal to try next.

With the fronts, at e7e2229:

| Questions a second, three runs | Target | 0.1.0, lists | Lists | Open epoch | |
|---|---|---|---|---|---|
| One hub: the highest step with p99 at most 100 ms | 10,000 | 4,500, 3,500, 5,000 | 6,000, 7,000, 6,000 | 6,000, and twice none from 5,000 up | **Missed** |
| One hub: the most answered | | 4,940, 5,000, 5,000 | 8,510, 8,360, 8,820 | 7,700, 7,740, 7,880 | |
| Three hubs: the highest such step | 2.7 times one | 9,000, 10,500, 10,500 | 15,000, 18,000, and once none from 15,000 up | 18,000, one run | **Missed** in two runs |
| Three hubs: answered of 24,000 | | Not offered | 23,740, 23,450, 23,240 | 23,430, one run | |
| One hub offered 16,000, or 9,000 for 0.1.0: answered | 90% of the highest | 3,640, 4,220, 3,410, some after 3 s | 8,510, 8,360, 8,760 | 7,700, 6,850, 7,880 | Met |
| The time to refuse the rest, median | 10 ms | None was refused | 1.6, 3.3, 2.6 ms | 2.8, 1.6, 3.4 ms | Met |
| The same, p99 | 10 ms | | 3.6, 50, 37 ms | 39, 4.6, 9.3 ms | **Missed** in half the runs |
