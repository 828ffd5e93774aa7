# The mark that `node index` printed made typed cases count as drawn

**Found by** a tester of the connectors.

**How it showed.** A hospital put the mark on its 150 typed cases, as it was told to, and a calibration dropped them.

**Cause.** `draw_mark` had two meanings: the list that a case rests on, and that it came from a note.

**Fix.** Only `fewest_words` says that a case was drawn. `node cases` always writes it, as 1 or more. A second kind of mark would have left
the ones that are already printed as they were.

**Test.** `test_a_typed_case_with_the_mark_of_a_list_is_not_taken_for_a_drawn_one`.

**Cost.** A drawn case from which someone deletes `fewest_words` now passes for a typed one. Before, they had to delete both fields.
