# Silence in the rule: spare places, and a full unit for unfinished nodes

Spare places were later replaced by [whole votes](whole-votes.md).

**Decision:** an absent node gets one of 3 spare places, computed with certified floors and a witness
for each answer. An unfinished node gets a full unit. Coverage holds in every case tried. Three size
targets are missed: 95% of answers proved exact, sets within 1.15 times the usual with 3 absent on two
of the four sets, and sets within 2.5 times the usual with unfinished nodes. [waiting.md](waiting.md) has
the hub's side, and [docs/results.md](../docs/results.md) the current figures.

Cells are synthetic / Banking77 / CLINC150 / Phenopackets, with 40 nodes, budget 8 and nobody muted. The
choices were first made with the 0.1.0 search scorer at a privacy floor of 1, with 2,000 calibration
questions and power 2. The last section makes them again for the profile scorer. Times are CPU times on a
shared 32-core VM.

## The problem

The plain rule leaves a missing node out and charges it to the budget. With 8 liars and 3 nodes
missing, coverage was 89 / 88 / 92 / 78%. With no liars and the 3 best-informed nodes failing on each
question, it was 95 / 94 / 95 / 92%. One of those is a normal day, and the other is inside P1's budget.

Version 0.1.0 looked for one rule that is safe under any silence, and found that **every such rule
pays for random silence as if it were targeted** (`experiments/silence/rules.py`, at 87e40e9). With 3
nodes silent at random, the strict rule gave 6.8 / 50 / 3.1 on the first three sets, and the best other
3.7 / 9.2 / 2.5. Even a rule that was told who lies needed 3.4 / 6.2 / 1.8. The way out is to tell the
two kinds apart, which a receipt does.

## Absent nodes: floors or an exact method

With m absent, groups leave out 8 + m of 40. The table for m = 3 would have 3.5 billion entries.

    python journal/experiments/silence/exact.py SCORES

| 3 absent | Mean size | Equal to the exact set, % | Cost |
|---|---|---|---|
| Exact: a table for each absent set | 2.92 / 4.97 / 1.84 / 8.25 | 100 | 1.4 core-s for each set |
| Exact: floors, then a proof for each doubtful candidate | The same | 100 | Median 44 / 29 / 31 ms a candidate, and up to 0.2 s |
| Flat floor, a hundredth of the work | 3.62 / 6.72 / 2.40 / 10.9 | 50 / 25 / 58 / 9 | 0.2 core-s an epoch |
| Flat floor, a tenth | 3.38 / 5.91 / 2.13 / 8.25 | 65 / 45 / 76 / 100 | 0.7 |
| **Flat floor, full work** | 3.13 / 5.23 / 1.87 / 8.25 | 82 / 78 / 97 / 100 | Up to 5 |
| Four sloped floors, full work | The same | The same | Four times that |

- **A table for each absent set** can't follow stalls of 50 ms. Using it only once it is cached would
  make a set depend on which hub was asked, which breaks P5.
- **A proof at question time** looked promising, since it knows the absent nodes and the candidate's
  real support. But doubtful candidates are by definition close calls, and the proof's cost grows
  steeply near the truth. At 300 questions a second it would need 1 to 3 cores.
- **More planes** were my guess at what would close the gap. They changed nothing, because a doubtful
  candidate has almost no support in the nodes that the lowest groups leave out. That held only for
  this scorer: see the last section.
- **A deeper table** is exact, and is used wherever it has at most 50 million entries. That covers
  consortia of up to about 30, and one absent node with 8 muted.

Each of three depths gets its own floors, since the floor for 11 left out is far too low for 9. An
epoch now takes up to 14 core-seconds and not 3.5. More work would shrink Banking77's sets further,
but muting waits for this build.

**The witness** is a local search on the hardest 320 questions. It starts from the fitted slopes and
swaps one node at a time, steered by a smoothed count of the questions near the cutoff. It costs some
tens of microseconds, and stops at the first candidate that it can't prove. It proves 78 / 66 / 90 / 97%
of answers with 3 absent, so most of the miss is the floors' and not the search's. Sets are 1.10 /
1.15 / 1.09 / 0.96 times those with nobody missing, against a target of 1.15.

## Unfinished nodes

**Nothing better than the full unit is free.** With 8 liars hiding and nobody missing, the served set
is the honest group's own, and its cutoff already spends the whole rank. Any further test, applied
only when nodes are unfinished, misses on some questions that the first test passes. Since an attacker
picks the number of unfinished nodes for each question, the two miss rates add. So a better rule must
*reserve* part of the rank, and every calm day pays for it. The full unit is the one rule whose misses
are all among the plain rule's.

    python journal/experiments/silence/unfinished.py SCORES 3

All are tried on one pool of about 120 groups, so sizes are lower bounds. The number is the part of
the rank of 71 that is reserved. Every row covered at least 96.2%.

| Rule | Nobody missing | The best-informed fails | The best 3 fail |
|---|---|---|---|
| **Full unit** | 2.7 / 4.1 / 1.7 / 8.0 | 3.4 / 7.0 / 2.0 / 32 | 47 / 50 / 4.0 / 50 |
| Peeled, 6 | 2.8 / 4.3 / 1.8 / 8.5 | 3.3 / 6.9 / 2.0 / 42 | 5.4 / 44 / 3.8 / 50 |
| Peeled, 15 | 3.0 / 4.8 / 1.9 / 8.5 | 3.1 / 6.7 / 2.0 / 48 | 4.6 / 23 / 3.8 / 50 |
| Peeled, 36 | 3.5 / 6.7 / 2.6 / 24 | 3.1 / 6.4 / 2.0 / 48 | 4.3 / 17 / 3.7 / 50 |
| Second test capped at 128, 15 | 3.0 / 4.8 / 1.9 / 8.5 | 3.8 / 9.3 / 2.4 / 48 | 16 / 50 / 8.0 / 50 |
| The same, on the questions that the first test passes | 3.0 / 4.8 / 1.9 / 8.5 | 3.4 / 6.7 / 2.1 / 26 | 4.4 / 20 / 3.4 / 50 |
| That, capped at 64 | 3.0 / 4.8 / 1.9 / 8.5 | 3.5 / 6.7 / 2.1 / 26 | 4.7 / 19 / 3.5 / 50 |

*Peeled* adds a cutoff for the total without its 1, 2 and 3 strongest nodes. The *capped second test*
is new here. It asks a candidate to reach a second cutoff on support capped at 128, where an
unfinished node is worth only 128. It is linear in the nodes, so I hoped that today's kernel would
serve, and as a second test it can't swell a flood as capping alone does. With a plain union bound,
which is all that today's kernel can do, it is worse than the full unit for one node. Set on the
questions that the first test passes, it is the best of all, and needs a new kernel like the peeled rule.

No rule met the target of 2.5 times on Banking77 or Phenopackets. The best cost 6–17% on every calm
answer, and would do so under every attack. So the full unit ships, and the effort went into making
unfinished nodes rare: retries in the node, declining unread when down or busy, and muting nodes that
are often unfinished. Declining unread later proved unsound: see [absence.md](absence.md).

Leaving unfinished nodes out, as 0.1.0 did, got no setting of its own. `--spare 0` does that, and the
set without its precautions is the same thing.

## Again, for the profile scorer

The profile scorer gives every candidate some support, where the search gave most of them none. That
undid two conclusions above. These figures are at power 1 and a floor of 5, but 1 for Phenopackets,
whose sets hold 39 of 50 at 5. Each is one draw.

### The flat floor stopped working

On the scorer's first version, 3 absent nodes doubled Phenopackets' sets, from 2.6 to 5.3, while the exact
sets held 2.7. A flat floor assumes that the three absent nodes are among the most valuable. A sloped one
charges each only what it is worth, and that matters once wrong candidates have support to lose.

    python journal/experiments/silence/planes.py SCORES

| 3 absent, drawn for each question | Work, in floors | Mean size |
|---|---|---|
| Nobody missing | | 4.82 / 16.9 / 10.3 / 2.31 |
| Exact, for 4 sets of absent nodes | A table for each | 4.88 / 17.6 / 11.0 / 2.58 |
| Mostly flat, as first shipped | 1.1 | 5.21 / 20.7 / 13.6 / 3.56 |
| Four planes, a little work each | 0.4 | 5.19 / 20.7 / 13.5 / 3.18 |
| **Four planes, most work on the steep two** | 1.1 | 5.12 / 20.2 / 13.3 / 3.18 |
| Four planes, full work | 4 | 5.06 / 19.8 / 13.3 / 3.18 |
| With slopes measured at the lowest group | 1 | 5.12 / 20.0 / 13.2 / 3.27 |

I expected the last row to close the gap, since its slopes say just what each absence takes from the lowest
cutoff. It gained nothing. Nor did more work, so the loss is in the form of the bound. One plane must lie under
the worst 11 nodes together, though 3 of them are known. Exact sets would meet the target of 1.15 on all four,
so a cheap exact method is still worth finding. A floor for each absent node is the next thing to try. It
would take about 40 times the build, so it was not built.

### Unfinished nodes cost more

Cutoffs are now so low that a single unit reaches them on two sets. The rules of the section above, run again
with `unfinished.py`, which still sharpens to power 2:

| Rule | Nobody missing | The best-informed fails | The best 3 fail |
|---|---|---|---|
| **Full unit** | 4.7 / 15.9 / 10.9 / 2.8 | 6.1 / 50 / 50 / 5.9 | 50 / 50 / 50 / 50 |
| Peeled, 6 | 4.8 / 17.0 / 11.9 / 2.9 | 5.8 / 35 / 31 / 6.2 | 7.1 / 39 / 39 / 42 |
| Peeled, 15 | 4.9 / 18.3 / 13.1 / 3.2 | 5.5 / 29 / 26 / 7.4 | 6.4 / 32 / 31 / 36 |
| Peeled, 36 | 5.3 / 24.1 / 18.2 / 4.4 | 5.2 / 23 / 17 / 9.0 | 6.0 / 27 / 21 / 26 |
| Second test capped at 128, on what the first passes | 4.9 / 18.3 / 13.1 / 3.2 | 5.5 / 28 / 18 / 8.6 | 6.0 / 50 / 50 / 31 |

A cap on every reply reserves no rank, and makes an unfinished node worth only the cap. These sets are exact.

    python journal/experiments/silence/caps.py SCORES

| Cap | Nobody missing | The best-informed fails | The best 3 fail | 8 liars flood |
|---|---|---|---|---|
| **None** | 4.8 / 16.9 / 10.3 / 2.3 | 7.9 / 50 / 50 / 25 | 50 / 50 / 50 / 50 | 11.1 / 41 / 33 / 10.0 |
| 512 | 4.9 / 16.9 / 10.3 / 2.8 | 5.7 / 50 / 48 / 7.6 | 48 / 50 / 50 / 50 | 11.3 / 41 / 33 / 13.4 |
| 256 | 4.9 / 17.0 / 10.7 / 3.6 | 5.3 / 36 / 30 / 6.2 | 6.7 / 50 / 50 / 41 | 11.8 / 41 / 33 / 17.5 |
| 128 | 5.1 / 17.7 / 11.3 / 5.3 | 5.3 / 28 / 19 / 7.6 | 5.8 / 44 / 41 / 21 | 9.4 / 42 / 35 / 23 |
| 64 | 5.4 / 19.0 / 13.5 / 8.3 | 5.5 / 24 / 17 / 10.6 | 5.7 / 33 / 29 / 18 | 6.5 / 42 / 39 / 32 |

No design meets the target on Phenopackets, the one clinical set, and every one that helps there costs it 4% to
260% on calm days. Under stalls, less than 1% of answers have an unfinished node. At that rate, the cheapest
peeled rule costs the three public sets more on the other 99% than it saves. So the full unit stays.

On synthetic data, a low cap costs 6–11% and even shrinks the flood. A calibration could choose the cap as it
chooses the power, and pay for that choice in the rank. That is the most promising design left. The flood here
was priced for the cap but not designed against it, so attack it first.
