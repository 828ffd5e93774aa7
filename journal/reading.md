# Reading clinical text

## The problem

A mention was a candidate's exact words in a row. So "no evidence of pneumonia" and "family history of
breast cancer" supported those conditions, "gallstones" did not support gallstone, and "all results" supported
ALL. Three facts limited the fix. A hospital indexes 2 million notes in 90 s, of which 38 were spent. The
candidates are not known when it indexes. And a question may cost no more than it did.

## One byte for each word, and names later

Each word is stored as a term with one byte of marks, and names are matched against those later.

My first design gave each word one context. That fails on names with a cue inside: in "triple negative
breast cancer", "negative" reaches back to "triple", and in "migraine without aura", "without" reaches
on to "aura". So a word has two contexts, one from earlier words and one from later words. A name takes the
first from its first word and the second from its last. Cues within a name then can't touch it, with no
list of exceptions. On Banking77, CLINC150 and Phenopackets, whose labels include "card not working" and
"with or without", all 31,470 notes mention their own label with full weight, and no other.

A name could at first span a full stop wherever it had punctuation itself. That let a caller pick out a few
patients with a candidate such as "asthma, Blood samples were sent". Sentence ends now have a bit of their own. To
find room for it, the two contexts share five bits. That alone left Banking77's "reverted card payment? T053" with
no mention anywhere, so a name of several sentences stands for its longest.

## Speed

`experiments/reading/ways_to_read.py`, in CPU microseconds for a synthetic note, on a shared machine:

| Way | Time | For 2 million notes |
|---|---|---|
| The old splitting and numbering, with no stems or cues | 5.6 | 11 s |
| A regular expression for the tokens of each note, with stems cached | 45 | 90 s |
| That, and another for the cues of one or two words, with no scopes yet | 185 | 370 s |
| **`str.split`, a cache from each chunk to its packed tokens, and the cues in C** | 6.9 | 14 s |

All the rules about characters stay in Python, since they run once for each distinct chunk. The price is
that a chunk's tokens can't depend on its neighbours. "B 12" is therefore handled on the name's side, as
another spelling, and "non" is split off every word so that it needs no joining.

The cache is the weak point. A miss costs 5 microseconds, against 0.12 for a hit. On 9 million words drawn from a
Zipf vocabulary of a million, a cache of 100,000 chunks gave 1.9 microseconds a word, and one of 2 million gave 0.83,
where the old splitting took 0.28. So indexing uses the large cache. A tokeniser in C would close the gap,
and was not built.

## Stems

Snowball alone was worse than the old stemmer in one way: it takes "-itis" for a suffix, so that a hepatic
cyst mentions hepatitis. The same script tries 10 pairs that should match and 9 that should not. I chose them
to show the faults, so they are no fair sample.

| Stemmer | Wrongly apart | Wrongly joined |
|---|---|---|
| The old one | 8 | 1 |
| Snowball | 4 | 9 |
| **Snowball, but "-itis", "-ism" and short words stay whole; British spellings and Latin plurals first** | 0 | 2 |

"Depressed" and "depression" are still joined. PyStemmer is held to one minor version, its version is in
every fingerprint, and a test fails if a reading changes while the rules keep their number.

## Acronyms

Requiring capitals for every acronym loses "gerd" and "copd" in hurried notes, and loses every name in a
catalogue that is written in capitals. Both matched before. A test of whether the letters can be pronounced would
still lose "gerd" and "gout". So there is a list of about 400 everyday words, and any two letters count as one. An
acronym that spells a word outside the list matches that word, as it did before.

## Negation

The NegEx kit was split by a hash of the sentence before anything but its first line was read. The held-out
half was run after the cues were fixed, and no error in it was looked at.

| Cues | Tuning half, F1 | Held-out half, F1 |
|---|---|---|
| As first written (e002714), before seeing the kit | 0.961 | 1.000 |
| After tuning, and after 145 sentences written to break them (b1e319d) | 0.981 | 0.995 |

So tuning gained nothing that the held-out half can show. The figures flatter: the kit is famous, the cues were
written by a model that has surely met its vocabulary, and it has few ways of saying no.

The sentences written to break the rules were far more useful. The rules disagreed with 56 of them at a point
when the tuning half scored 0.981, and with 7 afterwards. Two faults were of a whole kind. Those
sentences found the first, and the tuning half found the second:

- A word that ends a negation also ended the one that governed it: "never been *diagnosed* with", "no *concern
  for*", "not *currently*". Now nothing closes a scope until that scope has met a word that is no cue.
- The longest cue wins, but the earliest start wins first. "Is negative", which acts backwards, swallowed half
  of "negative for", and so "the film was negative for pneumonia" was affirmed. I made that mistake a second time
  with "work-up was negative", and the harder synthetic notes caught it. Any new cue that ends with another's first
  word needs the combined phrase too.

Phenopackets lists each case's present and absent findings, which gave a third check. Of 126,149 absent findings,
120 were not read as negated, and of 89,903 present ones, 506 had a word in some other context, most of them fairly
("feeding difficulties in infancy"). Letting "absent" and "lack of" negate what follows tripled the second count: "absent speech" is a
finding, and "no absent speech" would have looked the same. So "absent" acts only backwards, and "lack of" ends at a comma.

NegEx limits a scope to a few words. That would have lost most of Phenopackets' lists, which run to 100 items, so
scopes here have no length. Weak cues ("not", "without") end at a comma, unless the list goes on to an "or".

The weights of 0.5 for a possible condition and 0.25 for a past one are guesses. No data here could set them.

## Bounding the work

Python sorts a run of combining marks by insertion, so one question cost 2 s. Capping runs in the input is not
enough: we drop joiners between decomposing and composing, and that makes new runs (117 ms). Both steps now take a
long run in pieces of 32. The old and new `words` agreed on 1.16 million texts: three public sets, every code point
and random strings from each block.

CPU ms on a snapshot of format 2, from `benchmarks/costly_text.py`, one run each on a shared machine:

| Text | Question, before | After | 50 long candidates, before | After |
|---|---|---|---|---|
| Combining marks | 2,042 | 5 | 6 | 0.2 |
| Marks between joiners | 117 | 3 | 0.6 | 0.1 |
| U+FDFA, which decomposes to four words | 37 | 13 | 73 | 9 |
| Unseen words | 10 | 7 | 17 | 0.5 |
| Chinese characters | 33 | 12 | 46 | 4 |

"After" for candidates is the worst of 1,000, 300 and 60 characters. A costly question is still 30 times an ordinary one, so
a token's rate limit still matters. I bounded distinct words and not length, so that prose is read to its end.

A later change showed that the fault is of a wider kind. When the scorer moved to profiles, 50 long candidates of
unseen words cost 24 ms again, since each name was read word by word, twice. Fifty new names made of words that the
notes have cost 115 ms, on 1.5 million notes. The benchmark has that case now. Run it after any change to the scorer.

## Forms

`Asthma: No Gout: Yes` was read backwards, since "no" acts on the next word if there is one. The hard part is that
`Lungs: no wheeze Smoker: yes` has the same tokens. An answer is therefore a word with a prompt before it, and after
it punctuation or another label. A label is a run of words up to a prompt, with an answer after it or a capital at
its start only. A box may come before its label or after it, and the line's last box tells which.

More cues could not do this, as a cue sees only its own words. A regular expression over each note costs several
times the whole reading (see "Speed"). So answers are bits of a token's shape, and `forms.h` runs only at a token that
has one. Only `[ ]` spans two chunks, and it is joined beforehand. That search is most of the added cost.

| CPU microseconds a note, least of 40 alternating runs, twice, on a busy machine | Before | After |
|---|---|---|
| Synthetic notes | 7.1, 6.4 | 7.3, 6.5 |
| Ten sentences of the NegEx kit, which has many brackets | 22.8, 21.4 | 23.8, 23.4 |

The kit's F1 stayed at 0.995 and 0.981. Of 33,744 texts from the kit, a FHIR sample and three public sets, two were
read differently: the "(x)" of "set timer for (x) minutes" is now a box.

## Markup

HTML gave a blank line between any two blocks, and a blank line ends a section, so "Family history" covered one item.
With no blank lines it would cover the rest of the note. Now one comes before a heading, and after any element that
holds several lines. Sibling paragraphs under a heading stay in its section: the page doesn't say where that ends, and a
relative's disease taken for the patient's is the worse mistake. Escapes are undone before HTML is parsed, since a `\n`
between two items would otherwise be a line of text. So both happen when a note is indexed, and not in the reader.

Python's parser takes quadratic time to close a page with unfinished tags: 87 s for 90 KB. What is left unparsed is
now taken as text.

## Notes that the rules had not seen

`experiments/reading/unseen_layouts.py` has 67 model-written notes, written after the rules and meant to strain them.

| Read rightly | Old rules | First run | After mending what it showed |
|---|---|---|---|
| Forms, of 30 | 8 | 18 | 21 |
| Prose that resembles forms, of 10 | 10 | 10 | 10 |
| HTML, of 18 | 5 | 11 | 14 |
| Escapes, of 9 | 0 | 7 | 8 |

Only the first run is a fair test. The rest are ambiguous (`Epilepsy: 0`, `-epilepsy`, `○`, which is also a bullet), or need
more than a line's tokens: a style sheet, a table's columns, or choices that come before their label.

## Blanks, zeros, RTF and labels in tables

**Blanks.** Taking `N/A`, `-` and `unknown` for a "no" would reach back over the whole label, and lose the stroke in
"Stroke onset: unknown". "Stroke NIHSS: 0" had that fault already, and a list of five words such as "score" had patched it.
Scales can't all be listed. So a blank or a zero marks only its label's last word, which is where a name takes its later
context from, and the list is gone. The price is that "Stroke this year: 0" is now present. "Cause of stroke" ends with the
name, and still needs a cue.

**Labels.** A label that covers several rows is written again on each. Making it a heading was considered and not built: its
colon, or the blank line after its rows, would end an outer "Family history" section. Repeating would affirm a condition
that has "No" on one row and a remark on the next, so such a label is not repeated. Nor is a label repeated on each line of
one cell, where it would break up that cell's own headings.

**RTF.** striprtf has no dependencies. It keeps struck-out and hidden text, and drops whatever follows the last brace, so such
notes are left out and reported. Cutting struck-out runs beforehand would have needed a second parser.

**Titles in a catalogue.** No strict rule tells "Cardiology" from a condition. A first line is refused if it has a sign of a
title that no other line has, so that a list of "Prion diseases" and "Liver diseases" still loads.

## A minus after a finding

`fever -, cough +` was read as a fever. The earlier reason for leaving it was that a dash after a word may be punctuation. But no punctuation stands
alone before a comma, or at the end of each item of a list in which others end in a plus. `reading/trailing_signs.py` rewrites just those as `(-)`, for questions only,
since notes' rules are part of every fingerprint. A blood group's minus stays. This was the last change to `findings-1` before its release.

A chart's `fell 3/4` went to hospitals as a grade, while `wheeze 3/7` was dropped as a date. No rule can tell those apart, so neither is decided now:
the pair of numbers is taken out, and the finding is asked without it, unless it follows the name of a scale.
