# Vocabularies invented, merged and widened findings

**Found by** testers who tried public reports and the formats' own specs.

**How it showed.** With ids 1, 2 and 3, a numbered list became three findings. A column `translation_language` made `de novo` into
`Jaundice novo`. ICPC's A03 and ICD-10's were one finding. `No central hypotonia` denied hypotonia, a withdrawn synonym was used,
`TSH 40` lost its level, `LOINC:5802-4` was unknown, and valid OBO files were refused.

**Cause.** Each file was read more loosely than its format says, and any lone token could be a code.

**Fix.** All of it is in `compiled` and the files' readers, so stored vocabularies reword as they did until they are given again.
Short numbers are kept apart from the codes that a text may have. A bare code that two systems share is ambiguous. Tests' names are no wordings.

**Tests.** The last five in `tests/files/test_vocabularies.py`.

**Cost.** A `NARROW` synonym that is present could rightly be reworded, and now is not, since rewording comes before marks are read.
A typed ICD-9 code such as 780.6 needs a prefix, or must be a finding's `code`. Columns about synonyms are known by a list of words, which can miss one.
