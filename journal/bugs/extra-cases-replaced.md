# A second `calibrate --extra` threw away the first one's cases

Found by the tester of the core. After 300 extra cases and then 20 more, 20 were stored, and no note said so. Given extra
cases always replaced the stored ones, though the manual and the report both say "add".

They now join them, and copies count once. They replace them only together with a file of the other cases, or in a
stratum that has gained conditions. The report counts every stored extra case that is dropped, whatever the cause.

The test is `test_extra_cases_join_the_stored_ones_and_none_goes_without_a_word`. A program that replaced extra cases
must now give the main file too, or first send an empty `extra_questions`.

## A file lost raced extra cases, and the cost of removed ones

The tester of the operator's tools found both. A slow file with extra cases dropped all 67 that another hub had acknowledged
meanwhile, since only the other cases were compared with those stored when the request came. Now the extra ones are too.

Removing 5 extra cases took the rank from 84 to 79, and a file without `--extra` put it back to 84, though the thinned extra
cases stayed. A calibration now counts those removals apart, in `unasked.withheld_extra`, and pays while any of its extra cases
stay. The script now ends with rank 79. Reading the code showed two more of the kind, which are fixed too: confirmed cases that
displaced the whole file, and cases that were added and thinned while a slow file ran.

The tests are in `tests/hub/test_extra_cases.py`. An earlier calibration does not say which of its removals were extra cases, so
a file still ends all of its charges. Coverage was not measured.
