# Damage to the summaries stopped a hub, or hid answers

**Found by** the review that opened the round.

- One zeroed sector raised a bare `TypeError` at every start. Values from a damaged file are now checked as it opens,
  and every such error becomes the alert that names the file.
- About 1.5% of flipped bits made a search return fewer answers. Only a block's content had a checksum, and not its
  second or the index by second. A block's second is now compared with its content, and each search seeks its span
  again through the index by volume and number. Of 5,420 flips in a small file, 4,720 then gave an error, 700 the whole
  record and none anything else. That second look is partial in a volume whose clock was set back. A second index was
  not built, since adding one would read the whole of a large file at the upgrade.
- Two replicas with slow clocks filed new summaries under their own date, and deleted them once corrected. They are
  now filed under the latest date of any replica in reach. So one fast clock makes the others keep that time's
  summaries for longer.
- 2,000 draws from a clock that ran ahead, five days' worth, filled the window of live coverage until their time came.
  Draws from over an hour ahead now have a window of their own (`test_draws_from_a_clock_that_ran_ahead_hide_no_miss`).

**Cost.** A few look-ups for each search, not measured. No change of format.

**Tests.** `tests/hub/test_damaged_summaries.py`, and `test_two_slow_clocks_cost_no_summary_once_they_are_corrected`.
