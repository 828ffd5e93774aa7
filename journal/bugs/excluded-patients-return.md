# Labelled patients got back into the index

The copies and the mark below were replaced by [one file](../exclusions-file.md).

Found by the review that opened the round. All ten drawn patients were in the snapshot that the next calibration used, by each of
four routes. The tester of clients found a fifth.

| Route | Cause | Fix |
|---|---|---|
| The node's disk is lost | `node cases` gave no list | It writes one beside the cases, which `--exclude` takes |
| `exclusions.json` is deleted or damaged | It was the only copy | There are two, and the node excludes what either has |
| A configured `corpus` | It was indexed again only if its files changed | The node indexes its snapshot's notes again, less the excluded, at its start |
| The new snapshot does not open, is deleted, or was never made | The node offered its newest open snapshot | One that holds excluded notes declines calibrations, and serves only its epoch |
| A plug-in is still opening the new one | The same | That, and `node index` waits until the running node offers the snapshot |

A node that declines is muted as down in that calibration, and comes back with the next. Withdrawing its fingerprint would have taken
it out of the active epoch too. Nothing in the protocol changed.

A snapshot records a digest of the exclusions that it is known to keep. One from an older version is read through once, at the
node's first start, if the node excludes anyone. That time was not measured.

`tests/node/test_excluded_patients.py` has each route, and both of the review's scripts pass.

## A lost disk, second attempt

A node that lost `data_dir` lost both copies, so a configured `corpus` or the nightly index took the patients back with no operator at
hand. There is now a spare outside `data_dir`: beside the key, or where `exclusions` says. A node's start, `node index` and `node cases` take
it up. `tests/node/test_spare_exclusions.py` has the routes. The known-issue test built a node with no key and no command, so it was
replaced by one that runs `node cases` and starts the node. The chaos run's reindexing now writes the spare, as `node index` does.

Two other designs were weighed and not built. A mark in the fingerprint, which hubs announce back, would miss a disk that is lost between
the draw and the first calibration. Refusing every exclusion until `exclusions` is set would stop released nightly jobs.

What remains: with `exclusions` unset, one disk that holds both the key and `data_dir`, and a key restored from a backup older than the
draw. Nothing that such a node has can tell it.

The tester of clients found that the spare missed a list that was given again as another kind. Copies are now compared kind by kind.

## A second source under another name

**Found by** the same tester. Beside a FHIR export, a table of letters named patients by their record numbers, or the list did. All ten
excluded patients' letters were indexed. Plain notes are read before the export says who is who, and an excluded record's identifiers were
never excluded. The filter now keeps the patients that it let through, and checks them against those names at the end. `node index`
then starts again without them, and remembers them, so only the first run reads twice. The filter holds every patient's names while it
runs, which was not measured. `node cases` excludes those names at once, since a `corpus` is indexed again from its snapshot, which has no
links. That mechanism was later [replaced](one-person-counted-twice.md).

## A read-only kit, and a shared folder

**Found by** the tester of the node's fixes. The systemd units could not write beside the key, so a node deployed as documented never got a
spare. With a `corpus`, `node index` also failed though it excluded nobody new, since the ids were compared with the spare and not with the
node's memory. It now warns. Both units may write in the kit, except `node.toml`. A second state folder would have kept the key
read-only, but needs a setting on every node and lies on `data_dir`'s disk. systemd itself was not run. A kit that stays read-only, with
`exclusions` unset, still has no spare. Tried with the commands: each warns, and after `data_dir` was lost, 4 of 4 drawn patients were indexed. Such a node can
leave no mark, so it is the same as a new one, and refusing would stop released nightly jobs. [A later design](../exclusions-file.md) mended it.

The tester also suspected that nodes whose keys share a folder share a spare. They did: one took up the other's ids. The spare is now named
for its node. The tests are the last three of `tests/node/test_spare_exclusions.py`.

## A kit from a backup, third attempt

**Cause.** A restored kit looked like a new node's if it had no spare, and like a current one if it had an outdated spare.
**Fix.** A node that indexes leaves a mark beside its key, holding the `ctime` of the key's file, which no copy keeps. With an empty `data_dir` and a mark
that is no longer right, it refuses to start, index or draw. A node that still has its data writes the mark again, so a kit may move with its data.
**Tests:** the last three of `tests/node/test_spare_exclusions.py`. Before the fix, the restored node indexed the drawn patients again.
**Cost.** A node whose `data_dir` is emptied and whose key is also copied or `chown`ed needs an operator, even if it excludes nobody, unless `exclusions` is set.

**What no fix can reach.** A backup from before the first index is the very kit that a new hospital has, and in the known issue's test no hub has
heard of the node. Any rule treats the two alike. These were weighed, and not built:

| Design | Why not |
|---|---|
| Every first index needs a statement that there are no exclusions | A list is no such statement, since an operator may give an old one. So it refuses a new hospital at all 6 commands in the released docs, in the nightly unit, and at any `corpus`. |
| The mark is made with the key | It refuses a new hospital that moves or `chown`s its kit before indexing. |
| The node notices that the epoch names a fingerprint that it lacks | An epoch names none for a node that was down at its calibration, as one with a lost disk will often be. Nor does it know of a draw since. |

A `data_dir` that is rolled back together with the kit looks like a node that was moved to another machine, and is not noticed either.
