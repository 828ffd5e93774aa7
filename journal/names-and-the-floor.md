# A condition's names pass the floor one by one

**Decision:** never count the patients of two names together. Each name and code gets its own group, and only
what has passed the floor is combined, as a mean.

## The problem

A condition's group was the union of its text, its synonyms and its code, and an admin chooses those. Give an
entry a diagnosis and some other patients' surnames, and a second entry the same and the target's surname. The two
are identical exactly when the target has the diagnosis. Rounded counts don't help, since the surnames can bring the
count to the edge of a step.

## What was measured

    python benchmarks/snooping.py 4000
    PYTHONPATH=journal/experiments/names python benchmarks/snooping.py 4000 --scorer ways:union_of_common

Chance is 20%. The outer columns have 1,600 patients, and the middle one has 240.

| Attack | The union | The union of names that pass the floor | Each name alone |
|---|---|---|---|
| A diagnosis and surnames | 60% | 20% | 20% |
| Its code and surnames | 55% | 20% | 20% |
| A diagnosis with each of two common names that differ by the patient | 75% | 48% | 19% |
| A common entry with a rare synonym that covers the patient's mention | 55% | 20% | 20% |
| A code, against its children but the patient's | 25% | 23% | 25% |

The obvious fix is the middle column: drop the rare names, and keep the union. It still leaks, because a union shows
whether two groups overlap. My first version of that attack used one pair of names and got 24.5% of 240, which looked
safe. With eight sizes of group, one of which lands on a step, it got 48%.

The last column needs no such luck. All that it computes comes from profiles that a list of single names would show
anyway. The last row is such a pair of single names, and no way of combining them changes it.

## What it costs

Mean set size with no list, as no attack / flood, on `concordance synth` with synonyms and codes. Each is one draw.

| | 40 hospitals of 4,000 notes | 20 of 20,000 |
|---|---|---|
| The union | 4.62 / 11.8 | 2.72 / 6.2 |
| The union of names that pass | 4.74 / 12.0 | 2.71 / 6.2 |
| The commonest name only | 5.16 / 12.6 | 3.19 / 6.7 |
| The mean of each name's findings | 5.14 / 13.7 | 2.67 / 6.2 |

So it costs 11% in small hospitals and nothing in larger ones. Preparing a catalogue takes about 2 ms a condition,
where it took 1. A plug-in's `labels` returns documents and can't take a mean, so it gets the commonest name.

Format 2 had the same union. It also let a rare longer candidate take a patient from a shorter one, and now searches
again without such candidates.

## Finer steps of support

A cap near 1% needs exact support there, so steps are now 1 under 32 and grow to 8. The trained snoopers got 29.0% and
32.9%, from 29.1% and 32.7%. The snooper's logarithm now adds 1 and not 8, so that it can use the finer steps. At
200,000 notes, the one with two snapshots rose from 25.1% to 27.4%; I did not separate the two causes.

The attack with two snapshots that differ by one patient looks for any change at all, so it should gain most. I ran it
on 1,600 patients, with the same weights rounded in several ways. Differences between rows are good to about 1.3 points.

| Rounding | Guessed |
|---|---|
| Steps of 8 | 34.5% |
| Exact under 32, and up to 8: chosen | 35.5% |
| Exact under 16, and up to 8 | 35.3% |
| Exact under 16, and up to 16 | 36.0% |
| None | 36.1% |

Rounding hardly protects anyone. A snooper could always get a fine reading from a short list, in which each share is large.
