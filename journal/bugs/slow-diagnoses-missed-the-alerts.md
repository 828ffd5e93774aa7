# Diagnoses that took over five days never reached the coverage alerts

**Found by** a tester of the core's answers.

**How it showed.** Sets covered 65%, and 241 sampled answers were all confirmed after 2,000 further draws. There was no alert and no figure.

**Cause.** The watch took the newest 2,000 draws, and hubs draw 400 a day.

**Fix.** It reaches further back, until it holds the newest 2,000 confirmed ones, or 90 days' worth of draws. It starts at a confirmed one, so nothing changes where older draws have no diagnosis.
Ending it at the newest confirmed draw was dropped, since one prompt diagnosis would push all the slow ones out.

**Test.** `test_diagnoses_that_take_a_month_still_reach_the_alert`. The tester's script takes ten minutes, and was not run again.

**Cost.** The figure can span more days, and an alert no longer ages out in five. After each new draw, the first `status` took 84 ms of the hub's loop with the longest window, against 12 with 2,000.
