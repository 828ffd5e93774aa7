# The exact method

Figures are CPU time on a busy 32-core AMD EPYC VM, at 40 nodes, budget 8 and 2,000 questions.
Current ones are in [docs/results.md](../docs/results.md).

## The problem

Write X for the nodes left out and T(X) for the cutoff of the rest. A candidate with live support v
is kept if and only if min over X of T(X) + v(X) is at most v(all). There are 100,146,724 sets X.
A plain scan in C, which the tests keep, takes seconds for one dropped candidate with only
256 calibration questions. The hub has about a millisecond for 50.

T is fixed for an epoch and v is linear. So the work splits into a table, built once, and a search.

## The table

The first plan was a walk with one level for each node left out, and the last two levels filled as
a block. Its prototype took 9 core-seconds. Its blocks average 25 cutoffs and vary widely, so many
vector lanes idle. The shipped table takes 3 to 4 core-seconds, with three changes:

- **Sets are ordered as binary numbers.** Every subtree is then one contiguous run, and a block is a
  prefix of any larger block with the same budget left. One array of partial sums serves them all,
  and any subtree of up to 256 cutoffs can be a block, at whatever depth.
- **Questions are dropped from both sides.** Those that can't reach the subtree's cutoffs go, as
  planned. Those that stay below all of them go too, and the rank falls by their number.
- **Entries are relative to the cutoff of all nodes.** Absolute cutoffs overflow 16 bits from 64
  nodes on. A difference is at most 1024 times the budget.

| Variant, on Banking77 | Core-seconds |
|---|---|
| Blocks of 128 / 256 / 512 | 4.0 / 3.5 / 3.5 |
| AVX-512 / AVX2 / SSE2 | 3.5 / 3.8 / 6.9 |

All gave the same checksum. The kernel is plain loops that the compiler vectorises, with the version
picked at load time. AVX2 is so close to AVX-512 that intrinsics didn't seem worth their upkeep.

The slowest calibration found has liars flip a coin between 0 and 1024 on the hardest tenth of the
questions, so that few questions can be dropped. It takes 6 to 10 core-seconds.

## The search

For any slope a, T + v = (T + a) + (v − a). Each subtree stores its least T + a, and the least
v − a is a sum of the cheapest nodes. A missing node gets a cost so negative that every witness
leaves it out, so the search has no special case for it.

The first version had two slopes: zero, and a plane fitted from 32 random groups. Ordinary questions
took 20 µs. The worst of 40 hostile cases took 4.5 ms, inside the 5 ms target, and that looked
finished. **It was luck.** After an unrelated change to the scorer, the same benchmark took 175 ms.
In that case the liars took turns to give full support at calibration, and each candidate's support
was shaped like the hard questions' mean. Neither slope resembled it, so little was pruned.

These variants ran on the 27 hardest kinds of case, with 50 candidates each one unit short:

| Slopes, as shares of the fitted plane | Groups in the fit | Nodes ordered by | Geometric mean | Worst |
|---|---|---|---|---|
| 0, 1 | 32 | mean drop in the cutoff | 2.2 ms | 56 ms |
| 0, 1 | 128 | mean drop | 1.4 ms | 15 ms |
| 0, 1 | 128 | size of their support on hard questions | 5.0 ms | 242 ms |
| 0, 0.35, 0.7, 1 | 128 | mean drop | 1.1 ms | 9.7 ms |
| 0, 0.35, 0.7, 1 | 128 | root mean square drop | 1.0 ms | 6.7 ms |
| Eight slopes, with prefetching | 240–256 | root mean square drop | 0.7–0.9 ms | 6.3–7.7 ms |
| Four slopes, blocks of 128 or 64 | 240 | root mean square drop | 0.9–1.0 ms | 10–13 ms |
| **0, 0.3, 0.6, 1, with prefetching** | 240 | root mean square drop | 0.8 ms | 6.1 ms |

Ordering nodes by their raw support was a wrong guess: what matters is how far a node moves the
cutoff. Eight slopes and smaller blocks prune more, but cost more memory and ran no faster.

The 5 ms target is still missed in 2 of the benchmark's 60 cases, at 6.9 and 11.7 ms. Those cases
need control of every node's reply. Real floods by 8 liars stayed under 0.4 ms.

## The GIL

Building releases it. A search releases it only after 4,000 steps, since an ordinary question ends
in microseconds, and winning the GIL back from a busy thread can take 5 ms.

## Is the table needed?

The certified floors of [growth.md](growth.md) need no table, and at 40/8 their sets are only 1–2%
larger with no attack. With nodes missing they are 4–15% larger. The table costs 223 MB and builds
no slower, and it gives sets that anyone can check against ten lines of brute force. It stays
wherever it fits.
