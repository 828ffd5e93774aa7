# An edition whose ids were row numbers relabelled the stored cases

Found by the tester of the clients. A stored answer followed its id before its text. So when a new row shifted the ids, each case
went to its neighbour's condition, without a word.

The text now comes first. An id that has gone to another of the old conditions is not followed at all, and the calibration
remembers that for confirmed cases. The test is `test_ids_that_are_row_numbers_relabel_no_case`. It costs nothing.
