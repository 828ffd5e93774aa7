# Confirmed patients whom hospitals have since indexed

## The problem

The nightly calibration scores confirmed cases on snapshots that may hold those very visits. At a privacy floor of 1, coverage was 94.6%.
[Three remedies](bugs/indexed-confirmed-patients.md) that looked at the scores each cut the cutoffs by 40% or more.

## The decision

Look at times, and not at scores. Each node says how new its notes are: when the snapshot was made, less any `--lag-days`. A reply counts only for a case that was asked later.
Nodes of 0.4.0 already send the snapshot's time, so they need no upgrade for it.

| Whose time counts | Verdict |
|---|---|
| The latest of all | One liar, or one hospital with no lag, takes away every confirmed case. |
| The latest but the budget, and nothing more | Up to 8 honest nodes could then hold the patients, beside 8 liars. That is unsound. |
| Each node is silent on its own early cases, and none is dropped | With everyone indexing nightly, all are silent, and the cutoff is zero. |
| **Cut at the latest but the budget, and silence the few others** | Chosen |

Silence at calibration counts as 0, so it only lowers cutoffs, and a liar gains nothing that it could not get by keeping quiet. Such a node is not muted as down.
Answers before the cut cost no rank, since the cut is fixed before any score is seen. The stored period is left as the operator gave it, so the cases return once hospitals index with a lag.

Liars can still move the cut among the honest nodes' times, from the ninth latest to the latest. Those are normally minutes apart. This was not attacked.

## The lag is a statement

Notes carry no dates here, so the export's query must leave out the newest ones, and `--lag-days` only says so. Two ways to enforce it were weighed, and not built.
Offering each snapshot only when it is 60 days old keeps 60 of them on disk. Holding back notes by the day on which their hash was first seen needs a new stored file,
and takes every note out of the index when the export's layout changes.

The default needs no statement and is safe. Its price is that a consortium which indexes nightly with no lag can use hardly any confirmed case, and the report says so.
