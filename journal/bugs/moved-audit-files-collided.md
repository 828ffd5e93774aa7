# Files of replies that were moved away and back overwrote later ones

**Found by** a tester of disks. The replies of 50 of 100 answers were lost.

**Cause.** A new file took the number after the last in the folder, or 1.

**Fix.** Its number is the time in microseconds, or a random step above the last if the clock is behind. Storing the highest number
lost to that, since a replaced disk would count from 1 again beside the old archive. A write also never makes again a file that was
moved just before it.

**Tests.** `test_files_that_are_moved_away_and_back_replace_no_later_one` and `test_files_with_counted_names_are_the_oldest`.

**Cost.** None. Old names are still read.
