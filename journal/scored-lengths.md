# A question's length is what the nodes are given

## The problem

A cohort came from the words as they were written, while nodes scored what the reader made of them. So one fact, how much a question says,
was kept in two places. Three patches had each subtracted one more kind of unscored text. Testers then found markup (58% covered) and
repeated heart rates (9%). With no vocabulary, codes that no case has were covered 13% of the time. All claimed 95%.

## What was chosen

1. **The length is read off the packed findings**, which are the very bytes that nodes score: the words of the different findings.
   Whatever a reader drops, now or later, can't count. Each cohort names its reader, and a record with such cohorts is of format 7.
2. **Known words only refuse.** A word is known if five cases use it. A question needs about as many known words as its cohort's
   shortest cases, in all and in its present findings. The same check guards a stored epoch, whose cohorts must stay as they were.

## What else was tried

These are on Phenopackets (seed 0, 40 hospitals, 1,995 cases) and 16 general hospitals (seed 5, 10,000 cases), with the reader `findings-1`.
Coverage is that of the answered questions, while liars hide the answer. `experiments/scored-lengths/` has the lengths that lost, and
`benchmarks/cohorts.py` makes the questions. [The results](../docs/results.md#short-questions) have other seeds.

| The length counts | Phenopackets: whole refused | Cut: refused, covered | With 2,000 cut cases: whole questions' sets |
|---|---|---|---|
| Words as written (0.7.0) | 8.2% | 96%, 92% | 17 |
| Different words of present findings | 2.8% | **16%, 78%** | **44** |
| Different words of all findings | 5.1% | 85%, 83% | 15 |
| Words of different findings (chosen) | 9.0% | 96%, 93% | The same division as 0.7.0's |

**Counting only present findings was my first choice, and was worse than no change.** A report that is cut has as many present words as many whole ones.
What tells them apart is that whole reports go on to list what was absent. Without that, cut and whole cases fell into one cohort.

**A list of words that chooses the cohort** would make unknown padding move nothing. But a list from the cases that set the cutoffs breaks the proof,
and one from other cases costs their rank, which a pilot of 300 can't spare. A stored epoch would also have needed a second mechanism. So it was not built.
Giving a refused question the next shorter cohort's set would spare it the refusal, but rests on an assumption where refusing needs none.

| Limit on known words | General: whole refused | Phenopackets: whole refused | Filler refused | Normals refused | Codes refused |
|---|---|---|---|---|---|
| None | 0.0% | 9.0% | 0% | 1% | 83% |
| Present ones only | 0.1% | 9.2% | 0% | 2% | 100% |
| Present and all, with slack | 0.1% | 9.3% | 75% | 67% | 100% |
| The same, counting linking words | 0.2% | 9.7% | 41% | 72% | 100% |
| What 99% of cases have, with no slack | 0.9% | 11.2% | 95% | 63% | 100% |

A refusal is an endless wait, so 1% more of them would end the main job's p99. Hence the slack of a quarter. A cohort that was cut from
shorter cases keeps only what slack is above their words, since that is where padded short questions land. It first got none, and so
`demo --small` refused 6 of 400 whole questions, though its brief cases have at most 7 words and its whole ones at least 14.

## What a tester then found

- **A template supplied the known words.** "71-year-old woman with CODE, CODE for 5 months. What is the likely cause?" had nine, and was covered 0% of the time.
  My benchmark had coded whole clauses, template and all. A third count leaves out numbers, and words that over a quarter of the cases use. On general hospitals it
  took refusals from 7 of 20,000 to 10.
  With 500 cases it refused 3 of 1,000 like questions, whose findings were all rare, and `test_costly_candidates.py` failed. Where the limit is one word,
  any plain word now meets it, and no code does. So in such a consortium a template with an idle word passes again.
- **199 cases with no scored word crashed the division.** I had dropped the test's case with the form `unread`. They are now in no cohort.
- **One refusal can end a p99.** In the main job on seed 5531, a hot question is among those few, so 60 of 3,532 are refused. I first blamed the known words. It is the length: that
  question has 7 scored words and two findings, and the cohort begins at 8. Of the 10 refused in 20,000, five are too short and five lack known words, and all have two findings.
  Beginning at the shortest case would answer it. It would also answer more cut questions, of which 65% already pass and which are covered least, so the limit stays.

## What it costs

A hub now reads a question before the nodes' admission, so one that is shed there has cost its reading. A build reads every case once, and a calibration on 10,000 cases went from 20 s to 26.
A question that is mostly unread no longer has a form of its own, so a plug-in that knows another language gets no question of which the hub reads nothing.

## What is left

Padding with words that the cases use still passes. Denials of other patients' findings are the worst: on Phenopackets 53% were covered.
Refusing nine in ten of those took a limit of 13 present words, which refused a third of whole reports. Whole reports with three present
findings and many denials are real, and are covered, so no count separates the two.
