# Leads on the labelled cases

Testers left these, mostly from reading the code. "Read" means that only the code was read for the verdict.

| Lead | Verdict |
|---|---|
| Shed and retried questions spoil `calibrate --confirmed` | Reproduced and [fixed](bugs/copies-of-a-question-spoil-the-sample.md) |
| A node with a newer index is silent on confirmed cases, and its notes are blamed | Reproduced. The silence is needed, and [the blame is gone](bugs/nights-that-one-node-spoilt.md). |
| Lacking extra cases are never stored | Reproduced and [fixed](bugs/unfair-samples.md) |
| Extra cases are never replayed | Reproduced and [fixed](bugs/caught-nodes-were-let-back.md) |
| Extra cases outlive a replaced file | Reproduced and [fixed](bugs/later-commands-spoilt-the-cases.md) |
| Repeated `--add` thins short complaints | Reproduced and [fixed](bugs/guesses-about-copies.md) |
| A slow calibration is saved after its token is revoked | Reproduced and [fixed](bugs/revoked-admin-saved-a-calibration.md) |
| A hub of 0.5.0 drops doubted extra cases | Read, and [fixed](bugs/unfair-calibrations-unseen.md) for the mended epoch. If an upgraded hub and then an old one calibrate, only earlier epochs hold them. |
| The expected size is above the bound | Reproduced, as 7.4 beside 7.3. They are means over 500 and up to 2,000 cases, so they can cross where liars add next to nothing. The report says "about", and no set is wrong. |
| `Rare` beside `rare` makes two strata | Dismissed. A file's reader spells each stratum as it first was, and a tester was served one. |
| A second `--confirmed --since` drops the first period's cases | Read, and meant: a calibration has one period, and a later start is the remedy for a split. The confirmations stay, so the earlier day brings them back. |
| A busy week weighs too little among confirmed cases | Read, and true. Each day gives about 400 draws, so the cases stand for an average day. [Weights were rejected](confirmations.md). It matters only if busy days' questions are harder, which the guarantee assumes away. |
| A guide's rank ignores unattended changes | Dismissed, by reading. Its bar reads no node's score, so rescoring takes no new risk. Newly confirmed cases do, as any other cases would. |
| 180 cases with one repeated row are refused | Meant. The copy could raise a rank, and the refusal names the remedy. |
