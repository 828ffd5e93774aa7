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
that the numbers matched nothing. So does a table of numbers, for a `Patient/7` whose record no run has had. Both were mended [later](#names-keep-their-schemes).

## A snapshot with no names

Format 4 lists `other-names.json` in its manifest, so a lost file is damage, and an unlisted one means that no export gave names. An earlier snapshot with no file may be either.
A draw is refused while the newest is such a one, and it takes no part in calibrations once the exclusions change. That also stops the first draw after an upgrade at a hospital that has only tables, until
it has indexed once: nothing tells 0.4.0's snapshot of a table from 0.3.0's of an export.

## A link of type `refer`

FHIR says that such a record is in use. It still joins the two records as one person, but no longer ties its notes to the other's deletion.

## Names keep their schemes

[A second reader](breaking-records-and-cases.md) left three more wrong results, beside the two above. All five had one cause. The reader knew whether `100` was an id,
a record number or a table's own number, and gave the filter only `100`. The filter then worked the scheme out again, by striking numbers off as records went by.

Now a number of a stated system leaves the reader as `SYSTEM|100`, with or without an export, and the filter hears the scheme of every other name that has no record.
The striking off is gone, and so is the rule that both people stay out when in doubt.

| The same bytes could mean | Before | Now |
|---|---|---|
| `Patient/7` is not in the table, or is there as `M7` | Indexed | Asks for `table_ids` |
| A bare id has no notes in the export, or is a number whose record is missing | Indexed, if any other id on the list matched | Asks for the records, or `lists_give_every_name` |
| A patient who was found in the export has no letters, or has them under a number | Indexed | Asks for either setting |
| A table's `7` is a record's id, or a remembered number | Both left out | Asks for `table_ids` |
| A remembered `Patient/7` is a record, or 0.4.0's draw of a table's `7` | Both left out, for operators' lists too | Only entries of format 1 are doubted. The run asks for a list that says which, and only if a number 7 turns up. |

Options that were weighed on paper, and not built:

- **A setting for the scheme of bare ids**, as `table_ids` is for tables. A mixed list has no one scheme. And a hospital with no Patient file, whose list rightly has both names, would have had no way past the refusal.
- **Refusing every unmatched id.** Lists often name patients with no notes. Beside plain files with one kind of name, a typing slip and such a patient are the same bytes, and there
  is no second scheme for the operator to choose. So that is still only reported, and is in the README's limits.
- **Hashing the loose spelling as if it were the identifier.** `mrn|M0` would then exclude a recorded stranger with `mrn|m0`. The loose digest has its own prefix, and counts only for names with no record.

What went wrong on the way:

- Prefixing the system would have split one person in two for the privacy floor: `mrn|007` from `mrn|7`, and a table's `mrn|7` from an export that refers by that identifier. Both were seen before the change ran, and have a test.
- I took any Patient resource as settling who its patient is. A new test showed that an export whose resources have no identifiers settles nothing. It now counts as one with no Patient file.
- A table's number for an excluded patient was remembered as `Patient/100`, which would take a later record with that id. It is now remembered as a number.

One more of the kind was found by reading. A snapshot did not keep which of its bare names were numbers. So an id with no record that equalled a remembered
number was taken for that number when the exclusions next changed. Now only a name that a source gave as a number is stored as one.
