# One person counted twice, in a FHIR export and a table

**Found by** the tester of clients. Beside an export, a table of letters named patients by their record numbers.

- Three people passed the privacy floor of 5: a word of theirs gave their diagnosis a support of 1,007, against 145 with the export's ids.
- Of 100 drawn cases, about half kept the name that the Patient resource gives, and 11 to 14 people were drawn twice.
- Where a record number was also another record's id, 10 of 10 excluded patients' letters were indexed.

**Cause.** Only the exclusions heard the export's names, and they took a doubtful name for the id.

**Fix.** `files/other_names.py` holds the other sources' notes until the export is read, and gives them the export's ids. The floor, the draw
and the exclusions then see one person. The second reading and its bookkeeping are gone, and a pipe works. A doubtful name is read by the
scheme that has all the source's other known names, or else refused. Joining both readings was not built: in two overlapping ranges of
numbers it chains many people into one. The tests are in `tests/files/test_other_names.py`, and both of the tester's scripts pass.

**Cost.** Beside an export, plain notes take their own size on disk during the run. The time was not measured. A source that was indexed
before may now be refused.

**What remains.** A record number that is another record's id is not remembered, since that would exclude the other record. So such a
table must be indexed with its export. A table by record numbers is misread if every number is also an id, and some are missing from the
export's identifiers.

## A merge that drops the drawn record

Suspected by the same tester, and reproduced. `node cases` remembered only `Patient/old`. A later export with no such record and no link
had the notes under a new record, which carried the old record number. The draw now also remembers linked records, and a SHA-256 of each
identifier that nobody else has. The digest keeps national numbers out of sight, though a short one can be found by trial. Earlier
versions report the digests as ids that match nothing. Patients drawn earlier, and operators' lists, have only the names that they had.

## What the fix broke

**Found by** the tester of the readers' fixes, with ids 1 to 300 and record numbers 101 to 400. A draw by 513d878, or from an export with no
Patient file, remembered the letter's `114` as `Patient/114`. The letter now came out under its owner's id, so 30 to 36 of 60 drawn letters
were indexed, silently.

The filter now hears of such a name, and leaves out its owner as well. A digest of the record's identifier shows that the draw meant
the record, and spares them. The owner is not remembered, since each night would then exclude one more person along the chain. **Cost:** with
overlapping numbers, an older draw or an operator's `Patient/114` takes up to two people out of the index, and the run counts the second's notes.

One record number on two records stopped the whole run, and the error's advice did not help. Only the table's notes under it now go.
The shrink guard may still stop the first run that joins two sources' patients, as 600 become 299, until `--allow-shrink` is given.

## The two that remained, tried

**A table that comes alone: fixed.** An excluded patient's number that is another record's id is now remembered, as `Borrowed/1100`, by
`node index` and `node cases`. A run leaves out the notes under it, unless its export has a record with that number, and so says who is who.
A stored snapshot is not checked for it, since there the name is the other record's. Earlier versions report it as an id that matches nothing.
The tests are `test_i3_their_number_stays_excluded_when_the_table_comes_alone` and the two above it. Two older tests listed what is remembered,
and now list this too. **Cost:** in a run with no such record, the other person's notes under that id go as well, and are counted.

**Numbers read as ids: tried, not kept.** The attempt also refused a doubtful name if a second scheme had 90% of the table's names.
`experiments/last-reads/compare.py` makes 360 tables of 100 among 300 patients, half by id and half by number. Ids run from 1, numbers from
1, 11 or 101, and 0, 2 or 20% of records lack their number.

| | Right | Refused | Somebody taken for another |
|---|---|---|---|
| Now | 202 | 119 | 39 |
| With the rule | 122 | 217 | 21 |

It refused 80 sound tables to stop 18 wrong ones. Of the 39, 38 have numbers from the very range of the ids, where a table of ids has the same
bytes, so a rule that refuses one refuses both. The change is in `not_kept.patch`, beside the script.

## Drawn letters joined a calibration

**Found by** a tester, whose script was lost: a snapshot with the letters of 226 of 226 drawn patients took part in a calibration. All nine
pairs of sources (table, export, both) for an index and a draw were tried again, and three failed.

| Indexed | Drawn from | Cause |
|---|---|---|
| Both, or the export | The table | The draw lists record numbers, and the snapshot had only the export's ids |
| The table | The export | The draw lists `Patient/7` and a digest of `SYSTEM\|VALUE`, and the table has the bare value. A new index of the table kept them too. |

With overlapping numbers a large draw barred the snapshot by luck, through a stranger's id. A draw of one did not.

**Fix.** A snapshot keeps digests of its patients' other names in `other-names.json`, which the check, a `corpus` and the shrink guard all use.
One with no such file is checked as a source is. A draw also remembers a digest of each identifier's bare value, which leaves out notes under
that name unless it is a record's id in the run. Barring every snapshot at a draw was weighed, but a `corpus` is indexed again from its
snapshot, and so needs the names. **Tests:** `tests/node/test_stored_names.py`.

**Cost.** One SHA-256 for each name in an export, which was not timed. The list of exclusions is longer, in the same format. A snapshot from an earlier version has no
names, so it is not found to hold the export's notes of a patient who is drawn from the table alone. If its ids overlap drawn patients' numbers, a
`corpus` drops those records too until it is read again.

## A second index dropped strangers

**Found by** the same tester, and reproduced with the same figures: 240 patients of 300, and then 180. A list of 60 record numbers was remembered as
`Patient/241` and so on. The next run took those for a doubtful draw's, and left out the owners of the numbers 241 to 300.

**Fix.** With each `Patient/` id that a run learns, the node remembers its digest, which says that it is no such doubt. Sparing every record that a listed number
names was rejected, since a doubtful draw lists both kinds, and a drawn letter would return.

**What remains.** All of it errs towards leaving out, and needs numbers from the range of the ids. A draw from the table alone excludes the records with those ids,
and a table that is indexed alone loses the letters under a drawn record's id. Each cost 7 to 13 strangers for 20 drawn of 100.

## An export that lacks the excluded record

**Found by** a tester of the operator's tools, in two forms.

**Notes that name their patients by identifier.** With the Patient file missing from a later export, 20 of 20 drawn patients were indexed again, as in 0.3.0.
The digests of bare numbers, which the fix above had just added, ended that: the tester's script now finds none. A patient from an operator's list has no such digests, and
still returns. `tests/known_issues/test_record_numbers.py` shows it. That was not tried, for lack of time: it needs to know which identifiers are one person's alone, as a draw does.

**A record that repeats its id as an identifier** passed for the owner of an excluded number, so the excluded patient's letter was indexed once they had left the export.
Such an identifier now frees no number. The cost is that this record's notes go too in such a run, and are counted. The tests are the last two of `tests/node/test_stored_names.py`.

## Letters that were indexed before their record

**Found by** the tester of the stored names, on a live cluster. The snapshot's export lacked some of the table's patients, and a later export alone gave the draw. It held 30 of 30 drawn patients' letters, and calibrated.

**Cause.** Those letters had no entry among the stored names, so the digests of the drawn numbers were compared with nothing.

**Fix**, the tester's. A patient whom the export never named is stored under the digest of their number. The tester's script now sees the node barred. The test is
`test_i3_a_letter_is_found_though_the_snapshots_export_lacked_its_patient`. The format is the same, and no cost was measured.

## What the stored names cost, and what they leave

That tester also measured 100,000 patients with four identifiers each, on busy cores. Indexing took 8.5 and 10.1 s of processor time, against 6.2 s, and 197 MB against 144.
The file took 13.9 MB. A nine-digit identifier can be found from its digest by trial, so the docs now say that a snapshot gives those away too.

A snapshot with no such file is taken for a table's. So a draw from the table alone does not bar it. And where numbers overlap ids, a `corpus` on it dropped 10 and 12 strangers for 20 drawn of 100,
which the fix brought in. Those notes stay in the source, and the old bug cost coverage, so the fix was kept. Reading the corpus again would cure it, and was not tried: it would discard snapshots
that were indexed since from other sources. `tests/known_issues/test_snapshots_without_names.py` shows both, and both pass if the file is kept.
Patients whom 0.3.0 drew have no digests either, so they return as an operator's do when an export lacks their records.
