# A second reading of bridges across editions, restored numbers and seven arguments

The reader wrote none of this code. "Read" means that nothing was run.

## Bridges

| Part | Finding |
|---|---|
| Renamed, merged and removed conditions, and splits with stated origins | Sound in the editions that were tried |
| Moved synonyms, several narrower codes, and origins of `*` | [Seven kinds of change lost an heir](bugs/bridge-lost-heirs.md). Fixed. |
| Filters | Read. They apply after the union, in the new edition. One that names a split condition hides its parts, and one that names a removed condition is refused. The guarantees now say so. |
| `explain` | Read. It calls the same `widened`, and `Heirs` reads only the two calibrations. A change to `Heirs` therefore changes what old entries recompute to, so after this release it needs a version. |
| Confirmations | Read only as far as the record, which has the bridge's set in the bridge's edition. So each of its conditions can be confirmed. |
| `widened_ms` | Read. `Heirs` compares two of these times. A slow clock there only keeps more, and splits are compared for equality, not order. |

## Restored numbers

The clock fills only the low 32 bits, and the incarnation above them comes from the nodes. So a wrong clock can't put a restore before an
earlier one, and can't use up incarnations, which are counted from orders and never from epochs.

It could use up one incarnation's own numbers. A clock just short of a multiple of 2^32 seconds, as in 2106, ran the epochs into the next
incarnation's range, and the next restore used those numbers again. The time now wraps at three quarters of the range, which leaves a billion.
`test_a_wrong_clock_at_one_restore_uses_up_none_of_the_next_ones_numbers` failed before that.

The guarantees said that numbers are new even if every node has lost its disk. That needs a right clock, and they now say so.

## The rest

- **The reader of findings.** The exception for blood groups took in every A and B, so `hepatitis B -, hepatitis C +` and `flu A -, flu B +`
  were read as having both. A letter after another word is now a blood group only after "group", "type", "blood" or "is". So
  `influenza type A -` is still read as present, like the other wordings with two meanings in the known issues.
- **Exclusion marks.** Read, and no fault found. A replica sends its marks on a new link ahead of any vote. Replicas of 0.6.0 are told none,
  so the argument from a majority holds only once all are upgraded.
- **Cases of 0.5.0.** Read. A replica takes any calibration that it can't load for a pruned one, and doesn't look again until it restarts.
  Any replica that holds the calibration still saves the finding for all, so I found no way to a false claim but a real pruning.
- **The arguments that a fault has no fix** have [their verdicts](no-fix-arguments.md#a-second-reading-of-the-arguments-below). One of seven holds.
