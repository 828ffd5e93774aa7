# A reader that says what it did not understand

## The problem

`findings-1` follows cues through a text and always gives a mark. A pilot had 8 of 40 questions misread, and a tester's 250
model-labelled snippets had 28 of 470 checks wrong in silence. Each round had added cues for the reported inputs, and the
next found as many again. An epoch's cutoffs rest on its reader, so any change needs a reader with a new name.

## Options

| Option | Why it lost or won |
|---|---|
| A sixth edition of the cues | Its engine has no state for "can't tell", so each cue only moves the errors. Not built. |
| The old engine, with a second pass that vetoes | The veto needs a grammar of its own, which then is the reader, at twice the cost. Not built. |
| A grammar of clauses, with a third outcome | Chosen: `reading/clauses/`. The old engine still reads lines with boxes, and both share the cleaning of text, the table, the levels and the packing. |

A piece is leading cues, a name and trailing cues. A scope reaches each later piece as *in*, *out* or *unsure*, and an unsure one is
unread. A value needs the word before its test and the word after it to be on short lists of what is harmless. A doubtful age widens
the span of ages, and the existing rule that all ranges must agree does the rest.

Unread words go in `unread`, and not in `reading` with `understood: false`. So a reading that is sent back still gives the nodes the same bytes.

Nodes are told `findings-1` for both readers, since it only names the packing, and nodes of 0.7.0 know no other. A calibration that
rescores only some members keeps the others' reader. The guide's model now reads by its epoch's reader too.

## What was measured

All labels are model-labelled. Each row is the first run on a file that the reader had not been tuned on, with the tester's judge. After
each of the first four, I mended the kinds of error that it showed. I wrote all but the tester's file myself, knowing the design, so they are no independent sample.

| File | Checks | `findings-1` right, wrong | `findings-2` right, flagged, wrong |
|---|---|---|---|
| The tester's (I had seen 16 of its 250 lines) | 470 | 89.8%, 6.0% | 94.3%, 2.8%, **1.7%** |
| Half of my first, written before the reader | 184 | 78.3%, 19.6% | 95.1%, 3.8%, **1.1%** |
| My second, written to find words that the lexicon lacks | 193 | 80.3%, 18.1% | 88.6%, 3.1%, **8.3%** |
| My third | 131 | 83.2%, 16.0% | 92.4%, 4.6%, **3.1%** |
| My fourth, in more ordinary wording | 126 | 87.3%, 12.7% | 97.6%, 2.4%, **0%** |
| All five | 1,104 | 85.2%, 12.3% | 93.6%, 3.1%, **2.7%** |

So the target of 85% right is met, and that of 1% wrong is not shown. A few more kinds of doubt were added after the last file. After tuning, the tester's file has 1 wrong of 470.

A second tester then wrote 120 snippets before reading the reader's code, though after the manual, and ran each reader once through a real hub.
These figures are of the reader before [its cues were mended](bugs/cues-reached-too-far.md), which changed none of those snippets' readings.

| 234 checks | Right | Flagged | Left as plain words | Wrong in silence |
|---|---|---|---|---|
| `findings-2` | 224, 95.7% | 4, 1.7% | 2, 0.9% | **4, 1.7%** |
| 0.7.0 | 209, 89.3% | 3, 1.3% | 6, 2.6% | 16, 6.8% |

That misses the target of 1%, on a small sample. Aimed probes then found four kinds of wrong mark that 0.7.0 did not make, which are not in these shares.

## What failed

- **"Present" is still the default for unknown words.** The second file showed it: `Rash has disappeared`, `Boss has TB`, `Zero fevers`.
  No list of harmless words can cover the names of findings. What helped was to close the structural holes: the subject of "has" must be
  the patient or a part of them, an unknown sign before a word is a doubt, and a name of over three words is not bare. Tense is still unread: `Had glandular fever at university` is present.
- **Strictly bare lists cost Phenopackets 41%** (11.0 to 15.5 with no list), since `no seizure, high palate, ptosis` was unread from `high` on.
  A long list that opens its own sentence, after the present findings, may now have adjectives. That and `failure to thrive in infancy` gave 11.0 again.
- **Chatty text lost most.** Banking77 went from 10.1 to 14.9, since `is it possible to`, `pending` and `my friend` were taken for cues.
  Cues now act only on a bare name, or where a subject can stand. That gave 11.3, and later doubts took it to 11.9. With lists of 50 it went from 6.3 to 10.7,
  since the few questions with nothing scored move the cap.
- The first version took twice the old reader's time. A splitter whose every branch starts with one fixed character, and a short way for items with no cue, won part of that back.
  Timed alternately three times, a new question takes 20 to 55 µs more (13% to 80%), and one whose items were met before 4 to 33 µs more. So "no slower" is not met.
- On NegEx's held-out half, F1 was first 0.962 against 0.981, counting unread as missed. I looked at its errors and mended one (`can be seen`), so 0.972 is not a blind figure. Both readers have 4 wrong in silence.

## Not done

Notes still use the old rules for values and denials, so that snapshots and fingerprints stay as they were. Only the blood count at
one month was corrected in the table, from the tester's sources. Its other ranges are still unchecked.
Switching notes over is two names in `values/in_notes.py`, but the same notes would then give another fingerprint.
