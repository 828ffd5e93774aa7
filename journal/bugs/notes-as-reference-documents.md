# Notes that named their patients were indexed as reference documents

**Found by** a second reading, before any release had reference documents.

**How it showed.** `node index` with `--patient-column PAT_MRN_ID --reference notes.csv` indexed every note with no privacy floor.
So did a file whose patient was under `metadata`, a table in the folder `patient-7`, and `--reference patient-7/a.txt`. The manual
says that a run stops at each of those.

**Cause.** The reader of reference documents knew a short list of keys, at the top level only, and was not told the run's own
columns. It looked at folders only for text files, and only from the source down.

**Fix.** It gets the columns that the run names for notes, looks at keys at any depth, and knows the longer spellings that exports
use. Every folder in the path counts, whatever the file's kind.

**Test.** Seventeen cases in `tests/node/test_reference_documents.py`.

**Two more ways in** came from a later reading. Reference documents were compared only with the notes that were indexed, and in their final wording.
So a file that was named as both passed if `--skip-without-patient` left its notes out, or if a convention or a foreign denial altered them. Now every
note's text is compared, as written and as plain text. And `notes/Smith/a.txt` passed though the node had `folders_are_patients`. With that setting, no
folder below a source of reference documents is read. Five more cases test those.

**A patient's column with a name of its own** still passed, until 0.8.0. The list of patients' keys is now gone, and a value in any field but
`id`, `title`, `text` and `reference` is refused: `test_nor_is_a_row_with_any_other_field_that_has_a_value`. So a guideline's metadata must be taken out first.

**What is left.** A note with only an id and a text, and no identifier in that, can't be told from a guideline.
