# Two ways in which a calibration's confirmed cases were the wrong ones

Both were leads from the testers of the calibration fixes.

**A file dropped a `--confirmed` that another hub saved while it ran.** A file replaces the stored period, and it took the newest
epoch's for that. It now replaces only the period that was stored when its request came.
The test is `test_a_file_replaces_no_confirmed_period_that_was_given_while_it_ran`.

**A busy day's first minutes made up most of its sample.** The chance of a draw is 400 over the questions of the last day, so it starts high and falls.
At one question a second, the first hour had 740 of the day's 1,978 draws. Whoever asked then set the cutoffs. A calibration now thins draws
that were over twice as likely as one in the next 24 hours, by lots that come from their ids. The effect on coverage was not measured.
The test is `test_a_busy_days_first_hour_has_little_more_than_its_share_of_a_calibration`.

**Cost.** After a rise in traffic, some confirmations give no case. Steady traffic loses none. `live_coverage` still counts every draw.

## Each night took more of a file's short cases

Found by the tester of operators' tasks. The file's cases that seemed to be confirmed patients too were dropped from what is stored. For short
wordings that is an estimate, which each calibration made again on what was left. Now the confirmed side gives way, since it is read afresh.
Only a detailed wording that each has once goes from the file, so that a correction still wins.
The test is `test_calibrating_again_on_short_confirmed_cases_changes_nothing`.
