# Snapshots of format 2

Format 2 had a scorer of its own, 880 lines with its C, and a second set of privacy rules to keep sound. Keeping it
also meant that old snapshots would never gain from a better scorer.

## What format 2 holds

Its `words.bin` has every word of every note in order, as numbers in a lexicon, in lower case and with no accents or
punctuation. Passages are in a seeded shuffle that can be undone, and a long note's passages overlap by 50 words, so they can
be joined again. Each has the CRC-32 of its patient's id. The manifest's digest covers exactly these, so the migration can prove
that it read what was indexed. The postings follow from them, and are not read. There are no ids and no coded diagnoses.

## Negation with no punctuation

A cue such as "no" acts to the end of its sentence, and a migrated note is one sentence. So "no fever ... diagnosis gout"
denies the gout. The alternative is to count every word as present, as 0.1.0 did.

Mean set size as no attack / flood, by `benchmarks/set_sizes.py`, for 10 hospitals of 8,000 notes at floor 5. The notes are
those that `concordance synth` wrote by default at 057839a, with negations, histories and some codes. Version 0.1.0's own indexer
wrote the snapshots. The migrated rows use the profile scorer of 057839a. Each is one draw, with coverage of 98% or more.

| | Lists of 50 | No list, of 500 |
|---|---|---|
| Format 2, by its own scorer | 5.7 / 19.1 | 7.8 / 72.7 |
| Migrated, with cues read as usual | 6.0 / 7.3 | 10.0 / 16.5 |
| **Migrated, with every word present** | 5.6 / 6.4 | 7.1 / 9.3 |
| Indexed again from the notes | 4.5 / 5.5 | 5.7 / 7.6 |

Every word is also marked as possibly in capitals, or "chf" would no longer match the name "CHF".

## Where the new index goes

It goes in a folder inside the old snapshot. Replacing the snapshot would save disk, but `doctor` or `node score` from a new
version would then pull the files from under a running old node, and there would be no way back. With a folder inside, the
snapshot keeps its number and its age, one rename finishes the migration, and retiring the snapshot deletes both.

The migrated notes have made-up ids. They are therefore not given to plug-ins or to the check of exclusions, where they would
match nothing and so pass.
