# A second `calibrate --extra` threw away the first one's cases

Found by the tester of the core. After 300 extra cases and then 20 more, 20 were stored, and no note said so. Given extra
cases always replaced the stored ones, though the manual and the report both say "add".

They now join them, and copies count once. They replace them only together with a file of the other cases, or in a
stratum that has gained conditions. The report counts every stored extra case that is dropped, whatever the cause.

The test is `test_extra_cases_join_the_stored_ones_and_none_goes_without_a_word`. A program that replaced extra cases
must now give the main file too, or first send an empty `extra_questions`.
