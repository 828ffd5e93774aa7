# Trials of a muting that never pays

## The problem

At 250 hospitals some nodes are always down, and never the same ones. Each new set of them was a new proposal at every replica. A profile in three regions, at 500 a second,
showed what that cost each hub: 0.12 to 0.16 of a core in a thread, which holds the interpreter against the loop, and a table of 7 to 10 s every 25 to 35 s. Every one ended in "not muting".

The screen before a table asked what replies of *no support* would save under the *same* cutoffs. But a muting lowers the cutoffs and the rank, which usually takes all of that back.

## The options

| Option | Why, or why not |
|---|---|
| Try less often | It would also delay the mutings that pay, where one whole vote fills every set. |
| Send the rule to the policy's process | A table is 220 MB at 40 nodes, and the screen would still pass. |
| **Estimate both rules in the policy's process** | It needs only the answers' votes, and no table. The ramp is already chosen by such estimates. |

A proposal about silent nodes now needs an estimated saving of 10%, where the real rule must show 20%. Floods keep the old screen, since their questions may be in any cohort.

## Measured

These are 40 hospitals, with nodes down for every question. A saving is given less three standard errors.

| Data | Down | Estimated | Real | The old screen passed it |
|---|---|---|---|---|
| General, 2 million notes each | 1, 4 | −12%, −13% | −12%, −12% | No |
| | 8 | −1% | −5% | **Yes** |
| Uneven | 1, 4 | −4%, −3% | −5%, −4% | No |
| | 8 | −1% | −1% | **Yes** |
| Phenopackets | 1, 4, 8 | 95%, 93%, 89% | 94%, 90%, 80% | Yes, rightly |

In none of 30 trials was the estimate over a point below the real saving. It takes 0.1 to 0.3 s in the child, against 0.03 to 0.14 s in the hub and 1 to 5 s for a table.
Its gain in the wait was not measured by itself.
