# Three more ways for a case's own note to stay in the index

**Found by** a tester of a hospital's tools. Coverage was 91 to 94% in the first two, with one hospital in which every id had the fault.

**An id with one hyphen.** `010190-1234` and `0101901234` were two patients, since 1-23 is not 12-3. Now an id is in doubt if it differs from an
excluded one only by having no separators, or others in the same places. The run then stops, and a draw excludes both. I left `loosely`
alone, since stored digests and the joining of visits rest on it. The privacy floor and the draw now count
both spellings as one person.

**A note's other version, after a restore.** A snapshot did not record which notes its own had replaced, so it passed a list of the earlier ids.
It now keeps their digests. A snapshot of 0.5.0 has none, and the upgrade's `node index` replaces it.

**A merged patient whose note was then signed.** A draw remembered only the note's exact text. It now also remembers the note's id with its longest
own sentence, and a run that meets both under another patient stops. The id alone was rejected: it may be a row's number, and would then stop
every nightly run. At first the sentence had to be unique only among the drawn notes, and a tester's stock sign-offs stopped 4 and 6 of 12 runs.

**Cost.** A hospital with both `1-23456` and `123456` must exclude both or neither. The time of an index was not measured.

**Test.** `tests/node/test_drawn_and_excluded.py`. The tester's three cases now stop or refuse.

**Templated notes still stop a run.** New patients whose short notes equal five drawn ones give the filter the same input as a second source that renames the
drawn patients, which `test_a_second_source_with_other_names_keeps_no_drawn_note` requires it to stop. No rule on those notes can pass both. A text that several
patients had at the draw is already ignored. Stopping costs a few more exclusions, and going on would lower coverage unseen, so it stays.
