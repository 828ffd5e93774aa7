# The scorer's weighting

**Decision:** stem the search, take the best 20 patients, and weigh each by BM25 to the eighth power.

## The problem

A node has one unit of support, and the scorer decides how it is spread. A flood lifts about
8 units / cutoff candidates, and the cutoff is set by the hardest 3.6% of questions. So a scorer must
keep some support on the answer when it is unsure, and none on wrong candidates when it is sure. Top-1
accuracy measures neither, so every option was judged by set size.

## A first sweep, on a stand-in for the rule

A quick approximation (a few random groups in place of the table, power 1) ranked about 60 settings.
It runs a little low, and its code was not kept. Sizes are no attack / flood.

| Setting | Banking77 | CLINC150 |
|---|---|---|
| score^4, 30 notes: the first version | 4.70 / 17.7 | 2.00 / 7.9 |
| exp(score / 0.7), 20 notes | 4.30 / 15.0 | 1.76 / 6.6 |
| ... with light English stems. The rows below each change this one. | 3.81 / 13.3 | 1.66 / 6.1 |
| The first 5 letters as the stem | 3.87 / 13.7 | 1.63 / 6.0 |
| BM25's b at 0.9, not 0.75 | 3.73 / 12.9 | 1.64 / 6.0 |
| Word pairs as extra terms | 3.77 / 12.8 | 1.67 / 6.3 |
| Dividing by how common the candidate is in the hospital | 3.70 / 13.0 | 1.65 / 6.1 |
| Only the best note | 4.06 / 15.4 | 1.56 / 7.2 |
| Silence when the best note is weak | 3.79 / 13.5 | 1.67 / 6.2 |

Steepness and stems were the two gains, and b was free. Five-letter stems need no language, but merge
"hypertension" with "hyperthyroidism". I expected silence to help, since a node that knows nothing still
spends its unit. It didn't, and a stricter threshold took Banking77 from 15.8 to 24.8: the questions that
set the cutoff are just those where every match is weak. Dividing by frequency gained 2% and needs a count
for any possible candidate text, so it was left out.

Stems serve the search only. The sweep's stemmer turned "hives" into "hiv", so a mention must match exactly.

## The exact rule

    python journal/experiments/search/weighting.py WORKLOAD --powers 1 2 4

40 nodes, budget 8, 2,500 calibration and 1,500 held-out questions, one draw. The flood follows zero
calibration, with nobody muted. Each cell takes the hub's power that was best under the flood.

| Weight, best 20 patients | Banking77 | CLINC150 | Synthetic |
|---|---|---|---|
| One vote each | 8.35 / 26.7 | 3.87 / 13.7 | 4.92 / 12.2 |
| score^2 | 4.94 / 16.4 | 2.06 / 7.2 | 4.34 / 10.6 |
| score^4 | 4.23 / 14.6 | 1.91 / 6.6 | 3.39 / 9.5 |
| **score^8** | 4.06 / 14.3 | 1.85 / 6.3 | 2.97 / 8.3 |
| score^16 | 4.13 / 15.0 | 1.82 / 6.3 | 2.92 / 7.9 |
| exp(score) | 4.03 / 14.2 | 1.85 / 6.4 | 2.88 / 7.8 |
| score^8, best 10 | 4.06 / 14.4 | 1.83 / 6.3 | 2.94 / 8.2 |
| score^8, best 5 | 4.16 / 14.4 | 1.79 / 6.8 | 2.86 / 8.3 |

An earlier TF-IDF prototype gave 5.0 / 18.1 and 1.9 / 7.1, on 2,000 questions and with its own flood.
The settings were chosen on these same workloads, but the top is flat, so little of that gain can be luck.

The last five rows are close. The power 8 won on two other grounds:

- A hub can sharpen support, but can't flatten it. I tried 16 first. With 4 hospitals of 200 notes, a
  lower bound on the smallest cutoff fell to 3 of 1,024, which rounding would make zero. With 8 it was 37.
- A power ignores the scale of the scores. The exponential would turn a 400-word question, with scores
  many times larger, into "only the best note".
