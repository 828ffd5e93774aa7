# A patient's name in a finding's name reached every hospital

**Found by** a tester of the clients and connectors.

**How it showed.** A finding's name with the patient's name, birth date and record number was in a node's record, though the hook's own
Patient held all three.

**Cause.** Names were compared only with `subject.display`, which is optional, and any coding's `display` skipped the check.

**Fix.** `cds/personal.py` checks every name, even a public code's, against the names, ids, phone numbers and addresses of the patient and
their contacts, and for dates and long numbers. Only a public code's display is spared the test for capitalised words.

**Tests.** `test_what_the_chart_says_of_a_person_is_in_no_findings_name` and the one after it, in `tests/cds/test_chart_senses.py`.

**Wrong guesses.** Performers' names were compared at first, so a "Blood Bank" would have hidden every blood test. Towns were matched
anywhere, so Rome would have hidden every syndrome. A tester of the fix got names through after brackets, in capitals and in other
alphabets, so the test is now of words and not of a pattern.

**Cost.** Unmeasured. A patient named White loses the white cell count, and a local code's "Heart Rate" is left out. The card counts both.
A name that the chart doesn't give, and that is not written as names are, still passes.
