# A second reading of the guide, the ramp and rescored rows

The aim was a wrong answer: a shown case that counts as secret, a choice that the rank doesn't pay for, or a set that lacks the plain rule's.

## Shown cases that counted as secret

Each was run on a cluster of real processes, with 500 cases that the nodes had all scored. The right count is 0. The loss of coverage was not measured here;
`tests/hub/guide/test_guided_rule.py` shows that liars which know the cases take it under 95%.

| The cases came again | Secret cases | Now |
|---|---|---|
| With other punctuation and order | 267 | 0. The hash is of the set of words' first letters, since the guide reads little more. |
| With two more words, under their `lasting_id` | 267 | 0. A case also has the time of its stored wording. |
| After a trial, the loss of every disk and a restore | 267 | Refused, unless `--new-guide --force` vouches for them |

The last is the likeliest, since giving the newest file again is the natural step after a restore. Options for it:

- **Count every unknown case as shown at the restore.** Sound, but no guide could ever be taught again.
- **Ask the nodes what they saw.** Only the liars' memory matters, and honest nodes keep nothing.
- **Go on with no guide.** That shows the cases, and so spends them even if they were fresh.
- **Refuse, and ask for the operator's word.** Chosen. A restore puts one mark in the record, which spreads as any entry does. It is never cleared, since a word about one file says nothing of the next.
  The price is that restoring one hub sets it too, and that no guide is then taught while guides are off.

## Gifts that a lower budget stopped paying for

A calibration after a clean-up forgets the liars' scores, but it keeps the guide that they taught. Its rank paid for the largest gifts by the new epoch's budget.
So with the budget lowered from 2 to 0, all 500 cases of ten equal givers counted as secret, where 400 were. A guide now keeps the budget of its teaching, and the larger one is paid for.

## Two that were mended later

`evaluate` with no admin token recorded nothing, and went on whenever the hubs refused the note. There were three ways out:

- Match cases against the audit record's hashes. That would cover ordinary questions too, but only for 90 days, only with the record on, and only for the very same text. It would
  also read every summary at each calibration: 3.9 billion at 500 a second. It was not built.
- Demand an admin token. That breaks a released use, for the many consortia that never have a guide.
- Let any token add to the record, up to 250,000 cases in all, and have the command stop if it can't. This was chosen. A token can only mark texts that it knows, so it can't spend
  secret cases. At worst it fills 4 MB at each hub, and new cases then need an admin token to be evaluated.

Times of showing and of freezing could come from two hubs' clocks, so a case that a fast clock had dated counted as secret. A hub now dates both after all that its record holds.

## Still open

- A patient whose case is drawn again in other words counts as secret.

These come from reading alone:

- `rescored` counts only along the saved epochs. Liars can have a night held back, and the next night's honest rows then take the same share of the risk again. So do rows after a `revert`.
- An epoch with the guide off has all of the 1 in 1,000, and the guide has another half. Turning it on because the report says so risks 1.5 in 1,000. So does a stratum with too few cases to choose a ramp, whose floors go back to a whole share.

## What found nothing

`experiments/second-reading/brute_force.py` built 556 random tables and planes, of 4 to 12 nodes with some muted. It compared 16,680 sets with a search of every group, with nodes missing and
replies cut at the ramp's reach. None lacked a candidate, and no table's differed. Of 200,000 random replies, read as levels or as 0.4.0's support, 20,083 were taken, and none of those was malformed.
Cases so small are probably all settled by branching, so this says little of the quadratic proof.

Read, and not run: the reach is the longest ramp of any table, band or stratum; a table's key covers the guide and `rescored`; `revert` refuses an epoch with a removed case; the last ramp is kept only if it is one of those paid for; the roll call's counts match its proof.
