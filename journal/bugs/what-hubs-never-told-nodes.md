# Three things that hubs never told nodes

Each stood in the manual as a limit. A tester of the hospital's tools found the last.

## A dead hub's last callers were unnamed

A hub names callers only after a period's replies, or liars could be honest just for spot checks. So naming them sooner is no fix.
Each question now carries its caller's name, sealed under a key of the hub's process. The next process gives that key away. Logging
each id at the hub was rejected, since a hung disk would hold up questions. A tester saw the same gap at a clean stop, so a hub then gives away its own key.

**Test.** `tests/node/test_sealed_names.py`. **Cost.** 74 bytes a question on each link, and 2.7 µs at the hub.
**Left.** The seals are in the node's memory, and `node log` waits five minutes for a name. So callers stay unnamed if the hub is away for
longer, loses its disk or is only cut off, or if the node restarts first. `tests/known_issues/test_node_record.py` shows the last.

## An erased question stayed at a node with `record.keep_text`

Hubs now tell every link the times of the erased answers, and the node takes out each text from within 90 s of one. A hash of the text was
rejected: hubs would have to keep it after the erasure, and a hacked node would learn which question it was. Files are replaced whole, so a
crash loses no line.

**Test.** `tests/node/test_erased_text.py`. **Cost.** Three minutes of other texts go too. The time of a rewrite was not measured.
The erasure's reply does not wait for nodes, and a node that has since turned the setting off erases nothing.

## `doctor` passed a node that was muted, or had failed its replays

Only the hubs knew. They now announce it, as they do a quarantine. A muting for being down is left out, since it ends by itself.
**Test.** `tests/provision/test_doctor_of_running_nodes.py`. Its cost was not measured.
