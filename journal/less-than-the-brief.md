# Where the manual promises less than the brief

A reader of the manual of 0.5.0 found 22 such places (W), and five promises of 0.4.0 that [did not come back](bugs/lost-promises.md) (WK).
[The list of promises](../tests/outside/PROMISES.md) has their wording. This gives each one's fate. The arguments are one
model's, and only those that link to [the second reading](no-fix-arguments.md) have had one. Tests are in `tests/known_issues/`.

## No system could keep the stronger promise

| Id | The limit | Why |
|---|---|---|
| W1, WK3 | A calibration can be unlucky, and some steps take that risk again. | With chance 0.95^n, none of n cases is among the hardest 5%. The hub then sees just what it would in a world without those patients. So any rule that ever drops a candidate has a risk, and changed scores can be unlucky anew. One risk can be shared among [only finitely many tries](no-fix-arguments.md#the-1-in-1000-is-taken-again). 0.4.0 took it again too, and didn't say so. |
| W2 | The answer must be a candidate. | A set is chosen from the candidates, as in the brief. |
| W3 | The 95% is an average. | So is the brief's: "95% of held-out questions". For a condition with no cases, the hub can't tell a scorer that finds it from one that never does, so it would have to keep it always. A stratum does exactly that. |
| W4 | The 8 are all that have lied since the calibration began, and weren't picked by the honest scores. | The brief's rule needs one group that is honest both at calibration and live. With 8 liars in each, it has 24 members, which is a budget of 16 and over a third. Paying for liars that are picked by the scores is possible, by a rank for all 77 million groups, but no node sees another's scores. |
| W6 | Past the budget, the 95% is of the questions asked. | With one honest node missing, 8 liars can get any question refused, as the brief demands. So they [choose which are answered](no-fix-arguments.md#liars-choose-the-refusals-and-the-wait). The brief promises no coverage there. The choice between two epochs is below. |
| W7 | Three crashes and six liars get an answer. | A liar can send what an honest node might, so this looks like three crashes alone, which must be answered. The set still covers, since the crashed nodes get whole votes. Nine liars look like none. |
| W10 | Order rests on P3, secret keys and the operator's word, and a plain caller must drop overtaken answers. | Whoever has the signing key is a hub. A reply that has left can't be called back, so only its receiver can drop it, as the library does. With under 17 old members left, a stale hub [sees what it would on a day with no change](gone-for-good.md#the-options). |
| W11 | Hubs with different replies give different sets. | The brief promises one set only for the same replies. Hubs could agree on the replies first, but a lone hub could then not answer. |
| W15 | Sets need not be small. | If only 9 hospitals know a condition, and 8 may lie, the ninth's silence leaves no evidence against it. |

## The promise of the brief holds

| Id | The limit | Why it is no weaker |
|---|---|---|
| W8 | A silent node may be listed as muted, and not as missing. | It counts toward the refusal all the same. `tests/faults/test_defaults.py` and the outside check count silent nodes from their own ledger of faults, with muting on. |
| W12 | A calibration waits 10 minutes for a node that is fitting. | A liar can say for ever that it is fitting, so there must be some limit. Coverage holds without the node, and hubs score it by themselves once it is ready. |
| W13 | Past 48 nodes, and for strata and long lists, a set may be larger than the exact one. | The brief has 40 nodes and lists of about 50, which are exact. The larger sets contain the exact ones, and say so. |
| W19 | The rule runs on votes, and a missing node votes for everything. | The brief leaves the score open, and a vote is a fixed function of one reply. A missing node might have sent a whole vote, so its groups are still plausible. Without that, [silence that follows the question](whole-votes.md) breaks coverage. |
| W20 | A guide is a pooled model. | It is off unless the operator turns it on, and its answers say `guided`. |

## Partly mended, and still open

These could be better. None is shown to be impossible as a whole.

| Id | Mended in 0.6.0 | Left |
|---|---|---|
| W6, two epochs | A question [stays in the epoch in which nodes saw it](bugs/liars-chose-an-epoch.md). | Callers that retry by themselves. `test_retries_across_epochs.py` |
| W9 | | Losing every copy loses the data, and three replicas can't outvote a lying one. But with one down and one restarted, two of three run and save nothing. The restarted one can't know that its disk is not an old one, and an old disk beside a lagging replica would lose an acknowledged epoch. Five replicas [get past that](bugs/one-replica-down.md). `test_one_replica_down.py` |
| W14, WK4 | A restarted plug-in [repeats every stored reply](bugs/restarts-lost-answers-unseen.md), and a noisy node is caught for one lost answer. | A change with no restart waits for a replay, and one on questions that aren't stored [can't be seen](no-fix-arguments.md#a-node-changes-behind-its-fingerprint). Nor can a drift within a scorer's noise. Exact scorers are still held to rounding, as in 0.4.0, which refused the others. `test_unseen_changes.py` |
| W16 | A case that was asked live, or retells a stored one, is no longer secret. | Hubs can't know all that a hacked hospital knows. The guide is off by default. `test_low_coverage.py` |
| W17 | Questions far shorter than typed cases are refused too. | Cases say nothing of questions that are drawn otherwise, so only typed or confirmed cases can prove the 95% for typed questions. `test_low_coverage.py` |
| W18 | Three statements [are checked](bugs/unchecked-statements.md) against dates, names and diagnoses. | Where the data don't contradict a statement, a true one and a false one look alike. `test_unchecked_statements.py` |
| W21, WK6 | | The brief says when a hub must refuse, and not that it may never otherwise. Each of these refusals keeps another promise. A lone replica with 16 confirmed nodes can't tell that it isn't stale. The 9th restart is [the price of `member retire`](gone-for-good.md#the-options), which only giving that up would undo. `tests/epoch/test_lone_restarts.py` now counts to both limits. |
| W22 | | No live run has 40 hospitals of 2 million notes. That is a measurement which was not made, and no bug. Smaller sets on lists were not worked on. |
| W23, WK2 | | A hospital must read a question to score it, as the brief has it. A scorer that learns has [a patient who tips it](no-fix-arguments.md#two-snapshots-differ-by-one-patient). The 38% is by a stronger attack than 0.4.0 measured, whose own attack gives 35.3%. A floor of 8 [gave 29.6%, with sets four times as large](bugs/scorer-fixes-that-cost-too-much.md), so it is not the default. `test_two_snapshots.py` |

## Replaced

**WK1.** Levels replaced `support_step`, and are at least as coarse as its largest value. A node now refuses to start if the setting was raised, so nobody
relies on it in silence. A node names up to 256 conditions where it named 50, for smaller sets. The changelog says so.
