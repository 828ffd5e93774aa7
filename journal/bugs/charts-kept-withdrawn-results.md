# A card asked a result that the laboratory had taken back

**Found by** a tester of the connectors. In 6 of 6 charts, the card claimed 95% and lacked the diagnosis.

**Cause.** A report replaced another only if it had a value, a strictly later stage and a Specimen's `reference`. So a correction to
"contaminated", a cancellation, a second correction and a sample's accession number all left the first value standing. Also, only the
name that was asked had its sense checked, and not the `text` beside its code or its panel's name.

**Fix.** Any revision for the same test and time now counts. It replaces a named sample's earlier report, and leaves out any other that
it contradicts. A finding is left out if any of its labels, or its panel's, denies it or speaks of the past or of a relative.

The same tester got five forms of date, such as `march 14` and `3/14`, to every hospital in a typed name. The check knew only a day
before a month. It now leaves those out.

**What failed.** A tester of the fix showed that an accession number can name two bottles, so that a positive culture was asked as denied. Only a
reference names a sample again. Any denied word in a label had also dropped all of "CBC W/O Differential", and `CA 19-9` had passed for a date.

**Cost.** More findings are left out and counted. A date such as `3/5` passes, as it may be a grade. A final report still does not undo a preliminary one
unless both name their sample.

**Tests.** The last four in `tests/cds/test_chart_senses.py`. The tester's cases now give 0 of 6, and no date.
