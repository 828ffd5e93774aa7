# A file that taught a guide stopped counting

**Found by** a tester of the core. Two departments' files were a fair sample together. After `--add` of the second, all of the first taught, and coverage was 86 to 90%. `size_bound` was 9.3, beside sets of 11.4.

**Cause.** Teachers set no bar. That is fair if they are drawn by lot, but a file that nodes have seen teaches whole.

**Fix.** The guide's caution is then lowered until no bar is higher than all the cases would set it. The size is at least the mean of all the cases.
Changing the rule itself was dropped on paper, since stored epochs would have given other sets.

**Left.** Liars knew that file, and could make its cases look easy. So the proof is still only for patients like the secret cases. A stratum's bar falls by the same factor, and has no check of its own.

**Test.** `test_p1_a_harder_file_that_teaches_whole_is_still_covered`, which covered 62%. **Cost.** Such a guide's sets grow, from the next calibration. That was not measured.
