# The fitted scorer: a model for each catalogue, within the privacy rules

The regression described here has since been [replaced](counted-scorer.md).

**Decision:** with a catalogue, a hospital of 1,000 patients or more fits a sparse logistic model, and blends it with its
profiles on held-out patients. Lists keep to profiles, in which no word is now worth much less than naive Bayes makes it.
Beside the prototype, it loses about 40% in set size at 50,000 notes, and up to 30% in one hospital of a million, and **the
targets of 20 and 7 are missed**, at [26 and 8.7](#forty-hospitals). One attack still did better than against profiles, until [the second design](refitting.md).

## The problem

Profiles have weights that were set by hand, and look at 150 patients for each condition. On general hospitals of 50,000
notes they put the right answer first 15% of the time. A prototype of a fitted model reached 50%, but it had never been attacked.

## How it was measured

`experiments/fitted/sweep.py` averages 10 general hospitals of seed 0, and gives the mean set at 95% with no liars. That is
smaller than the rule's set: the prototype gets 16.4 here, and 18 by the rule with 40 hospitals. *Snoopers* are the two trained
ones of `benchmarks/snooping.py`, with one snapshot and with two. They read a whole catalogue's unrounded scores, on 12 hospitals of 4,000
notes, and are good to about a point. Chance is 20%. Every figure is one draw, and all these workloads were used in tuning.

## What each privacy rule costs

The first port had a fault: two of its little words shared a slot of a table, so one was never skipped. I found it only by running the
prototype beside it, since my first result, 22.1, matched a figure for the prototype that had been measured in another way.
These rows have that fault, so compare them only with each other.

| | Set | Snoopers |
|---|---|---|
| Profiles alone | Over 5% of answers are never named | 28.0 / 30.7 |
| The prototype's rules | 22.1 | 30.5 / 36.7 |
| ... and a test for coincidences on each cell, at 1% | 32.6 | |
| ... and no corrections to single cells | 23.1 | |
| Rounded counts, and corrections only in groups of 40 | 21.7 | 28.4 / 33.6 |
| ... and each cell of a small group must be a surprise | 24.4 | 28.4 / 35.0 |
| ... and small groups leave out 10% of their patients | | 28.3 / 31.9 |
| ... 15% | 23.5 | |
| ... 20% | | 27.8 / 30.1 |

I expected to need the profiles' test for coincidences, which costs half as much again. Asking that a feature mark out *some* name does
the same job: it is jobs and drugs that leak, and they mark out nothing. Leaving patients out was turned down for profiles, since it could lose a
condition with exactly 5. Here the floor is counted first, and only words are counted without them.

Two attacks that choose the catalogue then broke it. A villager's diagnosis showed in the weight of
the village's postcode, 63% of the time, because his note was a negative example for the village. Rounding can't help, as the descent is the leak. With the mask below it is 18%.
Two clubs that differ by one member still give that member away 33% of the time, or 35% for clubs of 50, where profiles give 27% and 32%.

| With the fault mended | 10 hospitals of 50,000 | One of 1.3 million |
|---|---|---|
| The prototype | 16.4 | 8.0 |
| Rounding, leaving out, and usual shares from the whole hospital | 20.8 | 8.5, with corrections to every cell |
| **... and a scrap keeps only what 3 of its name's patients share** | 22.1; 23.2 once every group was thinned | 9.1; see below |
| ... but nobody is left out | 20.9 | |

The prototype's two figures come from rounded support, and the others from unrounded weights. With rounded support, the final scorer gets 10.5 for
the large hospital, and is right first 62.6% of the time to the prototype's 64.1%. Its snoopers get 26.6 / 31.9.

Hiding such features only from the gradient was worse than hiding them from the whole step, at 26.9 against 25.6. The mask makes scraps cleaner
than questions. Putting random usual features in place of the hidden ones might win that back, and was not tried.

None of these gained more than 0.6: 30 look-alikes for 15, more weight for names among them, other lengths of scrap, more shrinking, other
rates, a stiffer blend, and corrections from 5 patients. A flatter prior or flatter weights lost 2. Sharpening by 1.25 made a test's weights
7 points too sure, so it is 1.15.

## The main diagnosis

The prototype gives a note to the best of its codes in the catalogue. Then an admin can add an entry to take one patient from a group. Here
each name is judged alone: by whether it is first, whether the text has it as history or as present, and whether it is usually first. About 3% of notes
then stood for two conditions, and 5% for none, before a mention as history was made to count against a later one. A snapshot marks the end of the
first diagnosis with a term that older versions ignore, so the format is still 3. Each name is a class of its own, and a condition gets their mean,
for the reason in [names-and-the-floor.md](names-and-the-floor.md).

## Lists are not fitted

A list's rivals are not known in advance, and its score may not depend on earlier lists. So I looked for a fixed blend of the profile with naive Bayes on the
same features, which shows a snooper no new count. Cells are the rule's mean set on 20 hospitals, with lists of 50.

| | Synthetic | Banking77 | CLINC150 | Phenopackets | Prose | Presentations | Findings |
|---|---|---|---|---|---|---|---|
| Profiles | 4.9 | 24.7 | 16.2 | 5.6 | 13.0 | 9.2 | 1.9 |
| Scaled by the list's spread | 4.8 | 25.8 | 15.4 | 5.5 | 10.1 | 4.9 | 2.0 |
| Plus naive Bayes, by one blend fitted to all | 5.3 | 25.1 | 16.6 | 7.6 | 7.1 | 2.7 | 1.5 |
| ... with no test for coincidences | 5.2 | 24.9 | 16.2 | 6.7 | 5.0 | 2.7 | 1.4 |
| ... by a blend for each workload | 4.8 | 24.8 | 15.7 | 6.5 | 5.9 | 2.5 | 1.6 |
| **Each word gets the larger of its two weights** | 4.8 | 24.6 | 16.2 | 5.6 | 8.1 | 5.4 | |

On three kinds of text that were kept out of tuning, lists then came out 10–17% *larger* than before, in one draw. I did not find whether this change or the
next section's caused that.

A sum counts the evidence twice where profiles already work. The larger of the two changes only diffuse profiles, which normalising had flattened, and costs a
question nothing. The last three cells of that row had a cost of 0.8 on the prior, where 0.7 was chosen. Keeping 1,000 features and not 384 took Presentations to 3.8, but makes
every list slower. A hospital could also fit its own diagnoses as a catalogue and serve lists from that, at the price of minutes before its first answer. It was not built.

## A longer name that nobody has

"Acute heart failure" borrowed from "heart" and from "failure", which are the same 8 patients, and so outweighed "heart failure" by 2 to 1, and by 6 to 1 in
a tiny hospital. A mixture is now no longer than its longest part, and the shorter name has a small prior. Trusting the shorter name outright made Synthetic's flood 10.6, from 6.3.

## Small hospitals

Fitting from 100 patients made sets smaller on Prose, Presentations and Findings with no list, by 9–37% on the plain average. From 50 it made them 15% larger on CLINC150, whose hospitals have 3
notes for each condition. The limit of 1,000 is cautious: a limit on patients for each condition would probably do better.

## No library

scikit-learn's logistic regression can't tie weights to shared scales or limit them to allowed cells, and its sums go through BLAS. The descent is 150 lines of C with no
function beyond a square root. A test pins a fit's bits, but only x86-64 has run it.

## Forty hospitals

Seed 12, on which nothing was tuned, by the real rule. Each of 21 machines wrote, indexed and fitted one or two hospitals, which had 0.6 to 4.8 million
notes. Sizes are with nobody absent, and the worst attack is with 3.

| Scores, at 2 million notes | No cap | Chosen cap | Worst attack |
|---|---|---|---|
| The prototype, which has weaker privacy rules | 7.8 | 8.9 | 19.9 |
| The first design, 0f529eb | 8.8 | 10.8 | 27.6 |
| [The second](refitting.md) | 8.7 | 10.6 | 24.8 |

One hospital's plain average had suggested a loss of 20 to 30% beside the prototype. Across forty it is 12%. At 50,000 notes the second design gets 26.
