# Three things that hubs never told nodes

Each stood in the manual as a limit. A tester of the hospital's tools found the last.

## A dead hub's last callers were unnamed

A hub names callers only after a period's replies, or liars could be honest just for spot checks. So naming them sooner is no fix.
Each question now carries its caller's name, sealed under a key of the hub's process. The next process gives that key away. Logging
each id at the hub was rejected, since a hung disk would hold up questions. A tester saw the same gap at a clean stop, so a hub then gives away its own key.

**Test.** `tests/node/test_sealed_names.py`. **Cost.** 74 bytes a question on each link, and 2.7 µs at the hub.

**A second fix.** The seals were only in the node's memory, and a living hub never gave its key. So callers stayed unnamed if the
node stopped, a link was cut, or a dead hub stayed away for five minutes. Seals and keys now go in the record, and `node log` joins them,
however far apart they are. Each period has its own key, and every new link brings those of all the closed periods. They are the
leaves of a tree, so that takes some twenty keys. The node's table of unnamed questions is gone. It costs 82 bytes a question on
each link and in the record, and hubs keep 100 earlier keys in place of 8. The reader of 0.5.0 still opens such a record.

**A hub that dies and loses its disk** had the only key to its last period. Keys [now come from the hubs' secret](../one-lost-disk.md).
Another hub can't give that key out, since it can't tell a dead hub from one that is cut off, whose questions are still open.
A key that follows from the hubs' secret would let the rebuilt hub do so, if nodes named the trees that they can't open. That was not built.

## An erased question stayed at a node with `record.keep_text`

Hubs now tell every link the times of the erased answers, and the node takes out each text from within 90 s of one. A hash of the text was
rejected: hubs would have to keep it after the erasure, and a hacked node would learn which question it was. Files are replaced whole, so a
crash loses no line.

**Test.** `tests/node/test_erased_text.py`. **Cost.** Three minutes of other texts go too. The time of a rewrite was not measured.
The erasure's reply does not wait for nodes.

**A second fix.** A node that had since turned the setting off erased nothing. Now every node listens. So that no caller can make
all nodes search their records, a file that will never hold text says so in its first frame. The tests are in the same file.

## `doctor` passed a node that was muted, or had failed its replays

Only the hubs knew. They now announce it, as they do a quarantine. A muting for being down is left out, since it ends by itself.
**Test.** `tests/provision/test_doctor_of_running_nodes.py`. Its cost was not measured.

## An erasure looked for the text at the wrong time

Testers of the hospital's tools and of clients' records found three ways.

- A line that waited over 90 s for a full disk was filed under its time of writing. Each frame now bears its entry's own time.
- A frozen node dated a question by when it read it. It can't know better, so it keeps no text for 5 s after a link's silence of 30 s.
- The node went by the clock of the first hub that told it, which need not have answered. It now searches by each hub's.

**Tests.** `tests/node/test_erased_text.py`. **Cost.** Three more minutes of texts go for each hub whose clock differs.

## It still missed the text once a wrong clock was set right

The node went by how the clocks differed at the erasure, and not at the question.

**Fix.** Each batch carries its hub's time. If a node keeps text and its own time is over 10 s from that, the line has both, and an erasure goes by either.
Keeping no text at such times would be less code, but a hospital would lose part of its record to another's clock.

**Test.** The last in `tests/node/test_erased_text.py`, on real processes, once for the hub's clock and once for the node's. The reader of 0.5.0 opens the new sample.

**Cost.** Five bytes a batch on each link, and one in the record. To make up for the work, nodes that keep no text no longer time silences.
In a loop with no disk or socket, best of 40, taking a batch took 4.33 and 4.39 µs, against 4.37 and 4.39 before. Making 40 batches took
11.6 and 11.8 µs against 12.9. The machine was busy, and the other runs of both versions were up to twice as slow.
An erasure and `node log --since` must decode every line with two times, which was not timed.

**A gap in that fix.** A tester found that the copy through a hub with a right clock stayed. A line that is found by its hub's time now starts a second search,
by the node's own time alone, since one that went by both would run on through the whole record. The test is in the same file.

**Lines of 0.5.0** lack that time, and nothing else has it. Any of them may be the erased question's, so the first erasure now takes all their texts.
They are the lines with no sealed caller, since both came in one release. That needs every frame of a file decoded, so the file then gets the title of
format 2, and is never searched that way again. The test is in the same file.

**Left.** A hub's clock that jumps between a question and its answer is not covered either.
