# Reading hospitals' own exports

## The problem

Release 0.1.0 read `id`, `text` and `patient` from plain files. Hospitals have FHIR bulk exports and
OMOP tables, so each would have written a converter, and each converter would have decided alone which
notes stand and which diagnoses are theirs. The plain readers also failed in silence. Run on 87e40e9:

| Input | What it gave |
|---|---|
| Three TSV rows, the first note starting with `"` and the last ending with `2"` | One note, under the first patient |
| Two CSVs joined, the second with a byte-order mark | Its header, as a note |
| Candidates as `I35.0,aortic stenosis`, with a header, in Excel's quotes, or in unmarked UTF-16 | Each line whole, as a candidate |
| A column `Candidate #4` | Nothing |
| An empty export after a good one | A new, empty snapshot |

## Which diagnoses label a note

`experiments/exports/labels.py`, on SMART Health IT's ten-patient sample (Synthea; 1,215 notes):

| A note gets | Labels | Share that the note's own assessment names |
|---|---|---|
| Its encounter's conditions | 555 | 100% |
| All of its patient's conditions | 33,819 | 1.7% |

So it is the visit. Synthea writes its assessments from those same conditions, so 100% shows only that
the join is right; real notes will agree less. Only 381 notes get a label, and the rest depend on
their text. Where a note or a condition names no visit, which OMOP allows, the day stands in. That
fallback is tested but not measured, as the sample never needs it. `Encounter.reasonCode` would label
696 notes, but it is the reason for coming, and not what was found. It is not read.

## Superseded is not withdrawn

The plain reading of FHIR is to keep only `current` notes. Counting statuses first showed that 1,202 of
the sample's 1,215 are `superseded`: Synthea marks all but each patient's latest so, and none has a
`relatesTo`. That reading would have kept 13 notes. A superseded note now goes only when its successor
is there, by `replaces` or as a current note of the same type and encounter.

`differential` conditions are dropped with the refuted ones, since they list what it might be.
`provisional` and `unconfirmed` ones stay, and weigh as "possible" does in a note. Dropping them would lose
the only label of a note whose text names nothing. The weight is a judgement, with no figure behind it.
They are marked with a `?`, as clinicians write it, so that `diagnoses` stays a tuple of strings. For OMOP we found no standard status for a refuted condition, so the source's own words are matched.

## The join

`experiments/exports/joins.py`: 2 million notes and 4 million conditions, with ids of 36 characters, on
a shared machine. Making the input takes 4.1 s and 32 MB of each row.

| | CPU | Peak memory |
|---|---|---|
| A dict of lists | 11.1 s | 885 MB |
| A temporary SQLite table | 20.5 s | 37 MB |
| Sorted arrays of 64-bit hashes (shipped) | 12.7 s | 261 MB |

The arrays' row also includes writing the notes to disk and reading them back, which the others would
need too. SQLite is the only one that is truly bounded, and is the one to return to at 20 million
notes. At 2 million the arrays fit under the indexer's own peak: 608 MB with FHIR, against 592 MB with
JSON Lines, at 5872b71. The chance that any two keys of such an export collide is about one in a million.
DuckDB was not tried, since every hospital would have had to install it.

The first plan was to read conditions first and then stream the notes. Deletions and `replaces` can
come after the note that they withdraw, and standard input can't be read twice, so notes are spooled.

FHIR takes 42 s to read, or 53 s gzipped, where JSON Lines takes 4. A profile is flat: reading and
decoding the JSON is a third, and the rest is spread over small Python steps.

## Reading in several processes

FHIR misses the target of 90 s for 2 million notes. In a profile of reading 200,000, taking in the lines is 82% and the
join the rest. Decoding JSON is only 6%, and splitting lines 8%. So decoding a block at once could win little, and was not built.
Nor was sending each parsed line to the parent, which would still fill the arrays and the spool: about a quarter of the profile.

`experiments/exports/processes.py` gives blocks of 4 MB to four processes. Each runs the whole shipped reader on its block,
and the parent joins their arrays in order and renumbers the rows. On 200,000 notes it gives the same documents. These are single
runs of reading and indexing 2 million, on a shared machine:

| | One process, machine overloaded | One process, machine busy | Four processes | Their CPU |
|---|---|---|---|---|
| FHIR | 112 s | 106 s | 85 s | 131 s |
| Gzipped | 126 s | 107 s | 82 s | 144 s |
| With Patient and Encounter files | 131 s | 117 s | 75 s | 138 s |

The load fell during the four-process runs, which is why the largest export looks fastest. An earlier commit on a quieter machine
took 92 s and 101 s for the first two rows. The parent's peak memory grew by 12 to 32 MB, and the workers' was not measured.

It wins by 20 to 35% and meets the target, but it is not shipped, because it is not plain:

- The merge must know every field of six classes. A field that is added later and not merged would lose withdrawals or links
  between patients in silence, and only in files of over one block.
- Rows hold Python's `hash` of ids, which only a forked process shares. Indexing runs beside a progress thread, where forking
  is unsafe, and a forked worker inherits the lock on the snapshots, which it could hold after its parent is killed.
- It still lacks errors' line numbers, pipes, the skipping of other resources' files, and unique ids for a visit's own conditions.

That is a high price for under a minute of a nightly job. Return to it at several times this size, and begin with a hash
that is the same in every process, so that workers can be spawned.

## Notes with no patient

No list of column names can find the patient, so the check is on the result: above floor 1, a note
with no patient is refused. The operator's word could have been an option of `node index`, stored in the
snapshot. It is a key in `node.toml`, checked whenever a snapshot opens, because that also covers a
configured `corpus`, a snapshot built elsewhere, a floor that is raised later, and snapshots from 0.1.0.

Those old snapshots are the hard case. Serving them with a warning keeps the leak. Counting all their
patientless notes as one patient is impossible, since format 2 keeps only a hash that doesn't tell them
apart. So they are refused, and the changelog has the step to take before upgrading.
`--skip-without-patient` exists so that one blank cell doesn't push an operator to the unsafe key.

## Ambiguous input stops the run

**An excluded id that names a patient and another patient's note.** Preferring the patient would leave
a labelled case in the index whenever the note was meant. It is an error, with an option for each kind.

**Stray quotes.** The merged row is valid CSV, so only its look gives it away. The first rule was "the
last line of the row has a row's cells". It failed on a properly quoted file in the tests, and would
fail on every multi-line note when the text is the first column. The second asked that the first and
the last line both look like rows. Rows merged again when a note held a tab or a line break, when rows
left off their last cells, and with bars for tabs. So for tabs and bars the rule no longer looks at
lines: a cell that has swallowed another row must hold a line break and that row's delimiters, and any
such cell stops the run. The price is that a properly quoted TSV whose notes have both needs `--quotes`.
For commas and semicolons that would stop nearly every file. The third rule there asked that every line
look like a row, with like ids and no space after a comma, and `ED-9` above `ED-11` got past it.

The fourth asks whether the cell's later lines start with the cells that come before its column, and
takes a comma for prose if a space follows it. `experiments/exports/stray_quotes.py` makes tables of the
NegEx kit's sentences, in five layouts. These are its counts with commas:

| Rule | Stray pairs missed, of 10,000 | Well-quoted notes refused, of 10,000 |
|---|---|---|
| Every line is a row, with like ids | 9,604 | 0 |
| Any line starts a row | 0 | 1,253, on notes of 10 sentences |
| Half of the lines start rows | 0 | 15, on notes of 2 to 20 sentences |
| The same, and every line is as wide as the header | 0 | 7 |
| **The same half, including the line of the other quote** | 0 | 10 |

The half rule refused a three-line note that d48cfc5 had read, with `Na 140,K 4.0,Cl 100` in the middle. Asking
every line to be a whole row cured that, and looked best in this table. But the table has no short rows and no
unquoted line breaks, and with either that rule merged patients in silence. The last rule still refuses
`1,"Cough` above `fever,chills",p1`, which d48cfc5 read: two rows with stray quotes have exactly that shape.

The refused notes hold the kit's report headers, with "161,JAlB6" in them, so a large export of such
notes needs `--quotes`. I nearly let a file with many well-quoted cells prove its writer honest. That would
spare the option, but two exports joined end to end would then mix patients in silence. `--no-quotes` is exact.

**A row's width.** Empty surplus cells were dropped, so a tab in a note made its second half the patient
whenever the last column was empty. Short rows hide the same shift: a row that lost one cell and gained one
looks whole. So a table of notes must have whole rows. I tried that for every table, and it refused
catalogues typed by hand and question files with a column for each candidate. Those may have short rows, unless
they also have a comma and a space outside quotes. A full row whose text took an empty cell's place, in a file
with no other sign, can't be found by any rule. A spreadsheet pads the header with unnamed columns to the widest
row, which hid the same shift. So a padded header counts as a short row, and an unnamed column must be empty.

**Lists.** Diagnoses hold commas, even with no space after them (`47,XXY`), so one comma proves
nothing. A list is refused if most lines look like columns, or any starts with a code and a delimiter.
Saving sample files in several hundred varied ways found three more silent misreads: titles above a
list's header, half of a quoted cell, and OMOP dates in a different form in each table. The first two are
now errors. Dates that don't begin with the year are reported and not used. A header in words that we
don't know still passes as a candidate.

**A collapse** is under half of the last snapshot's documents. Half is a guess. At first only documents
were counted, and an empty Condition file replaced 5,877 coded notes with none. Patients and coded
documents now count too. Both are read from the snapshot's arrays, so older snapshots guard the first run
after an upgrade, which new fields in the manifest would not have done. The price is that a collapse shows
only after the whole build.

[export-identity.md](export-identity.md) goes on to patients, versions and remembered exclusions.
