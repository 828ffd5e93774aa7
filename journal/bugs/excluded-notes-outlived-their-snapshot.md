# Excluded patients' notes outlived their snapshot

**Found by** a tester of the hospital's tools, in three ways.

**A fallback kept them.** 120 excluded patients' notes stayed through two calibrations, and `revert` put them back into
answers. The node spared whatever the hubs asked it to. It now never spares a snapshot that holds excluded notes, and
stops offering it. That costs the way back: `revert` is refused, or goes on without this node if the budget allows. A
node that can't read its exclusions deletes nothing on this ground.

**A failed deletion was hidden.** After one `sudo node index`, the log said "deleted" of notes that stayed in a hidden
folder, because errors were ignored. `retire` now raises, the node warns and tries again, and "deleted" is logged only
afterwards. A command that writes snapshots or exclusions is refused if another user, other than root, owns the folder.

**Deleted files stayed open.** With a model, all of five deleted snapshots were still mapped. The scorer referred to
itself, and the first ones were frozen out of the collector's sight. The cycle is gone, freezing comes before any scorer
opens, and the node collects twice after it drops a plug-in's version. The pause of those collections was not measured.
None of five now stays open.

**Tests.** In `tests/node/test_wanted_snapshots.py`.
