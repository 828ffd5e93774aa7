# One hospital indexed four times slower than another

**Seen.** Two general hospitals of seed 77 took 32 minutes for 2.6 million notes, and 11 for 4.0 million. Stack samples showed `files/forms.py`.

**Cause.** The slow one writes "-ve for fever". A dash before a letter is one of the hints that a note may be a form, so every such note went through every rule for forms,
line by line, and came out unchanged. That took 85 to 350 µs a note, averaged over a hospital, at 22 of 40 hospitals. The other 18 took 7 to 12 µs. No one rule was to blame: a third went on
checklists' headings, a third on sections and a sixth on signs.

**Options.** Taking `-ve` out of the hint is a few characters. But the hints miss some forms, such as headings in lower case, and a `-ve` in the note lets those through. So it would
change some readings, and with them every fingerprint. Speeding up each rule would have left most of the cost. Instead one RE2 search, for anything that any rule needs, now comes first.

**Result.** All 40 hospitals take 4 to 11 µs a note. These are the CPU seconds of `snapshots.build` on 20,000 notes, run alternately on one core of a busy machine:

| Hospital | d181029 | Now |
|---|---|---|
| 34, the slow one | 8.1, 5.6, 8.2 | 2.0, 1.3, 2.1 |
| 39 | 1.8, 1.2, 1.8 | 1.8, 1.6, 1.5 |

Both snapshots have the digests that they had. The search skipped 304,271 of 900,000 random layouts, and none of those would have been rewritten. `tests/files/test_skipped_forms.py` keeps
a smaller run of that. The full hospitals were not timed again, and a hospital whose notes really are forms still pays for the rules.
