# A restored node scored typed cases on their own patients' notes

**Found by** the second reader of [the arguments that a fault has no fix](../no-fix-arguments.md).

**Cause.** A node that is restored before any hub has heard of its list can't know of it. Drawn cases carry a mark that shows the loss, and typed cases had none.

**Fix, in part.** `node index` prints the mark whenever it is given a list, and typed cases can carry it as `draw_mark`. The restored node then scores no calibration, and refuses to index.

**Left.** Cases without the mark are as before, and the node does index those patients until a hub tells it. Hubs can't demand a mark: a typed case need name no hospital, and its patient may have no notes anywhere.
`tests/known_issues/test_lost_disks.py` keeps that.

**Cost.** A tester found that a mistyped mark bars its node until `node init` is given its lists, since the node can't tell it from a lost one. That was [later fixed](mistyped-mark-barred-a-node.md). Marks that count up, as a spreadsheet fills them, are refused first. **Test.** The witness "typed cases" in `tests/node/test_restored_nodes.py`.

## Requiring a mark

A trial had hubs refuse a file if a case's `given_by` named a hospital of which neither the file nor the stored calibration had a mark. It was not kept.

- The expected failure still failed. The node indexes before any case reaches a hub.
- It guards few cases. Drawn ones have a mark already, and typed ones have no `given_by` unless someone adds it.
- It refused sound files, in two tests of `tests/hub/test_case_ids.py` and `test_mending.py`. `cases export` writes `given_by` and no mark, so a hub that lacks the calibration would refuse an export.
  And a hospital whose typed cases' patients have no notes was never given a mark.

## A replica that had missed the list

A restored node that linked only to such a replica scored its cases, on their own patients' notes. [Replicas now share the marks](../exclusions-file.md#replicas-share-the-marks-and-an-index-needs-a-majority).
The test is `test_i3_it_scores_no_case_for_the_one_replica_that_missed_the_list`.
