# Cohorts: which questions share cutoffs

## The problem

After a calibration on whole Phenopacket reports, hubs took nearly every report that was cut to 2 to 5 findings, and covered
72% to 76% of them. The word limit came from the shortest 1% of the cases, and some whole reports have two findings. With the
cut cases added, all questions shared lower cutoffs, and long reports' sets went from 6 or 7 to about 50.

Coded and corrected questions had no proof of their own either, and lists had a third mechanism, bands.

## What a division costs

I first expected to divide every calibration along a ladder of lengths. That ruins the main figure. These are general
hospitals with 10,000 cases, each range with the best of five ramps, by the quick estimate of the rule. Sizes are means under
the whole votes of the liars and the usual missing nodes.

| Divided at | 40 hospitals of 2 million notes | 16 of 40,000 | Hidden coverage there, at 12 to 15 and 16 to 23 words |
|---|---|---|---|
| Nowhere | 17 | 30 | 92%, 88% |
| 16 words | 30 | 39 | 100%, 88% |
| 24 | 178 | 161 | 97%, 98% |
| 32 | 492 | 63 | 92%, 94% |
| 24 and 32 | 185 | 170 | 97%, 98% |

More than one in 20 short questions tell the nodes almost nothing, so an honest 95% for them is most of the catalogue. Refusing
the 15% that are under 24 words is no better. So cases of one kind stay together, and the promise is an average over a cohort.
That leaves a known issue: a cohort's shortest questions are covered less often.

Length also says less than I had thought. Whole reports of under 12 words were covered at 100%, and cut ones of the same length at
74% to 84%. A short report is short because its few findings are telling. So a cohort of naturally short reports would not
prove cut ones. What saves Phenopackets is that its 170 short reports are too few for a cohort, and are refused.

## The rule

`epoch/cohorts.py` states it. It reads only shapes. Each part answers one failure.

| Part | Without it |
|---|---|
| A cohort reaches down to an eighth of its 200th longest case | Phenopackets takes every length. I first anchored on the median, but added short cases move that. With this, six shuffles all gave 16 words. |
| It ends where over 4% more cases lie under half of its median than over twice it | Short cases whose lengths touch the long ones' stay with them. General hospitals have under 3% by themselves. |
| It ends at an empty rung under half of its median | 50 cases of 6 words beside 950 of 24 proved 6 words. |
| It starts near its own shortest cases, even with a cohort below | A question of 12 words got the cutoffs of cases of 24, and 47% coverage. A test found that. |
| A thin end goes to the cohort below | Seven short cases of 8 or 9 words stayed with 300 long ones, and lent their cutoffs to such questions. |
| So does the lowest rung, if the one below has over a tenth as many cases as the cohort | Cut reports of 16 to 19 words raised long reports' sets by 18% and 41% on two seeds. With it, by 20% and 15%. Without the tenth, general hospitals' attacked mean went from 40 to 81. |

The numbers were chosen on Phenopackets' seeds 0 and 7, and on general hospitals' seeds 1 and 83. The figures in
[the results](../docs/results.md#short-questions) are from seeds 11 and 91, after the last change. General hospitals with 300 to
10,000 cases always got one cohort, and none of their held-out questions was refused. Banking77 and CLINC150 get one too, and
0.1% to 0.4% of their questions are too short.

## The price of 95% at every length

The known issue above was taken up again, on the scores of 40 general hospitals of 2 million notes (seed 77, 10,000 cases and
5,000 questions, one draw). `experiments/short-questions/by_length.py` builds real tables. Each cell is the coverage while 8 liars hide the
answer, and the mean size with whole votes from them and 3 missing nodes.

| Words (share of questions) | Under 20 (7%) | 20 to 23 (10%) | 24 to 31 (32%) | 32 to 39 (29%) | 40 or more (22%) | Mean size |
|---|---|---|---|---|---|---|
| One cohort, as today | **84.5%**, 28 | **92.4%**, 24 | 96.2%, 21 | 98.7%, 15 | 99.6%, 12 | 18.2 |
| Divided at 20 | 100%, all | **90.4%**, 18 | **94.9%**, 16 | 98.2%, 12 | 99.1%, 10 | 79 |
| Divided at 24 | 100%, all | 100%, all | **94.0%**, 14 | 97.8%, 11 | 98.8%, 9 | 178 |
| Divided at 20, 24 and 32 | 100%, all | 98.0%, all | 97.4%, 41 | 96.6%, 9 | 97.7%, 8 | 185 |
| The same, but refusing under 24 | Refused | Refused | 97.4%, 41 | 96.6%, 9 | 97.7%, 8 | 21, and 17% refused |

Three designs were weighed with these figures.

- **Divide more finely.** One division only moves the fault to the next cohort's short end. Enough of them are sound, and give a sixth
  of all questions the whole catalogue, or refuse them.
- **Rest the cutoffs on the cohort's harder end.** The cases of under 24 words have a cutoff of zero, so every set would be the whole catalogue.
- **Cut every case to a cohort's shortest length.** That gives each length 10,000 cases, and so a higher rank. But few cases are not the cause.
  `floor.py` gives each length an ideal threshold on the total chance, with no liars and no margin. The mean size still goes from 7.8 to 30.7.
  Questions of 16 to 19 words need 97 conditions, and shorter ones need all, as no node names the answer to over one in 20 of them.
  Cut cases would also be no sample of real short questions, and so no proof.

So none was built, and the promise stays an average over a cohort. The floor is for these nodes' scores. A rule that knew more about a vague
question, as one model of all the hospitals' counts may, would lower it. Run both scripts again then. Even now, refusing only the 2% that are under 16 words
leaves an ideal rule at 12.7.

## Ramps, tables and discounts

Each cohort has its own ramp, so short cases can't change the long ones'. Only the main cohort gets a large table. At 40 nodes,
planes made the short cohort's sets 9% larger, and took up to three times as long to build as a table.

A further cohort's ramp is chosen by the estimate. That once picked a ramp whose real cutoff was zero, which gave 826 candidates
where 360 would do. So a table is now built wherever a cutoff may be zero, three times at most.

A further cohort takes the main one's discount if it can still pay for a muting. Otherwise the muting policy, which can't mute a
discounted node, would leave it flooded for good.

Finding a question's cohort takes about 9 µs.

## Left open

- A cohort of a few hundred cases can't pay for a muting, and rules nothing out while one lasts.
- Whether to wait for a slow node is judged by the main cohort's rule, whatever the question's length.
- A few hundred short cases that touch the long ones' lengths join them. With 400, general hospitals took 8 words, at 90%.
- Whole reports that are short by nature share the short cohort's large sets.
- A cohort's index is all that a trace and an audit entry name, so a named service can hold its own list of them.

## Stored bytes

A digest used to come from encoding the model again, so no old field could leave it. A record or calibration now keeps the bytes
that it was read from, outside its fields, so that a changed copy can't inherit them. Release 0.6.0 still encodes records again,
so a muting during an upgrade is written in its exact form. Doing that for calibrations too would have kept both directions of
every conversion, and the word limit with them. So an upgraded hub refuses to calibrate while a hub of 0.6.0 is linked.
