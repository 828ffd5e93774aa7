# A hospital's table of counts

**Decision:** a table depends only on the snapshot, the catalogue and the floor. It passes the same rules as a fit's cells, in the same code.
Its sizes are then blurred, and its cells rounded by lot. That holds a snooper under 29%, and costs much at 50,000 notes.

## One round

The first design had three rounds: nodes vote on fillers, count, and count again with the hub's synonyms. A hospital could then not see
beforehand what would leave, and a hub could join a surname to a finding. So each node finds its own fillers and spells its phrases out, and
the hub joins wordings in the sums.

## What a chosen catalogue could have shown

Both were found by reading the first design, and each has a test in `tests/search/test_tables.py`.

- It counted how usual a feature is among the catalogue's cases. With a catalogue of one condition, that is the condition's own count, with
  no test of coincidence. It now comes from a survey of the whole hospital.
- It counted each condition's patients together. Adding one useless synonym after another would have drawn new lots each time. Each name is
  now counted alone, with the lots of the node's own fit, and the rounded counts are added.

## A fit's rules were not enough

I expected them to be, since they hold a snooper who reads replies to 27%. But `benchmarks/table_snooping.py` reads the cells themselves,
and trains. Chance is 20%, and the limit is 29%.

**Small hospitals leak by their groups' sizes.** These are 12 synthetic hospitals of 4,000 notes, on seed 1. Each cell is the worse of the
two ways to choose five diagnoses, and is good to about a point. These runs moved all of a target's notes, and not those of one illness.

| Rule | One table | Before and after one patient in 20 |
|---|---|---|
| A fit's | 26.7% | 33.6% |
| Sizes and the floor from the patients who are counted, with a third left out | 27.7% | 31.0% |
| A quarter left out, and up to 1.5 times a size's root added or taken off | 26.5% | 28.7% |
| Twice the root, and a floor of 4 on the result | 26.4% | 28.5% |

So I took a third, twice the root and a floor of 5, and thought that I was done.

**Larger ones leak by their cells.** These are six general hospitals of about 50,000 notes, on seed 131, with 5,163 targets among
look-alikes. The snooper also has the 39 other hospitals' tables. The size is that of the model alone at 95%, from only 20 hospitals, which
overstates the cost of noise. The model was an early one that was tuned to the first row.

| Rule | One table | Before and after | Size |
|---|---|---|---|
| A fit's | 35.6% | 43.7% | 7.0 |
| Blurred sizes, as in all rows below | 32.2% | 36.7% | 7.2 |
| No single words | 31.9% | 34.9% | 7.3 |
| A group needs 10 counted patients | 29.6% | 33.8% | 7.6 |
| That, and a bar at a chance of 0.002 | 29.1% | 33.1% | 7.9 |
| That, at 0.0003 | 27.6% | 32.8% | 8.1 |
| A group needs 15, at 0.002 | 27.9% | 32.0% | 8.5 |
| A floor of 8 | 28.4% | 31.6% | |
| That, with no single words | 26.3% | 29.4% | 9.0 |
| Cells rounded by lot, in steps of 10 | 28.9% | 31.5% | 8.2 |
| In steps of 20 | 28.6% | 28.4% | 9.5 |
| **That, at 0.002** | 27.3% | 27.4% | 9.6 |

- My first guess was coincidences, as with replies. A bar ten times as strict took off only 4 points. What is left seems to be the
  patient's real findings, in small groups of look-alikes. That is also what the model learns from, so no rule was cheap.
- Higher floors ruin small hospitals. Needing 10 patients, with the stricter bar, took 40 hospitals of 4,000 notes from 1.44 to 2.09. Steps of
  20 gave 1.46, and a fit's rules give 1.35.
- Single words are half of a table, and worth 1% here. They stay, since prose repeats few whole phrases.
- Steps of 15 gave 27.6% and 29.0%, which leaves no margin. With only a quarter left out, they gave 28.7% and 31.2%.
- A later model, whose bars for joining synonyms were set on exact cells, went from 7.4 to 12.7. The hub's side must be tuned on blurred tables.
- The first run at 50,000 notes moved all of a target's notes into one diagnosis, which made it twice as long as a real case. That gave 3
  points more for one table, and 2 for two.

On seed 202, which nothing was tuned on, that snooper got 26.1% and 26.6% of 5,176. [The results](../docs/results.md#what-a-snooper-learns)
have the benchmark's own runs.

## Time

A synthetic hospital of 2 million notes made its table in 84 s on a core that it shared, in a child of 1.8 GB. The table has 1.3 MB.

## What is open

- **Many tables.** Lots are new for each snapshot, so a hub that pulls a table every night could average them away. It now gets [four a year](#four-a-year), so that takes years. Lots that stayed would show
  just which group had changed. [Neither simple fix is safe](#two-fixes-for-many-tables).
- **Replies may leak more than was measured.** The first row above is a fit's rules, on phrases. Nobody has yet read a fit's cells back from
  its replies and given them to this snooper, alone or beside a table.
- **Blurring still costs the guide about a fifth.** A row of under 30 patients is worth about one, and each wording of a finding meets the bar alone.
  Joining a hospital's own synonyms before the bar, and giving the means of age and sex as [its fit has them](unshared-scorer.md), are untried.

## Two fixes for many tables

**Lots from a lasting secret.** `experiments/repeated_lots.py` adds one patient to one of five groups, and guesses the group whose size
moved. It reads no cells. Each figure is from 100 trials, and chance is 20%.

| Lots | Groups of 10 | Of 40 | Other groups that moved, of 4 |
|---|---|---|---|
| A lasting seed, in today's code | 25% | 20% | 2.3 and 1.4 |
| Lots that really repeat while a group is unchanged | **72%** | **40%** | 0 |

I expected the first row to be like the second. But lots hang on the patients' numbers in the index, and one new patient moves those. So a
lasting seed still gives new noise each night. Lots that do repeat leak more from two tables than today's do from sixteen, since the fresh
noise in the other groups is what hides the patient.

**The same stored table, until one patient in 20 is new.** That is sound while patients are only added and the catalogue stays. This was
reasoned, and not built, because two ordinary events need a table that is not the stored one.

| Event | Make a new table | Give none until enough patients are new |
|---|---|---|
| A patient is excluded, erased, or merged with another | Each event gives fresh noise. A hospital whose export loses someone on most nights is no better off. Keeping the old lots instead shows that patient's group, as above. | The hospital drops out of the model after each draw of cases, which is just when a model is built. |
| Another catalogue | The hub chooses catalogues, so one new synonym a night gets it a table a night. Counting on the old snapshot would stop that, but means keeping its notes. | A new edition has no model for weeks. |

**Left to try.** Keep the digests of the notes that the last table counted, and count only those of them that are still there, so that
new patients come in only by twentieths. Number patients by that list, so that the lots repeat for any catalogue. After a removal, draw new
lots, but only once or twice for each list, and then give none. The snooper must first show how many draws stay under 29%: eight gave 28.4%
across one patient in 20, and 33.6% across one. With so few tables, steps of 10 might do.

## Four a year

A node now gives the tables of four snapshots in a year, and then none. Hubs pull tables only to teach a new guide, and a trial's guide is kept
for the calibration that follows, so few should need more. It needs no list of notes, and no rule for exclusions or new catalogues: more tables of
one snapshot have the same lots. The sixteen tables that gave 33.6% now take three years, across which no hospital changes by only one
patient. The known issue stays, since nothing bounds the sum over many years.

Noise that is keyed to the cell was not built. It is the second row of the table above: what never averages out shows each change exactly.

## Faults of the pull and the build

| Fault | Now |
|---|---|
| A first `--guide` with no counts spent the cases' secrecy | It is refused before any node sees a case |
| With few givers, one liar held the pull for ten minutes | Two minutes, beyond twice the honest nodes' time. Under that, an honest hospital of 2 million notes would be dropped. |
| Eight liars' tables of 28 MB took a build to 110 s and 4.3 GB | 59 s and 2.4 GB, where honest ones took 37 s and 0.8 GB, in one run each on shared cores. Bounding only the rows left 3.0 GB, so outsized tables are cut too. |
| With 250 large hospitals the hub held 3.5 GB of tables, and froze while it pickled them | Each piece goes to its disk, and the worker maps the files. That was not run again at that size. |
| Each service made a puller, and only the last one heard the nodes | There is one for a hub |
