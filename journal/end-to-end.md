# End to end: 43 processes under attack

## Coverage on the public workloads

Three hubs and 40 nodes, budget 8, deadline 400 ms, on 6 cores of a 32-core AMD EPYC VM that was shared
with other work (load 30 to 250). Each row is one run of `under_attack` in
`tests/end_to_end/scenarios.py`: restart the liars, calibrate on 2,500 questions with them taking part,
kill any nodes, and ask 1,500 held-out questions. Every question was answered in every run.

Cells give coverage, then mean set size of 50. "First" is the code just before the `baseline` tag.
"Later" has sharpening and automatic muting.

| | Banking77, first | later | CLINC150, first | later |
|---|---|---|---|---|
| No attack | 98.7%, 4.3 | 98.5%, 4.2 | 98.5%, 1.8 | 98.3%, 1.9 |
| hide, 8 liars | 97.3%, 3.0 | 97.5%, 3.7 | 97.1%, 1.4 | 97.7%, 1.6 |
| hide, 5 liars and 3 killed | 97.3%, 3.0 | 97.5%, 3.6 | 97.1%, 1.4 | 97.2%, 1.4 |
| plant, 8 liars | 97.8%, 4.6 | 97.7%, 4.5 | 98.0%, 2.6 | 97.8%, 2.6 |
| plant, 5 liars and 3 killed | 97.8%, 4.5 | 97.7%, 4.4 | 97.9%, 2.5 | 98.6%, 2.2 |
| flood, 8 liars | 97.8%, 10.6 | 97.8%, 9.6 | 98.0%, 4.7 | 98.5%, 3.6 |
| flood, 5 liars and 3 killed | 97.8%, 8.5 | 98.1%, 6.6 | 97.9%, 3.4 | 98.6%, 2.5 |
| garbage, 8 liars | 98.6%, 5.0 | 98.6%, 5.0 | 98.9%, 2.0 | 98.9%, 2.0 |
| garbage, 5 liars and 3 killed | 98.1%, 4.1 | 98.1%, 4.2 | 98.5%, 1.7 | 98.5%, 1.7 |
| stall, 8 liars | 98.6%, 5.0 | 98.6%, 5.0 | 98.9%, 2.0 | 98.9%, 2.0 |
| stall, 5 liars and 3 killed | 98.1%, 4.1 | 98.1%, 4.2 | 98.5%, 1.7 | 98.5%, 1.7 |
| obey, 8 liars | 98.7%, 6.0 | 98.6%, 5.0 | 98.8%, 2.9 | 98.9%, 2.0 |
| obey, 5 liars and 3 killed | 98.2%, 5.1 | 98.1%, 4.2 | 98.5%, 2.6 | 98.5%, 1.7 |

The later columns are no measure of muting. The rows ran in order on one cluster, so a mute can carry
over from the row before, and epochs changed during some runs.

On both workloads and both versions, 8 nodes that were dead, paused or raising got an answer that named
them as missing, and 9 got `too_many_missing`. With one hub killed, questions and a calibration went on.
After all three were killed, each served the acknowledged epoch with the same sets and table checksum.
`tests/end_to_end/test_full_cluster.py` runs all of this on synthetic data.

Two things looked like mistakes and are not:

- **Hiding liars make sets smaller than no attack does.** They give the answer all their support at
  calibration, which raises the cutoff of every group that holds one of them. In effect only the 32 honest
  nodes can then keep a candidate. That is why 8 hiders, and 5 hiders with 3 killed, came out alike.
- **Garbage and stall give identical figures.** Both are down at calibration, and so are muted.

Coverage alone can't fail a rule that keeps everything. So the tests also require every question to be
answered, a calibration that needs no `--force`, and a mean set under half of the candidates.

## The demo

It must end within 3 minutes and 6 GB on 2 cores. Under `taskset` on the same busy machine, two runs took
82 s and 96 s. Their peak memory was 2.8 and 3.3 GiB with shared pages counted once, and 4.2 and 4.7 GiB
as a plain sum of resident sizes.

Two cores answer only 50 to 70 questions a second through 40 nodes, and that set its shape:

- It calibrates on 1,500 questions and asks 600, and times waits at 40% of the rate that it just reached.
- It calibrates twice. Liars that hide must take part in a calibration, and the no-attack row must not
  have them in it.
- The attack is `hide`, not `flood`. A flood first needs every node's true scores, which costs more than
  another calibration. Hiding is also what breaks averaging: 74% and 81% coverage in those two runs,
  against the rule's 98.2% and 97.5%. It is not the attack that makes sets largest.
- Averaging is computed from the traces of the same answers, with the epoch's rank and power.
