# A curly apostrophe left a condition's cases out

With `Crohn's disease` in the catalogue, a case whose answer was `Crohn’s disease` counted as one that the catalogue lacks. So did
names with another dash, or with a character that can't be seen. Word processors and phones write those unasked. The report gave
such cases as `lacking`, but the calibration and `evaluate` went on without them, and so without those conditions' own cases.

It showed when 16 sample files were saved again in about 650 ways, and each was read beside its original. None crashed a reader.

The obvious fix was in `fold`. But cases' ids and the digests of removed cases are made from it, and a stored catalogue with both
spellings would no longer open. A looser `place_of` would change how editions are matched to each other. So only the reader of cases
changes: `files/typography.py` gives an answer the catalogue's spelling, if the catalogue lacks it as written and has just one like it.
Cases that hubs already hold as lacking stay so until their file is given again.

Two other results were left as they are. A terminal's colour code before `No fever` hides the denial, which the answer's `reading`
shows; nobody is known to write questions so. An `occurrence` that is no whole number counts as none, which can only lower the rank.
