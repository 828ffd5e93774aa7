# A thread for the nodes' links, and what sets the wait

The aims for 300 questions a second were a p50 of 6 ms and a p99 of 15, on 4 cores, with 2.5 ms of hub time for a question.
**With liars and stalls it now takes 8 to 9 and 20 to 22 ms, on 3.6 to 4.1 cores, with 5 to 6 ms of hub time.** So cores are about met, and the rest is missed.
The scripts are in `experiments/pump/`. [The first pump](#the-first-pump), which only moved sealed bytes, is at the end.

## The pump owns TLS, and gathers

With 250 nodes on real machines, a hub's loop was full at 83 questions a second. It spent about 100 µs on each node of each batch.

**How the thread gets a session.** `ssl` still shakes hands and checks the certificate, so TLS is set up in one place.

| Option | Verdict |
|---|---|
| Read the pointer out of `ssl`'s object | No: that layout is private. |
| A second `SSL_CTX` in C | No: two set-ups of certificates, and a peer's role is known only after the handshake. |
| Take the keys from `keylog_filename`, and seal records in C | No: our own record layer, and secrets through a file. |
| Kernel TLS | The test machines' kernels lack it, and it needs the keys too. |
| **Register with `CRYPTO_get_ex_new_index`, which OpenSSL calls for each new session** | Chosen. It is public, and ten symbols are found with `dlsym`, so no headers are needed. |

If a Python hides those symbols, its links stay on the loop, as the simulator's do. Nothing changes on the wire.

**What C recognises** is one kind of frame: a block that answers the whole of a batch that its node was asked, with replies that pass the same `is_fit` as Python calls.
Every other frame goes to Python unread, and no block passes one. The meter learns of blocks from a tally, at each tick and before any other frame.
The thread stops reading a line that has 20 kB of TLS overhead which Python has not seen. Without that, one liar's changes of key could have held it for the 2 MB that a line may have waiting.

`sanitize.sh` found nothing under the address, undefined-behaviour and thread sanitizers. Its random test spoils blocks, splits them across records, and wants just what msgspec and `fits` would find.
A line's buffer would hide a short overrun, so `fuzz_blocks.c` gave the reader 30 million frames in memory of their exact size.

## Each change by itself

These are from four cores of a busy machine, which ran about half as fast as a quiet one. One hub took 100 questions a second for 40 nodes (seed 17), one run each.

| Change | What it gained |
|---|---|
| **TLS and gathering in the thread** | The loop's µs for a batch: writing 810 to 300, and reading 1,400 to 340. The second includes the counting. |
| **A route that is planned once**, and a `present` that looks at no link | Writing 300 to 240, and the rest of a send 350 to 230. With 250 nodes the two had taken 2.2 ms a batch. |
| **Timers learn from when a reply came**, and not from when the loop saw it | Not timed alone. With 250 nodes and a full loop, the slowest 1% had 90% of their replies by 77 ms and waited until 246. |
| [Habits](habits.md) at the nodes | A fifth of a node's time |

**A shorter gap for large consortia was worse, and is taken back.** `gap-by-sending.patch` made it three times the least of the last 16 sendings, in place of 0.1 ms a node.
With the *mean* sending, crowded cores had taken the gap at 40 nodes from 4.5 ms to 12. With the least, nothing changed there. But at full size the sends doubled:

| 250 nodes on real machines in three regions, 500 a second | c8955cb6 | 600d05a7, with that gap |
|---|---|---|
| Calm: p50/p99, ms | 159/378, 139/369 | 164/292, 176/285 |
| 50 liars and about 12 stalled | 190/467, 187/476 | 223/572, 245/695, 220/783 |
| Its loop's cores, and ms for two disks | 0.62, and 17 | 0.75, and 36 to 55 |
| Its missing nodes, and mean set | 13.5, and 35.8 | 17 to 18, and 36.3 |

A batch still costs the thread about 12 ms there, mostly in the kernel, on hubs of four cores that also ran their tunnels. I had counted only the sending.
The later commit has other changes too, so the gap is the likely cause and not a proven one. The missing nodes may be the price of timers that no longer hold the hub's delay.

One timer for all of a hub's ticks would save 3.7 µs each, which is 0.4% of a core with 250 nodes. I took it out again.
`crowd.py` runs 250 nodes in two processes. It found the per-node costs above, but its waits on a busy machine mean nothing.

## On a quiet machine

`stages.py W FOLDER 300 300h 300lz --seconds 5 --seed 61` on 32 quiet cores, with 40 nodes of 50,000 notes. The commits ran in turn, three times.
b3d98fa6 also has the audit's native writer, which is the gain on the disks. Every question was answered, and none of 5 recomputed sets in each run differed.
These sets hold under two conditions, so they are cheaper than those of `docs/results.md`.

| 300 a second | dcbdeccc | b3d98fa6 | Aim |
|---|---|---|---|
| Calm: p50/p99, ms | 13.4/31, 10.1/23, 13.3/29 | 7.1/14, 7.0/13, 8.4/16 | |
| **8 liars, and 1 to 3 stalled** | 12.2/32, 10.4/25, 13.2/28 | 9.1/22, 7.7/20, 8.9/21 | 6/15 |
| Its cores | 5.8, 5.4, 6.3 | 4.1, 3.6, 4.1 | 4 |
| Its hubs' loops, ms for a question | 5.0, 4.7, 5.5 | 3.7, 3.1, 3.6 | |
| With their threads and children | 7.6, 7.0, 8.2 | 6.0, 5.2, 5.9 | 2.5 |
| Its nodes, µs each for a question | About 295, 270, 325 | 193, 167, 192 | |
| Calm, all to one hub | 21/58, 13.0/28, 20/48 | 10.5/18, 10.4/18, 11.9/20 | |
| Its cores, and hubs' ms | 3.0 to 3.5, and 3.8 to 4.7 | 2.0 to 2.4, and 3.0 to 3.5 | |

| The median with liars, ms | Before the send | Gap | Writes and replies | Rule | Two disks | Client and HTTP |
|---|---|---|---|---|---|---|
| dcbdeccc | 0.5 | 0.5 | 3.6 to 4.1 | 0.7 | 2.9 to 3.9 | 2.3 to 3.2 |
| b3d98fa6 | 0.5 | 0.3 | 2.5 to 2.9 | 0.7 | 1.8 to 2.1 | 2.1 to 2.6 |

Two settings were tried in the same runs, and not taken:

| With liars and stalls | p50/p99 | Missing from an answer |
|---|---|---|
| As served | 9.1/21.5, 7.7/20.2, 8.9/21.3 | 1.72 |
| A least timer of 4 ms, and not 10 | 9.1/20.0, 7.7/16.9, 9.1/19.1 | 1.74 to 1.75 |
| And a least gap of 1.6 ms, and not 4 | 10.0/18.7, 7.9/16.5, 8.7/20.1 | 1.75 to 1.76 |

The shorter timer gains 1.5 to 3.3 ms at the p99, and still misses the aim. It leaves a sound node out of one answer in forty, on a quiet machine and with no network.
Size counts for more than the wait, so the timer stays until real links have been measured. The shorter gap gains nothing when three hubs share the load.

## What stands in the way

- **The wait.** No stage is over a third, and the roofline is 1.4 ms. Of the nodes' 2.5 ms, about 1 goes on 40 sends in a row, each of which wakes a process. Several sending threads would cut that, and more so with 250 nodes.
- **The p99.** A stall's first questions at each hub wait for the timer, and they are well over 1% of all. The slowest 2% spent 13 ms on the nodes, against 4 when calm.
- **Hubs' time.** Three hubs that share 300 a second send batches of one, so each question pays for 40 sends, 40 reads and two syncs. One hub halves that, and adds 3 ms of gap.
  What is then left is 2 ms of loop for a question, in some thirty steps of which the links are now a tenth.
- **Stalls with lists, or with sets that 6 votes fill,** still cost the deadline if the size bound is useless: see [below](#stalled-nodes-and-large-sets). I changed nothing there.
- **Replies are no smaller.** They already hold only the levels that get a vote under some rule of the epoch. That was 9 names and 28 bytes here.
  With 250 nodes and 5,000 conditions they are full at 256 names, so less needs a reach for each cohort and stratum, or a denser encoding than 3 bytes. Every stored format has that one.

# The first pump

It moved sealed bytes, and Python kept TLS. `one_batch.py` and `drip.py` run at dcbdeccc.

Unless it says otherwise, a figure is from `stages.py` on a 32-core VM: 40 nodes of 20,000 synthetic notes, three replicas, 30% hot questions, and 5 to 7 s of open-loop load.

## Where a hub's time goes

`probe/charges.py` charges each thread's time to functions. This is one hub that takes all 300 a second, in batches of 2.4 (seed 17, one run each).

| µs for a question | Before | With the pump |
|---|---|---|
| Writing to 40 nodes | 640 | 210 |
| Reading their replies | 520, in 17 wakings | 470, in 0.8 |
| A batch's other bookkeeping | 130 | 160 |
| Reading the question, identifiers and proof | 190 | 210 |
| The rule, and what strata can't exclude | 170 | 190 |
| The record, on the loop and in its thread | 300 | 320 |
| HTTP, admission and the answer, as far as they were timed | 380 | 420 |
| All three hubs' loops, timed from outside | 3,190 | 2,770 |
| Their other threads and children | 630 | 1,120 |

So a loop spends about 1.5 ms on a question, in some 25 items of which none is over a tenth. It spent 3 ms on a batch, and now spends 2. One hub fills up near 850 a second, with the pump or without.

## The pump

A native thread sends and receives for the nodes' links. It holds replies for up to 1 ms while others are still due, so the loop wakes about twice for a batch.

| Design | The loop's time for a batch's links | Verdict |
|---|---|---|
| All on the loop | 2.8 ms, and 40 wakings | Replaced |
| **The thread moves sealed bytes, and TLS stays in `ssl`** | 1.6 ms | Chosen |
| Also framing, metering and gathering in C, on the loop | About 0.8 ms, by estimate | Not built |
| The thread owns TLS, and checks replies too | About 0.2 ms, by estimate | Not built |

The estimates come from `one_batch.py`, with each layer cut out in turn. Of the reading that is left, TLS and its stream take about 40%, the channel and its meter 28%, the links 10% and the batch 22%.

- **The chosen design parses nothing**, so liars' bytes meet no new C but a copy. The simulator runs the same TLS, framing and checking as ever, and leaves out only the thread.
- **Gathering in C** would be a second copy of the meter and of the rules on who counts, since any frame but a whole block must still go through Python.
- **Owning TLS** needs OpenSSL's symbols at run time, which a Python with OpenSSL linked in need not export. A peer's role is known only after the handshake, so hubs' and applicants' links would move too,
  while nodes and the simulator kept `ssl`. That is two set-ups of TLS, and it is the next step if hubs must get cheaper.

**The thread's delay is the hub's own.** A timer begins when the thread has written, and ends when it has then read, where the loop used to allow itself a millisecond.
`tests/hub/test_slow_pump.py` fails if either is taken back. The test of a paused hub passed on real processes, in the one of its three cases that I ran.
`sanitize.sh 40` found nothing under the address, undefined-behaviour and thread sanitizers. It plays lines that come and go, with random writes, reads and hang-ups.

These are the pump and the smaller zeros below, against the commit before them, in three alternate runs (seed 61). Cells have p50/p99 in ms. Every question was answered, and no recomputed set differed.

| 300 a second | Before | After |
|---|---|---|
| Three hubs, calm | 17.4/42, 12.5/30, 12.2/33 | 10.7/24, 11.3/24, 11.4/25 |
| With 8 liars and 1 to 3 stalled | 17.4/51, 12.5/38, 11.8/31 | 11.1/29, 11.2/28, 11.4/29 |
| Their loops' ms for a question | 6.9, 5.9, 5.7 | 4.9, 4.8, 4.8 |
| With threads and children | 8.3, 7.0, 6.8 | 7.3, 7.3, 7.3 |
| The same load, all to one hub | 32/75, 16.8/43, 15.6/40 | 17.6/35, 17.0/41, 17.3/41 |
| Hubs' ms for a question, in all | 4.4, 3.9, 3.7 | 4.4, 4.3, 4.3 |

The VM waited for its host in the first pair. **The pump moves work and saves none**: in the other pairs the hubs took 3 to 16% more in all, and one hub's wait did not improve.
The pump alone (seed 17, one hub, calm) gave 16.7/33 and 15.3/35, against 19.2/49 and 15.4/39.

## The gap between sends

I expected a shorter gap to pay once the sends had left the loop. For one hub at 300 a second it does not, since the loop is then nearly full:

| Gap, with the pump | Batch | p50, p99 in ms | Cores |
|---|---|---|---|
| 6.8 ms, as it is | 2.4 | 17, 33 | 3.6 |
| 2.3 ms, and no allowance for slow nodes or a slow hub | 1.8 | 23, 49 | 4.2 |

Without the pump, the shorter gap gave 34 and 70. The gap already rises with the rate, so it stays.
**Gathering at one hub saves a third of the cores and costs wait**: its p50 was 15 to 19 ms, against 13 when three hubs shared the same load.

## The journal's zeros

The slowest answers spend 9 to 13 ms on the disks, against 3 to 5. One cause was the zeros that a journal writes ahead, which an answer waits for. These are appends of 12 kB, each with its sync.

| Zeros at a time | Appends that write them | Their median, ms | The others' |
|---|---|---|---|
| 1 MB, as it was | 1 in 80 | 3.7 | 0.7 |
| 256 kB | 1 in 21 | 1.7 | 0.6 |
| **128 kB** | 1 in 11 | 1.2 | 0.7 |
| None | All | 0.9 | |

The mean is the same for the first three. I did not build a native writer. The journal's thread takes 0.3 ms of processor time for a write, and a bare append with its sync takes 0.25 of that.

## Stalled nodes and large sets

With sets of about 70, three paused nodes had taken the p99 to 137 to 462 ms. I found two ways to get such figures.

**A useless size bound.** A hub passed over late nodes only if the bound was at most half of the candidates. The bound is for 11 whole votes, so 8 liars that give zeros at calibration can make it useless
while 3 whole votes cost little. Every stall then cost the deadline. Now a hub with a catalogue and 40 nodes or more also passes over 3 if it takes more than 6 whole votes to fill a set.

`useless_bound.py` runs the real batches and rule on a simulated network, with 1 to 3 nodes stalled. The hospitals are general ones of 10,000 notes, with 1,000 conditions (seed 17).

| Cases, and the first liar | Votes that fill a set | Calm set | Waiting: set, p50, p99 in ms | Passing over |
|---|---|---|---|---|
| 3,000, 0 | 9 | 115 | 131, 400, 400 | 145, 4, 11 |
| 3,000, 20 | 8 | 121 | 138, 400, 400 | 155, 4, 11 |
| 2,000, 10 | 8 | 133 | 154, 400, 400 | 173, 4, 11 |

**That costs 11 or 12% of size on such a day.** It costs nothing under the worst attack, whose nodes are cut off and miss the deadline anyway. I chose the 6 on the first row's scores, and tried no other seed.
Where 6 votes filled a set, 3 missing nodes took it from 160 to 290, and where 1 did, to all 1,000. **Hubs there still wait**, and on a real cluster of 6,000 notes each the p99 was 494 ms. Epochs with lists were not measured, and are unchanged.

**A full loop.** With sets of 65 and a useful bound of 184, a run with three paused nodes had a p99 of 153 to 546 ms, with the pump or without. But every stage was slow, the disks most, and the VM waited long for its host.
Calm runs there reached 524. So that says little, and I could not repeat it on a quiet machine. Missing nodes do cost the loop: with sets of about 100, three took a decision from 0.13 ms to 0.33, and the slowest from 0.5 to 3.7.
With sets of 200 to 300, muting's review held the loop for 4 to 10 ms at a time.

## What was left

No stage is far the worst. A median of 11.2 ms over three hubs is 0.5 before the send, 0.4 of gap, 3.7 for the nodes, 0.7 for the rule, 3.3 for two disks, and 2.6 outside the hub's handler. The roofline is 1.4.

- A stall's first questions wait for a timer of at least 10 ms, and they are over 1% of all. So a p99 of 12 needs a shorter timer, which would pass over more sound nodes.
- A sync takes 0.6 ms, and 3 at its p99. The rest of the disks' stage is five wakings in two processes, each behind whatever that loop is doing.
