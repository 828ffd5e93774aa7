# A node was calibrated on its cases' own patients

**Found by** testers of the hospital's tools, with one hospital that drew 1,000 of its 2,400 made-up patients.

- After `node index --forget-exclusions` and the documented undo, all 1,000 were indexed again, and coverage fell to 92%.
- After `node cases --patient-column mrn`, where the index went by `patient`, nobody was excluded, and coverage was 89%.

**Cause.** The file of exclusions did not say who was drawn, the forgetting was stored where deleting the snapshot could
not undo it, and a draw was known only by the names that its own source used.

**Fix.** Format 3 of the file has the drawn ids, which the flag never drops, and a digest of each drawn note whose text
no other patient has. An index that meets such a text only under a patient who is not excluded stops, and a snapshot
that holds one is barred. A draw stops if its sources share no patient with the newest snapshot. A forgetting run keeps
the old ids in the file, under a token that it leaves in its snapshot. They count whenever that token is gone, and the
node saves the token when it retires the snapshot. The flag no longer stands for lost changes: only `node init` does.

An older file does not say who was drawn, so all its ids count as drawn. A second flag to forget the drawn was weighed
and left out, since `node init` on a new file already does that.

**A second tester broke the first fix in three ways.** I had kept the old ids beside the snapshots, and they went with
that folder. Names that were learnt after a draw did not count as drawn. And a text that was met under the drawn name
was trusted under any other, so an archive with record numbers kept all 1,000 notes, at 92% coverage. Now a shared text
counts as one person's if it has 50 words, or if 5% of the draw, and at least five texts, are shared. The draw then
excludes both names, and an index stops.

**Left.** A draw made before any index, from an export with both other names and other wording, can't be tied to the
index. The index reports that its ids matched nothing.

**Test.** `tests/node/test_drawn_patients.py`. The first case now covers 97.5%, and the second draw is refused.

**Cost.** After a draw, indexing hashes each note's text. That was not measured.
