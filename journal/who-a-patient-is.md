# Who a patient is, without guessing

Three wrong results were known at d181029, each with a test. [export-identity.md](export-identity.md) has what came before.

## A table says which ids it holds

A name that was one record's id and another's number was read by whichever scheme fitted all the table's known names. A table of numbers, one of which the
export lacked, then passed for a table of ids. Now any name that fits two people stops the run, and so does a table with some ids and some numbers. `table_ids` settles it.
An earlier trial found that such a rule refuses 80 sound tables to stop 18 wrong ones. With no setting that was too dear. With one, it costs each a line, once.

One value for all tables would have been simpler. But a second table, added later with other ids, would be misread in silence, so the setting is by source.
A value that fits none of a source's names is refused, which catches a misspelt system.

With the setting, a number may belong to nobody in the export and still be a record's id. Storing it bare would join two people, and leaving it out would lose
notes wherever both run from 1. It is stored as `SYSTEM|VALUE`.

## Identifiers are learnt when an exclusion first resolves

Only a draw kept a patient's identifiers, so a listed patient came back when the Patient file was missing and notes named people by identifier. Now the filter learns
them in any run, and a draw replays its names through the same code. Two things went wrong on the way, both found by reading:

- The export told of a person once for each record and copy, so identifiers that came before the listed one were missed, or looked like a stranger's. It now tells of each person once.
- A stored identifier used to prove that `Patient/7` was a record, and no table's number. Learnt ones would have proved it falsely from the second run on, and let the number's owner back.
  A draw now says so outright, and the old inference holds only for ids that have no newer mark.

On 200,000 patients with five identifiers each, 500 of them listed, an index took 13.2, 12.1 and 13.1 CPU seconds and 222 MB. d181029, run alternately, took 14.4, 13.1 and 14.3 s and 210 MB.

## An export that can't be checked is refused

The export reports each patient who has no record, with the scheme that names them. An id passes if it is in that scheme, if its record is in this export, or if a name of
theirs in that scheme was learnt. That last fact is one more digest in the list. A field of its own would read better, but would need a new format.

A bare id states no scheme. Refusing whenever one is unmatched would stop ordinary jobs, since lists name patients who have no notes, and many exports have no Patient file.
So it is doubted only if the export has no records and none of the list fits it. **A list that mixes bare ids with bare record numbers still passes**, and the run only says
that the numbers matched nothing. So does a table of numbers, for a `Patient/7` whose record no run has had. Both are in `tests/known_issues/test_unseen_records.py`.

## A snapshot with no names

Format 4 lists `other-names.json` in its manifest, so a lost file is damage, and an unlisted one means that no export gave names. An earlier snapshot with no file may be either.
A draw is refused while the newest is such a one, and it takes no part in calibrations once the exclusions change. That also stops the first draw after an upgrade at a hospital that has only tables, until
it has indexed once: nothing tells 0.4.0's snapshot of a table from 0.3.0's of an export.

## A link of type `refer`

FHIR says that such a record is in use. It still joins the two records as one person, but no longer ties its notes to the other's deletion.
