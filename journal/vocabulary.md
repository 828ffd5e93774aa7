# A vocabulary that rewords the question

## The problem

Nodes match words. On Phenopackets, an epoch calibrated on HPO's names covered 12.7% of the same patients in codes, and 91.9%
in HPO's own synonyms, while it claimed 95%. Calibrating on codes gave sets of 209 of 230, and on synonyms of 26 against 5.1.
"45M DCM, AVB, AF" matched nothing.

All sizes here are from `benchmarks/vocabulary.py` and [rivals.py](experiments/vocabulary/rivals.py): 40 hospitals, 1,995 cases,
1,198 held out, no list. Seeds 0 and 1 were used while designing, and seed 3 only at the end. Two calibrations on nearly the same
cases differ by up to a fifth in size, so a gap of a tenth shows nothing.

## Where it acts

| Option | Why not, or why |
|---|---|
| Map each finding after the reading | The reader has by then cut `HP:0001250` at its colon, and made "lack of sweating" an absent "sweating". Cohorts would also have to measure a reading, which a hub puts off until admission. Not built. |
| Send the vocabulary to the nodes | It changes the protocol and every fingerprint, and plug-ins would gain nothing. Not built. |
| **Reword the question into another question** | Everything after it is unchanged. Codes give the very text that names give, so they share a cohort, and the notes' names are read by the same rules. |

The compiled table is a field of the calibration, so its digest, replication, backups and `revert` needed no code. A case keeps
its own words, which identify it, and also its reworded ones as `as_read`. Storing those, and not rewording at each use, meant
that the guide, the cohorts and the replays needed no vocabulary passed to them. A bridge across a change of vocabulary asks each
member twice, as across catalogues. `explain` needed nothing, since it works from recorded replies.

Seed 3, with notes in names:

| Questions, with the vocabulary | Cases in names | Cases worded alike |
|---|---|---|
| Names | 5.14 at 97.4% | 5.14 at 97.4% |
| Codes | 5.14 at 97.4% | 5.14 at 97.4% |
| Synonyms | 5.08 at 97.4% | 6.14 at 97.7% |

The last cell is only just within a fifth. On seeds 0 and 1, names were 7% and 3% larger with the vocabulary than without. The
store has 0.4% of its findings under other names than this HPO, and the notes keep those.

A running cluster of 3 hubs and 10 nodes on three cores gave 9.90, 9.90 and 9.99 for names, codes and synonyms, at 98.5%, and
refused 8% as too short in each. Its median wait at 100 a second was 8.6 ms without the vocabulary and 9.2 ms with it, in one run
each. Folders of packets gave 15.4 at 98.7%, with none refused. Why those sets are larger was not looked into.

## Notes that use synonyms

The first guess was that rewording questions could only help. It hurts if the notes use synonyms, since a question then
loses the words that it shared with them. With notes and questions both in synonyms:

| | Seed 1 | Seed 3 |
|---|---|---|
| No vocabulary | 9.2 | 10.0 |
| Questions reworded | 15.1 | 17.4 |
| Questions in both wordings | 7.5, but 14.4 if the cases are in names | |
| Questions reworded, and notes replaced by their new form | 7.5 | |
| The same, sparing the diagnosis | 5.7 | |
| Each changed sentence of a note repeated in its new form | 6.2 | |
| **Each changed paragraph repeated** | | 7.3 |

Replacing breaks the names of diagnoses that hold a synonym, and took notes in names from 5.6 to 7.7. A node can't spare them,
as it indexes before it knows the catalogue. A repeated sentence could land under another heading and get another mark, so
`node index --vocabulary` repeats paragraphs. Questions in both wordings do nothing for codes.

## HPO's parents

Adding each present finding's parents does not pay. On seed 1, sets of 5.43 became 6.82 with parents in the questions, 6.37 with
them in the notes, and 5.12 with both. That last 6% is within the noise, and needs every hospital to index again.

## What went wrong in the wording

- HPO has one meaning for `RA` and `CP`, so "sats 95% RA" became rheumatoid arthritis and "CP on exertion" cerebral palsy. It
  lacks `AF` and `AVB`. A model-labelled list of usual short forms mends both, and a table outranks it.
- 14 of HPO's names deny the next finding of a list, such as "No social interaction", and 69 end a denial before them, mostly
  by a colon or "due to". Each name is now tried on the reader when it is first used, and is written in a form that does neither.
- "Mitochondrial" is a synonym of "Mitochondrial inheritance", and "skin infection" a broad one of "Cellulitis". A synonym that
  only begins its name must now end its item. Broad ones are only suggested: using them gave 5.61 against 5.52.
- The reader cuts some names in two, and a piece can be another term's synonym. A reading that was sent back would then
  change, so such a finding is marked `verbatim`.
- Marking a reading took 0.45 ms, more than rewording it. A cache of findings made that 0.01 ms.

`fastobo` reads HPO in under 2 of the 2.8 seconds, and needs no other package. FHIR goes through the catalogue's reader.
The stored form is a sorted list that is searched by bisection, so a hub builds no tree, and loads it in 23 ms.
