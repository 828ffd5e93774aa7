# A reason showed a denied finding as present

**Found by** a tester of the clients. For "High glucose? No.", `ask --why` said that "High glucose" spoke for gastroenteritis.

**Cause.** The hub cut findings at a question mark and at each line's end, where the nodes' reader reads on.

**Fix.** A prompt stays with its answer, and a heading with its list. Asking the reader itself would be surer, but hubs don't have it, so
a layout that only the reader knows can still be cut. The set is not affected.

**Cost.** A whole list under a heading is one reason.

**Test.** `test_a_finding_is_not_parted_from_what_denies_it` in `tests/hub/test_reasons.py`.
