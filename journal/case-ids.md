# Lasting ids for cases

## The problem

A case's id was a hash of its wording and answer, worked out at each listing. A new label made it another case. So a removal had to guess every name
that the case might bear in some backup: its wording, or if that was shared, the wording with each name that its answer had ever had. Two expected-to-fail
tests showed the guess failing: a file relabels "pain" from dropsy to gout, the case is removed, and a restore brings back pain with dropsy.
And 30 patients with "chest pain" and one answer shared an id, so removing one removed all 30, and cost 30 ranks.

## Options

These were weighed on paper against the tests' scenarios. Only the last was built.

| The id at birth | Why not |
|---|---|
| Random | A plan is made twice and compared, and hubs of 0.4.0 drop what they don't know. Every older backup would have no id that a tombstone could match. |
| The file's own `id` column | It may be a record number, which never left the operator's machine before. Two hospitals' files that both count from 1 would overwrite each other. |
| A hash of the wording, and its occurrence | In a backup with no ids, the numbers shift with each removal or `--add`. A tombstone would then take another patient, and leave the right one. |
| **A hash of the wording, the answer and a counter, made once and stored** | Chosen |

The chosen id can be worked out for any older calibration, and there it can only be confused between patients of one wording *and* answer, whom nothing tells
apart anyway. With the counter at 0 it is the id that 0.4.0 listed, so scripts and profiles' notes still hold. It lies at the end of each stored case, where 0.4.0 skips it.

A file with no ids is paired with the stored cases that it replaces: by wording and answer, and then by wording in order. That is a guess in one corner, where several patients of a wording are
relabelled *and* reordered. Refusing it would refuse every fresh file that has "chest pain" in it, so an export's `lasting_id` is the way to be sure.
The column has that odd name because `case_id` and `source` may already be in people's files, with other meanings.

A *source* is the hospital that gave the case, or the account that asked a confirmed one. A *cohort* is a hash of the ids that were born together. A counter would be used again after a restore.
Nothing reads either yet but the listing. A guide will need them, to price the gifts and to know what was shown. No patient's id is kept: a case is a patient, and hubs should hold nothing that leads back to a record.

## What stayed

- A tombstone also goes on the wording, if no other patient has it. A patient can leave with one file and come back relabelled with another, under a new id.
- Copies are still told by wording where a file has no ids, since a first calibration needs none.
- The ids first opened one gap. Take a shared wording whose answer an edition reworded *before* the upgrade, a removal after it, and a backup from before that edition. 0.4.0 matched that by earlier names,
  which also took the wrong patient after a merge. Now a case from before the upgrade also gets tombstones on the ids that it would have had under its answer's earlier names, less any that a staying case has.
  In such a backup that takes every patient of the wording and answer, as 0.4.0 did, since nothing tells them apart.

## Cost, and a check across versions

With 50,000 made-up cases, planning a first calibration took 3.3 to 3.5 s of processor time, against 2.8 to 3.1 s in 0.4.0, in three runs side by side. Planning from the stored cases took 1.8 to 1.9 s, against 1.8 s.
An identity adds 21 bytes to a case.

One run on 7 nodes and 3 hubs began on 0.4.0, with a backup. Cases were removed on 0.4.0, on a new hub beside two old ones, and on new hubs alone, and an old hub calibrated in between, which dropped the ids.
Four nodes stayed old. Then every hub's disk and the profile's note were deleted, and the old backup was restored. All four removed cases stayed out, two of them of one shared wording, and the other 399 stayed in.
A second run, with whole votes and the ledger, ended the same way. There the lone new hub refused to calibrate, so that case was removed later.

## What failed

`omit_defaults` was expected to leave empty ids out of an array. It does not, and six samples of old calibrations changed their digests. The codec now cuts the tail itself.

## Different ids are different patients

`--add` dropped the stored cases whose ids the file had, and then went on to compare the rest by wording. So a removed "Chest pain" that was added again displaced another.
Now wordings decide only where one side has no id. Confirmed cases are still compared with a file's by wording, since their ids come from elsewhere.

Trusting ids outright would count a patient twice if an export is added to a restored backup that knows them by another id. That needs a stored case from 0.4.0, or a patient who left with one
file and came back relabelled. So an unknown id is refused beside a stored case of its wording, if that case has no cohort or the wording is detailed. A file that has both rows says that they are two.
A short wording that left and came back can still count twice, since nothing tells that from the removed "Chest pain".

My first version put the cases with ids before the others. A test of removals showed that the stored order had changed.
