# A restored node scored typed cases on their own patients' notes

**Found by** the second reader of [the arguments that a fault has no fix](../no-fix-arguments.md).

**Cause.** A node that is restored before any hub has heard of its list can't know of it. Drawn cases carry a mark that shows the loss, and typed cases had none.

**Fix, in part.** `node index` prints the mark whenever it is given a list, and typed cases can carry it as `draw_mark`. The restored node then scores no calibration, and refuses to index.

**Left.** Cases without the mark are as before, and the node does index those patients until a hub tells it. Hubs can't demand a mark: a typed case need name no hospital, and its patient may have no notes anywhere.
`tests/known_issues/test_lost_disks.py` keeps that.

**Cost.** A tester found that a mistyped mark bars its node until `node init` is given its lists, since the node can't tell it from a lost one. That was [later fixed](mistyped-mark-barred-a-node.md). Marks that count up, as a spreadsheet fills them, are refused first. **Test.** The witness "typed cases" in `tests/node/test_restored_nodes.py`.
