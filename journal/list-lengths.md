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
