# After a new edition of the catalogue, a confirmation saved another diagnosis

**Found by** the tester of clients and connectors.

**How it showed.** With ids that are row numbers and one new row, 6 of 98 confirmations by text were saved as another
condition. After codes were merged, 7 of 99 sets that held the diagnosis were reported as having missed it.

**Cause.** The name was resolved in the present catalogue, and its id was then compared with ids of the answer's catalogue.

**Fix.** A name that the set itself gave means that entry. Otherwise the set's entries are carried to the present catalogue,
by text before id, and the diagnosis is saved as it was named. An id of the set that now means another condition is refused.

**Test.** `tests/hub/test_confirmed_names.py`.

**Cost.** None measured. An old id that was not in the set is still read in the present catalogue.
