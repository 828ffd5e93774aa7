# A table of codes lost conditions in silence

**Found by** the tester of clients and connectors.

**How it showed.** Rows such as `38.9` (a spreadsheet's 038.9), `E10/E11` and `TBD` were left out of the catalogue. With three
common conditions lost, 87.9% of questions were covered, against 97.0%.

**Cause.** Anything in an ICD column that was not a code was taken for a chapter.

**Fix.** Only what has the shape of a chapter or a block is left out. Any other such row is refused, by its line.

**Test.** `test_a_row_with_an_unsound_code_is_refused_and_not_left_out` in `tests/files/test_code_lists.py`.

**Cost.** Such a file must be mended before it loads.
