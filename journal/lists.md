# Lists with no catalogue

**Decision:** a hospital fits one model of its *own* diagnoses when it opens a snapshot, and links each of a caller's candidates to those by name.

## The problem

A list got only the profiles. Where notes have bare codes, a name finds a few mentions and no labels, so general hospitals kept 43 of 50 candidates. The same lists, cut from a catalogue's scores, kept 8.
Figures here are the [proxies](counted-scorer.md) for 8 hospitals of seed 79, as calm / attacked, by `experiments/counted/lists.py`. "General" has 50,000 notes.

A reply must be a fixed function of the question and its list, and new candidates must stay cheap. That ruled out three designs before any was built.

| Design | Why not |
|---|---|
| A node fits the names that it has been asked about | Its scores would change within an epoch. |
| The hub makes a catalogue of the calibration's lists | Every calibration answer would be known, and some live ones not. Names alone also gave only 25 / 40. |
| Counting each candidate's patients when it is first asked | Rare conditions need their look-alikes, which would have to be found anew for each list. |

## What each step gave

| On general hospitals | |
|---|---|
| The profiles | 43.3 / 49.0 |
| An own model. A candidate is the condition with the nearest name, or else a linear mix of near ones. | 19.8 / 38.0 |
| Of the names that have all its words, it is the one with the most such patients, and one code of a note is main | 17.8 / 34.2 |
| An unknown candidate sums shares of *chances*, with the evidence to the power 0.8 | 14.6 / 29.6 |
| ... and to the power 1 | 11.9 / 24.7 |
| The same in C, with the catalogue's blend | 12.3 / 25.8 |
| **As it ships**, leaning more on the profiles | 12.5 / 26.9 |
| With every link right | 9.8 / 16.8 |
| The real catalogue | 8.2 / 12.3 |

- **Cosines chose miscoded siblings.** A rare code whose notes are mostly a common sibling's has a cleaner copy of that sibling's name than the sibling has.
- **A linear mix was the wrong idea.** An unknown name is not halfway between its lenders. It probably *is* one of them, under another name, so chances must add. An eponym that no note
  has then takes a sliver of everything. Capping its shortfall instead gave 12.1 / 30.0, and doubled the sets of `synth`.
- **What is left is names.** In one hospital, 7% of answers had patients, but a name that under 3 of their assessments use. No rule can learn that from the notes. Sixteen shares a candidate, and one for all
  the rest, did about as well as a dense vector. Eight cost 5%.
- I expected the assessment's words, left in a case, to be why a catalogue of bare codes gave 15.5 / 29.3. Cutting cases at the heading gave 16.5 / 31.2. It was comorbidities that happen to be
  coded first. The cut stays, since a question has no plan.
- Taking each note's likeliest code by its odds of being first took `comorbid` from 14.6 to 26.0, though a bug in reading names was confounded with that. What ships moves the label only where a
  comorbidity comes before a code that is not one. It reads no catalogue, so catalogues use it too: theirs went from 11.4 / 26.5 to 8.2 / 22.2 on these lists, with the new blend.

| Lists in small hospitals | The profiles | With the catalogue's blend | **As it ships**, with [slips](slips.md) | The catalogue, before these changes |
|---|---|---|---|---|
| `comorbid` | 19.6 / 37.9 | 7.0 / 17.6 | 7.9 / 24.0 | 11.4 / 26.5 |
| `uncoded` | 7.7 / 29.7 | 4.3 / 14.3 | 4.8 / 17.6 | 4.7 / 13.6 |
| `templates` | 12.3 / 41.8 | 6.2 / 25.6 | 6.5 / 29.9 | 6.1 / 24.7 |
| `shorthand` | 19.6 / 43.4 | 11.1 / 29.4 | 7.0 / 23.5 | 13.1 / 32.1 |
| `synth` | 4.9 / 15.8 | **6.2 / 19.6** | 4.9 / 14.0 | 5.8 / 9.6 |

On `synth` the own model did harm. With 40 hospitals and the real rule, the profiles gave 4.8 stalled and 7.4 attacked, and the model 5.8 and 11.4. Most of its candidates are under the floor, and profiles borrow better for those.
A blend near the one that ships gave 5.0 and 7.5. It costs the other kinds up to 40%, and I took that so that no workload is worse than it was.

**The target is missed on general hospitals.** By `experiments/counted/forty.py`, on seed 78, lists give 13.0 stalled where the catalogue's scores give 7.7. Larger hospitals know more names, but were not measured.
Next I would find a candidate's code by its exact mentions, and take an own condition's name out of its cases.

## Cost and privacy

A familiar list of 50 takes 31 µs, and 21 by the profiles alone. Opening 4,000 notes takes about a second more.
A link reads the model and no note. The fit happens at opening, because a hub waits only about 8 s for a node's first lists, and 2 million notes take a minute. So a consortium with a catalogue pays for a fit that it never uses.

On 12 hospitals of 4,000 notes, the trained snoopers of `benchmarks/snooping.py --only lists` got 27.9% with one snapshot, and 32.0% with two. Against the profiles, on 40, they got 28.8% and 32.8%.
