# A second reading of the shared model

The proofs of "With a guide" and P8 were checked against the code, and then the guide was tried where it meets other mechanisms. The ranks, the floor and the
choice between two guides held on paper. Four faults were found, and fixed.

## Found

| Fault | Before | After |
|---|---|---|
| [Cases that another hub had shown counted as secret](bugs/guide-frozen-by-a-slow-clock.md) | 476 secret cases | None |
| One liar's table of 4.8 MB, with a grid of 7⁶ phrases, ended the build. A first calibration builds even with the guide off. | Out of memory at a limit of 14 GB | 1.3 GB and 30 s |
| Eight liars' made-up words, in tables of 7 MB, swelled the model of 40 general hospitals from 7 MB | 369 MB | 52 MB |
| After a member left, the report had "the counts of 7 of 6 hospitals" | | It names those who left, whose sums stay until the next guide |

Each figure is from one run, on a busy core.

**The grid.** Swaps compare every two phrases of a frame. Frames were capped at 300 phrases, but a phrase of six words is in 41 frames. There is now one budget for all frames,
and the commonest come first. A liar's counts are capped, so many phrases must be rare ones. Honest tables needed at most 1.7 million pairs in 28,000 frames (CLINC150), a third of
the budget, and three sets that were compared got the same swaps as before. A lower cap on each frame would have let a liar cut the honest frames short too.

**The swelling.** Made-up words harm no teaching case, so those tables are not dropped, and their rows are as dense as any. Every calibration stores the model, and every hub holds it.
It now has at most 12 million weights, which is twice the largest honest model so far, and the rarest features' rows go first. Keeping only the words that more than the budget of tables
have would bound it better, but would lose the findings that few hospitals know. That was not tried.

## Tried, and held

- In the simulator: two first calibrations at once, a hub that dies just after the freeze, tables that never come, stop halfway, are junk or come at the wrong offset, and honest tables that take 20 s.
- One consortium went through a removed member, a lower budget, a nightly run, a new edition, removed and added cases, a new guide, another file and a change to lists. Its guide was
  not in use after the second step, so that tried only which guides are kept.
- 1,054 builds from well-formed tables with extreme counts, words and fillers. None failed. Some divided 0 by 0, to no effect, and no longer do.
- In 40 general hospitals' tables no cell or row has under 6 patients. A feature that is under the floor in the whole hospital always shows as 4 notes.

Only on paper: restores, `revert`, promotion, spot checks, erasure, cohorts, bridges and a guide that 0.6.0 stored. The existing tests cover some of each. `prune` was not read.

## Left as it is

- **A first calibration with `--guide` and no counts spends the cases' secrecy**, and says so only in a note. Counts are off by default, so this is the likeliest mistake, and
  `--new-guide --force` with new cases or a run of confirmed ones is then the way back. A refusal would be kinder, but would break a command that worked in 0.6.0. The operator's page now warns of it.
- If no more than the budget of nodes give a table, a liar that promises one holds a calibration up for ten minutes. Eight liars can also take a build from about 20 s to about 110, and to 4.3 GB.
- A removed case costs the guide a rank, as the proof needs. With 1,000 cases its rank is 9, so a few removals end it.
- The hubs' own calibration for a returning node ends a guide of 0.6.0, like any other. A liar can ask for such a turn. It is held back if sets would be clearly larger.

## The tests that were changed or deleted

| Old test | Now | Verdict |
|---|---|---|
| Liars back wrong conditions, within 1.5 times the size | `test_poisons.py`, within 1.15 times | As strict |
| No replies, however sparse or extreme, break the fit | Two bytes of a table were changed | Weaker. `test_no_counts_however_sparse_or_extreme_break_a_build` restores it, with warnings as errors. |
| The guide has no teaching patient's own word | That assertion was gone | Restored, as `test_a_model_knows_no_word_that_only_its_teaching_cases_have` |
| The caution keeps 94% when liars teach the hardest cases | For a while an expected failure. With the margin, `test_teaching_the_hardest_cases_gains_liars_little` passes at the same limit. | As strict, but it no longer checks that the attack would work with no defence. The floor's test does. |
| An operator's word against the stored cases, a known issue | An ordinary test in `test_fair_cases.py`, and a third wording end to end | Stricter |
| The stored guide's chances, denials and editions | Moved to `test_word_guide.py` | The same |
| A removed teacher ends a guide; a default list gets one | The model learns no words from cases, and needs a catalogue | The mechanisms went, and their replacements are tested |
| After a restore, cases from the gap are refused with no option too | They are taken, and teach nothing | Sound, since that guide was frozen before any node saw anything |
