# An edition's changes were forgotten after one command

Found by the tester of the fixes to calibration. Figures are for seed 1 of its scripts.

| How it showed | Cause | Fix | Afterwards |
|---|---|---|---|
| The first file, given again after a map, covered 93.3% | A file's answers were sought only in the new catalogue | Hubs store every id and text that an edition gave up | 97.3% of 4,000 |
| An upgraded consortium that followed the refusals got 93.2% | The same, and FILE was refused with `--map` | They may be given together | 97.2% of 4,000 |
| A split and then `--confirmed` covered 94.9% | Guards compared only with the stored catalogue | The time of each split is stored | Refused |
| A wider edition and then `--diagnoses-arrive-regardless` covered 95.2% | The same | Its time is stored, and earlier unconfirmed draws cost a rank | Refused: no rank was left |
| A merged condition came back, and its cases kept the wrong label | Only codes' ancestors showed a split | A name that returns splits its successor | Refused |

Its three leads were real too. Their effect on coverage was not measured.

- Cases of a retired parent code were left out for free once its children were added. So were a file's cases
  with a parent of the catalogue's codes. Each now costs a rank. A parent that returns with new children is a split.
- An export's ids were misread in an edition that reuses ids. The stored cases now show that, and the file is refused.

The tests are in `tests/hub/test_later_editions.py`. They also showed that a map of ids was stored as ids and then rewritten
as texts, so the next plan differed from the stored one though nothing had changed.

**Still open.** Cases that hubs don't hold, with an earlier edition's reused ids, are read as the new edition's
(`tests/known_issues/test_reused_ids.py`).

**Costs.** `unasked` has three more optional fields. An edition is dated when its scoring ends, so draws between then and its
activation count as later ones. Hubs keep no time for a confirmation, so the draw's time decides, and a broad diagnosis that
came after a split is refused too if its question came before. A file with many parent codes is now refused.
