# Reading a question once, into findings

**The problem.** Each node read a question's text, and no caller saw how. `No fever, terrible cough` denied the cough. Each
release added cues, and refusals for what the cues still got wrong. Those refused sound questions, and three typos such as
`sin rash` refused a file of 10,000 cases. A misreading that cases and questions share keeps the average at 95%, but fails
the patient whose question it is.

**The design.** The hub reads the text into findings, the answer shows them, and a caller may send them back corrected.
What nodes get is made from the findings alone, so the reading is the whole truth about what the built-in scorer saw.

## Decisions

**A question stays one string.** About a hundred places store, hash, fold or compare a question: cases, copies, the guide's
secrecy, confirmations, the audit record. A second field would have had to reach each, and one that was missed would have
taken two patients for one. So findings are folded into a strict text as a request is decoded. JSON was the first choice for
that text, but its keys count as words in the tests for copies. The client unfolds it again, so that a hub of 0.6.0 refuses
findings, and never scores them as text with a claim of 95%.

**Each member has a reader, and not each epoch.** With one for the epoch, a single node that claimed to be 0.6.0 could have
kept everyone on the old rules, and rows that a calibration keeps would have needed a special case. As a field of the member,
it makes a changed reader a changed scorer for replays, rows and bridges. No fingerprint changes.

On the link, the reader's name follows the fingerprint. A new field would have been skipped by a node that was rolled back,
which would then have scored the text. This way it knows no such scorer, and declines.

**Text beside findings is not read by the hub.** Merging the two would be a guess about which words a finding corrects. At
first nodes got only that text, with the packed findings. A caller could then have hidden from a hospital's record what it had
asked, so the findings' sentences now follow the text.

**Plug-ins get plain text.** A subclass of `str` that carried the findings would have reached a wrapped built-in scorer. But it
breaks encoders, and a plug-in that caches by text would have mixed two readers. The model scorer is ours, and takes both.

**Nodes get terms, and not words.** A finding is a run of terms with one mark, which is what the scorer's loops and a clause of a
fitted model already were. Values, short forms and vocabularies can become terms at the hub, under a new reader's name.

**Notes keep their rules.** A new edition for them would have changed `READING_RULES`, and so plug-ins' fingerprints.

## What each part does to sets

These are sizes at 95% by the nodes' mean chance, on the splits that were used for tuning
([the script](experiments/findings/readers.py)).

| | Phenopackets | Banking77 | CLINC150 |
|---|---|---|---|
| Nodes read the text | 1.88 | 15.95 | 12.86 |
| Findings, with every mark counted | 1.91 | 15.28 | 12.84 |
| Without what is a relative's or sought | 1.91 | 17.21 | 17.00 |
| The same, once `if` is no cue | 1.91 | 15.41 | 13.09 |

The third row was a surprise. `if` caused nine in ten of the findings that were dropped. In a note it starts advice, but in a
question it is mostly the complaint, as in `worse if he lies down`. Listing what was dropped also showed
[a sodium that was taken for a blank](bugs/sodium-was-a-blank.md). `exposure to` and `contact with` stopped being cues for the
same reason. Leaving out `past` changed nothing on these sets, which have no histories, and it was not tried on others.

## Before and after

The general hospitals are 40 of 30,000 notes, seed 311, with 4,000 cases. Their sizes were not looked at until the reader was
final, though their questions showed the sodium. The public sets are dealt with seed 7, and tuning used 0. The attack is the worse of `honest` and `zero` in
`benchmarks/ramps.py`, or the worst row of `benchmarks/guide.py`.

| Data | Worst attack, before | After | Least coverage, before | After |
|---|---|---|---|---|
| General, five splits | 66.4, 68.3, 67.7, 78.3, 57.9 | 67.7, 65.6, 65.3, 76.0, 51.9 | 96.3% | 96.2% |
| Banking77, with a guide | 31.4 | 30.2 | 97.0% | 96.7% |
| CLINC150, with a guide | 58.3 | 52.6 | 95.9% | 95.7% |
| Phenopackets, with a guide, four draws | 9.7, 5.0, 5.2, 9.8 | 15.8, 4.9, 5.5, 10.6 | 94.9% | 95.1% |

**Phenopackets' worst row grew in three draws of four.** With honest teachers its sets went from 2.8 to 2.8 on average. The
first draw's rows differ between the readers in both directions, so this may be noise in the largest of 34
rows. No cause was found. With no guide the worst attack fills every public set, before and after.

On NegEx the new cues get the same 6 of the kit's sentences wrong as the old, with an F1 of 0.981 on the tuning half and 0.995 on
the other (`benchmarks/negation.py --questions`).

## Cost

The machine was busy, so these are processor times, and rough. Questions had 32 words.

| | Before | After |
|---|---|---|
| A node, for a batch of 1 (`benchmarks/node_wakes.py`, both trees at once, four runs) | 571 to 656 µs | 471 to 512 |
| For a batch of 3 | 698 to 838 | 560 to 633 |
| For a batch of 60 | 2,907 to 3,004 | 2,302 to 2,515 |
| The scorer alone, with warm caches | 40 | 32 |
| The hub, for a question | 14, for the refusals | 53 to 84 |

So 40 nodes save 0.3 to 4 ms a question between them, and the hub pays about 0.05. Its reader is Python with a flat profile, and
would need C to go much faster.

The first version took 0.7 s over 20,000 ligatures, on the hub's loop, and read questions that were then shed. It now reads after
admission, cuts long runs so that all are cached, and stops at 4,000 words. The worst text found takes 70 ms.

## The upgrade

Three hubs and seven nodes of 0.6.0 were upgraded one at a time. Each node's levels for 40 questions stayed exactly as they were
until a calibration. One with four old nodes changed only the three new ones' levels, and upgrading those four changed nothing
until the next. A node that was then rolled back was missing.

A stored epoch now takes wording that its hubs had refused, and its nodes misread that as they always would have. Its answers show
that reading, by the old rules. Keeping the refusals for those epochs alone would have kept all their code.

## What could not be mended

- `No history: fever` and `no significant PMH positive for fever` each have a test that wants the fever denied, and one that wants it
  present. A cue for the second broke the first. Only the asker knows.
- `Absent` denies only a listed symptom. `Absent reflexes` and `Absent speech` are findings, and notes have them as present.
- A comma ends a denial only before words such as `terrible`. `severe` and `persistent` start the names of denied findings.
