# A diagnosis that was confirmed by its id was saved as a miss

**Found by** a tester of saved data and a tester of the clients. With no catalogue, 200 of 200 diagnoses that headed their sets were
saved with `covered: false`, and live coverage read 0%.

**Cause.** A summary kept only the texts of a caller's list, and a confirmation is checked against the summary.

**Fix.** A summary has the set as it was served, with the caller's ids, if there were any. That is one more field at its end, which
0.7.0 skips. A segment with any such row has one more column, and format 2.

**Considered and dropped.** Refusing a name that matches nothing would refuse every true miss, and so flatter the coverage. Putting the id
into the text, or into an unused column, needs no format, but older hubs and outside tools would show it as something else.

**The stored ones.** No record ever held those ids, so no hub can say which set had which. Learning them from the caller's later lists would be
a guess, since ids may be rows' numbers. A correction by text mends one. Where they reach a calibration, by a later catalogue with the same ids, they
no longer count as misses, which had let `--arrive-regardless` through unchecked. One that is a small number is no case, since it may
have meant another condition, and costs a rank.

**Cost.** One byte in every summary before compression, and the ids where there are any. A replica that still runs 0.7.0 drops the ids when it seals, and
can't read a segment of format 2. It is sent one only if it lacks blocks that others have already sealed.

**Tests.** `test_a_diagnosis_may_be_given_by_the_id_that_came_back_with_it`, `test_the_ids_of_a_callers_list_outlast_sealing_and_their_sample_opens`,
and `test_a_diagnosis_that_was_stored_as_a_lists_id_is_no_miss_and_as_a_number_no_case`.
