# Which list lengths a calibration vouches for

## The problem

A hub accepted any list up to the longest that it had calibrated on. A file of 1,000 cases with 50
candidates and 20 with 800 calibrated without a word, and questions with 800 were then covered 91.6%
of the time. The guarantee was true on average over the file's mixture, which no caller with a long
list experiences. The only sign was the `lists_longer` alert, after the fact.

## Options

These were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| Refuse anything longer than the 135th longest list | With lengths spread evenly, it refuses the top 7% of questions from the calibration's own distribution. And with exactly 135 long lists it still answers them from the mixture's cutoffs, so the fault stays. |
| Answer an unusual length with the whole list | Valid, but it looks like an answer and says nothing. A refusal names the cause. |
| One table for each length | 223 MB and 3 core-seconds each. |
| Calibrate on the long lists only | Valid for all, if longer is harder. But 135 questions give rank 1, and every short list would pay for that. |
| Bands of length, each with floors from the lists at least that long | Shipped. |

## What was built

Bands are made from the longest length downwards, each spanning a factor of 1.25. The first band is the
longest one that has 135 lists; anything beyond is refused. Building from the bottom was my first
thought, and leaves a thin top band that has to be refused although lists a little shorter abound.

A band's cutoffs come from all the lists at least as long as its shortest. That rests on the assumption
that the docs already made: a longer list is no easier.

Floors for every band would have made one stray short list turn all other answers inexact. The way out
is that further questions can only lower the r-th smallest score. So the epoch's own table is valid for a
band at the rank for the band's count. Bands that hold nine tenths of the questions use that, and cost a
slightly lower rank. The others get certified floors, and their set is the union with the table's.

A fifth of the questions is set aside, so "135 of a length" first became 108 and a refusal. Lists of a
length that has under 500 now all go to the cutoffs.

`tests/hub/test_list_lengths.py` has 2,000 lists of 20 and 135 of 400, on made-up scores. The table alone
covers the long lists under 90% of the time, and the band's floors at least 95%.

Epochs of format 1 have no bands. They refuse the lengths that they hardly had, but get floors only at
the next calibration, since `explain` must reproduce their past answers.

## The proof covered a mixture

An independent check calibrated on 2,499 lists of 40 and one of 50. That made one band from 40 to 50, so
lists of 50 were answered from the cutoffs of lists of 40. I had fixed the fault between bands and kept it
inside each, thinking that a factor of 1.25 was too small to matter. With no liars the rule's slack hides it.
Liars that support the answer at calibration and not afterwards take that slack away.

A band's cutoffs now come from lists at least as long as its *longest*. That is the fourth option above, but
for each band and not for all, and it accepts the first option's cost: the top lengths are refused if under
135 lists reach them. A new band starts where lists are a fifth shorter, or half as many again reach them. The
record needs no new field, since a band whose shortest equals its longest already means this.

The figures are from `experiments/cases/coverage.py` on `synth`, with 2,500 cases and 8 such liars.

| Calibration's lists | Asked | Mixture: covered, size | Each length: covered, size |
|---|---|---|---|
| One of 50, the rest 40 | 50 | 93.3%, 2.0 | Refused |
| 200 of 50, the rest 40 | 50 | 93.4%, 2.0 | 99.5%, 4.1 |
| Half of 50, half of 40 | 50 | 94.6%, 2.2 | 96.2%, 2.5 |
| Evenly from 30 to 50 | The same | 97.3%, 2.4 | 98.3%, 2.7, and the lists of 50 refused |

On the general hospital, with 3,000 notes each, the first three were covered 87.9%, 89.7% and 94.4%. They are
now refused, 98.8% and 96.9%. The last row's sets grew from 24 to 30. So the second row shows that asking
only for 135 lists of the longest length, and keeping the mixture, would not have been enough.

### Stored epochs

Their sets can't change, since replicas of both versions must agree and `explain` must match. So they refuse.
My first version answered a length only if the lists at least that long earned the same rank by themselves.
But 2,500 questions earn rank 93 and 2,499 earn 92, so a single short list made an epoch refuse nearly every
question. Discounting k questions multiplies the risk by at most 0.95 to the power of -k, so up to 13 are now
allowed, for at most twice the risk.

It is still harsh where lengths are spread. The epoch of the last row refuses every list over 32 until it is
calibrated again, although its questions were covered 97.3% of the time over all lengths.

## A list that is a little longer

After a calibration on lists of 50, one of 51 was refused. These were reasoned through, and the last was built.

| Option | Why not |
|---|---|
| Raise every chance by 51/50, or lower the cutoffs | It assumes that a scorer weighs each candidate alone, and that the newcomer takes an average share. A language model does neither. docs/guarantees.md has a scorer that defeats any such bound. |
| Ask twice, with two lists of 50 that cover the 51 | Sound, and it adds no candidate for nothing. But it doubles the nodes' work and the liars' support, and an audit entry would need two sets of replies. For one candidate in a set of 5 to 18, that is too dear. |
| Leave out one candidate by lot, and keep it | Exact for lists in random order. But in the top 51 of a ranking, the 51st may be the answer, which no case stands for. |
| Weigh the caller's first 50, and keep the rest | Exact for both kinds of list, and the set is the one that the caller would get for those 50. |

Each further candidate adds one to the set, so the limit of a tenth is about size, and no proof needs it.

My first version forgot bridges. An earlier epoch with lists of 60 would have weighed all 51, and a later one with lists of 50 only
the start. Neither set contains the other, so a retry across the change could have got the worse of the two. Such a list is now refused for
the bridge's minute.
