# Excluded notes came back, and live ones were dropped

The tester of clients and connectors found the first four. The last two were found while reading the same code.

| How it showed | Cause | Fix |
|---|---|---|
| The list had `12` for record number `000012`, and that patient was indexed | A near match on an identifier was refused only if the id matched nobody | It is refused whenever its holder is not excluded. `Patient/12` is an id, and is near no identifier. |
| Deleting a duplicate registration dropped the other's notes | A person is named by their lowest id, and that name was tested | Only the deleted record goes, with those merged into it |
| A withdrawn amendment still withdrew its original | Every copy's `replaces` acted | Only a standing copy's does |
| An excluded note returned as its amendment | Exclusion went by id alone | All versions go and are remembered, by `relatesTo` in both directions and by `superseded` |
| A Patient newer than its deletion stayed deleted | Deletions of patients had no time | They are compared as other copies are |
| RTF in a Binary was cut to its first bytes | `application/rtf` was taken for a scan | It is kept whole |

The tests are in `tests/files/test_changes.py`. The cost is one more refusal: on a server with numeric ids and padded record
numbers, a list of bare ids can stop the run until they are written as `Patient/12`. That includes bare ids which an earlier
`node cases` remembered. An excluded superseded note takes all of its visit's notes of that type with it.
