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

That left general hospitals' lists at 1.5 to 1.7 times the catalogue's size, and the target is 1.25.

## What a catalogue gives that a list lacks

For each kind of candidate in turn, I put the catalogue's scores in place of the list's. Figures from here on are by the real rule, on 40 general hospitals of seed 79, as the size with 3 stalled and the bound on a flood.
The first row is a design part of the way through the next table.

| The catalogue's scores, for | Share of a hospital's answers | |
|---|---|---|
| No candidate | | 11.0, 14.8 |
| Those that are linked rightly | 84% | 10.8, 14.5 |
| Unlinked names that describe the condition | 9% | 9.9, 13.0 |
| Unlinked eponyms that fewer patients than the floor mention | 4.6% | 8.4, 11.1 |
| All but those eponyms | 95.4% | 9.5, 12.1 |
| All | | 7.5, 9.7 |

So a catalogue mostly gives *which code an eponym is*. A hospital's notes don't say, or say it of too few patients to be used. With everything else perfect, that alone left 1.27 times.
A list can only guess better at such a name, and that is what the next steps do.

| Each added to the last | |
|---|---|
| Before | 11.4, 16.4 |
| An unknown name's sliver comes from scarce conditions, since a common one's notes would have used the name. Seldom used names link, and a missing word costs less. | 11.3, 15.8 |
| Three times that sliver. Eight times gave 11.5, 15.4. | 11.2, 15.1 |
| Less of it for a name that is like some others, and "disease" or "syndrome" makes none alike | 10.4, 13.7 |
| **It goes by the share of a name's words that no name has** | 9.9, 13.1 |

- Linking every seldom used name took miscoded siblings, and cost `synth` 4 to 7%. So it needs a word that only one condition has.
- With the sliver only for wholly unknown names, `synth` lost 8%: its small hospitals lack whole families, and know only "familial".
- In a test's hospital of seven conditions, an unknown name took nearly half of the support. So a hospital now imagines ten more. That came after these figures.
- The words of the notes that merely mention a name gained 1 to 2% at first, and nothing in the end. Four other blends gained at most 1%. Neither was kept.

Seed 78 was not tuned on. These are by `benchmarks/ramps.py`, after an honest calibration on 6,000 cases. The second row also has the rule that keeps surnames out of names.

| Lists of 50 | 3 stalled | Flooded | Covered under attack | Rare conditions |
|---|---|---|---|---|
| Before | 11.9 | 18.1 | 95.7% | 96.0% |
| **As it ships** | 10.3 | 14.4 | 96.0% | 95.0% |
| The catalogue's scores, cut to each list | 7.7 | 9.3 | 96.5% | 97.7% |

**So the target is still missed: 1.34 times, from 1.55, and 1.55 when flooded, from 1.95.** Before the last small change, the five small workloads' proxies moved by −5% to +5%. What is left needs the catalogue's codes.
Larger hospitals know more names, but were not measured.

## Cost and privacy

A familiar list of 50 takes 31 µs, and 21 by the profiles alone. Opening 4,000 notes takes about a second more.
A link reads the model and no note. The fit happens at opening, because a hub waits only about 8 s for a node's first lists, and 2 million notes take a minute. So a consortium with a catalogue pays for a fit that it never uses.

On 12 hospitals of 4,000 notes, the trained snoopers of `benchmarks/snooping.py --only lists` got 27.9% with one snapshot, and 32.0% with two. Against the profiles, on 40, they got 28.8% and 32.8%.
