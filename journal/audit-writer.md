# The audit's native writer

**Decision:** a native thread appends and syncs the journal, into room that a Python thread makes ahead. A summary is encoded once, and both hubs write those bytes.
The copy still crosses the hubs' own link, on their loops. Every promise is as it was: an answer leaves once two journals have synced it.

## The problem

The wait for two disks was 3.3 ms of a median of 11.2, and 9 to 13 ms of the slowest answers'. The journal's Python thread took 670 µs for a write, of which the sync was about 200.
It encoded each batch again, as the second hub did after decoding it, and took the GIL from the loop three times. One write in eleven also waited for 128 kB of zeros.

## The disk's floor

300 appends of 6 kB, 2 ms apart, in turn on five files of a busy VM with ext4. Direct writes were of 8 kB.

| Append | p50, µs | p99 | Processor time |
|---|---|---|---|
| **Over zeros, then `fdatasync`** | 391 | 1,629 | 161 |
| Over zeros, with `O_DSYNC` | 397 | 1,583 | 156 |
| Over zeros, with `O_DIRECT` too | 374 | 1,084 | 143 |
| After `fallocate`, direct | 416 | 1,345 | 169 |
| Growing the file | 660 | 1,963 | 267 |

So zeros are worth keeping, and direct writes are not worth their alignment.

## The options

| Option | Verdict |
|---|---|
| A leaner Python thread | Not built. It would still take the GIL twice for a write. |
| **A native thread, with orders and reports on two pipes** | Kept. It is 100 lines, shares no state, and reads nothing that a peer sends. |
| A spare file, filled with zeros beforehand | Not built. A quiet hub would write megabytes twice a minute, and backups and stops would have to know of it. |
| **Zeros ahead in the same file, 128 to 512 kB at a time** | Kept. A sync meanwhile waits for them, which at 300 a second is under 1% of the time, by arithmetic. |
| The second hub acknowledges without waking its Python | Not built. It needs a second link, or the hubs' link on the pump, with frames parsed in C. |
| Replies follow the summary later | Not built. A lost disk would again take the last answers' replies. |

Writes are now in flight behind each other, so a failed one could leave a hole that hides later ones from a reader. A failure therefore loses all that follow it in that file, and the file goes back to what was synced.

Services' answers interleave, so a frame may name an earlier catalogue by its hash. That is format 2 of these files. Links to hubs of 0.6.0, and deposits, don't use it.

## What it gained

I could not time it alone on a quiet machine. Together with [the pump's own TLS](pump.md), the stage for two disks went from 3.3 ms to 1.7 or 1.8, and for the slowest answers to 4.0 to 4.9 (three runs on 32 quiet cores).

Alone, on four cores of a busy machine (`experiments/rate/rate.py`, one run each), these are the µs that threads other than the loops took for a question:

| Questions a second | The hub's, before and after | The second hubs' |
|---|---|---|
| 100 | 2,377, 2,283 | 699, 555 |
| 300 | 784, 743 | 276, 232 |
| 800 | 254, 229 | 214, 158 |

That is far less than I expected, and within that machine's noise. The pump's thread and the syncs themselves are most of those figures.

## Slow copies went to every hub

A batch that had waited 25 to 50 ms went to every other hub too. With 250 nodes on real machines, busy loops made a typical copy take 36 to 55 ms, and hubs wrote 17 to 21 MB/s where they had written 13.
I suppose that most batches were then going to all five others, whose loops that made busier still. So would all batches of a hub whose nearest partner is in another region.

A batch that lacks only its copy now waits for twice as long again as copies have lately taken, and at most 175 ms. On a simulated clock, with five hubs 140 ms apart, 50 answers took 247 journals' writes, and now take under 150.
The price is that such a hub passes a hung partner that much later. **It has not been timed on real machines.**

## What is left

Of the 1.7 ms, 0.4 is the sync. The rest is five wakings, and two visits to the second hub's loop. At 2,500 a second the stage takes 7 ms, all of it in waiting for turns of two loops.
With 250 nodes an entry is 190 kB, which is copied about eight times on its way to two disks.
