# A mistyped mark barred its node

**Found by** a tester of [the marks on typed cases](restored-node-and-typed-cases.md).

**Cause.** People copy the printed mark by hand, and any 13 digits were a mark. A node takes one that it lacks for a lost list.

**Fix.** The printed mark has a CRC-32 of the node's name and the digits, and hubs refuse one that fails before any node hears of it. That also catches a mistyped name, which silently protected nobody.
`node cases` at first kept the old form, though people edit its files too. It now writes the check as well.
Marks in files from 0.5.0 have none, and must still be taken: `tests/known_issues/test_mistyped_mark.py`.

**Dropped on paper.** Having the node forget a mark whose calibration was not saved. A true mark from a trial would then be forgotten too.

**Test.** The last in `tests/node/test_restored_nodes.py`. **Cost.** Release 0.5.0 refuses the new form.
