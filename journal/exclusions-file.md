# One file of exclusions

## The problem

At d181029 a node kept its exclusions in three copies, and a mark of its key's `ctime` to notice a kit from a backup. That took three attempts
([the bug's history](bugs/excluded-patients-return.md)), and drawn patients still came back by two routes, each with a test. A node that has lost
everything is the same as a new one, so no rule about files can tell them apart. The mark was also wrong about disk snapshots, which keep `ctime`.

## Where the file lies

Only an operator can say that a node is new, so `node init` says it, and nothing else makes the file. The question was then where one file should be. These were
reasoned through, fault by fault, and only the last was built. "Wrong" means that excluded patients are indexed.

| Fault | d181029 | In `data_dir` | Beside the key | Beside the key, with a count in `data_dir` |
|---|---|---|---|---|
| `data_dir` lost | Right | Refused | Right | Refused |
| `data_dir` from a backup | Right | **Wrong** | Right | Right |
| Kit from a backup | Right | Right | **Wrong** | Refused |
| That, and `data_dir` lost | **Wrong** if from before the first index | Refused | **Wrong** if from after `node init` | Refused |
| Read-only kit, and `data_dir` lost | **Wrong** | Refused | Can't exclude | Can't exclude |
| Both from one backup | **Wrong** | **Wrong** | **Wrong** | **Wrong** |

My first plan was the plain file beside the key. It would have passed both known issues' tests, and lost two routes that were right before. The count costs about ten lines.
Ids are only ever added, but for `--forget-exclusions`, so a count orders two copies and the file's format need not change.

**The price** is the first row. A lost `data_dir` with a sound kit can't be told from one with an outdated kit, so a node with default settings now waits for
one command where it used to recover alone. With `exclusions` set, the file is believed, and the first five rows are right. Test clusters set it.

**The last row has no fix inside the node**, and [the hubs now see it](#hubs-as-witnesses). A machine that is put back whole is, byte for byte, what it once was. Only a file on another disk survives that.

## Who makes it

Making it in `node request` would have kept a new hospital's commands as they were. But a hospital that has lost its key runs that very command again, and
a kit that was backed up fresh would hold an empty file. Taking a first `--exclude-patients` as the statement fails too, since a nightly job passes an old list.
`--forget-exclusions` still makes the file, as it always meant "these lists are all".

## Upgrading

A `data_dir` with the old copies, or with a snapshot of an earlier format, and no count, is 0.4.0's. Its copies are joined and written at the next start, index or draw.
The file keeps the spare's path. If the kit is read-only the old copy stays in use, so nightly jobs go on, and only new exclusions are refused.
A node that had never excluded anyone has no copy, which is why the snapshot's format counts.

`tests/node/test_exclusions_file.py` causes each row but the last, with the kit backed up at four moments.

## Hubs as witnesses

The last row was given up too soon. The node is what it once was, but the hubs and the file of cases are not. These were weighed, and the last was built.

| Who notices | Why not |
|---|---|
| The node looks for each case's text among its notes | Reviewers edit drawn cases, and typed ones are in no note. Stock phrases would bar honest nodes. |
| Hubs compare the number of a hospital's cases with its count of ids | A draw after the restore makes up the count. So do learnt digests. |
| Only each hub's file of what nodes have shown | It is in no backup, and a draw before the first link leaves nothing. |
| The ledger | A liar could write to it without end. |
| **Each change has a mark. Calibrations, drawn cases and each hub's file keep the marks.** | Chosen |

A mark is the time of a change, and the file keeps all of its own. So a later change can't stand in for a lost one, as it could with a count or with only the newest.
The marks replaced the count in `data_dir` too. A hub puts a node's marks in the announcement that precedes its questions. The node bars itself at once if it lacks one, and
writes that one down, so that `node index` refuses as well. A snapshot that was built before any hub was heard does no harm, since it serves only after a calibration.

Marks are times, and not random, for one reason. An operator who restores a node will often run `node init` with the lists before it links. That statement must cover marks that the node has yet to hear of.

`tests/node/test_restored_nodes.py` restores a real node under each of the three witnesses alone. Each time it scores nothing until it gets its list, and then holds the same patients as before.

**What is left has no fix.** Give a node a list, and restore it before it links to any hub. Take a second world in which the list was never given. Every byte at the node and the hubs is the
same in both, and the second must index. The same holds if every hub that heard the mark loses its disk before a calibration stores it.
A draw is safe even then, since its cases carry the mark.

## A list is saved once the replicas have it

The argument above is right, and so the fault was in the word: `node index` said that the node "remembers" a list which only one disk had.
And a restored node's nightly run indexed the patients again before the node had linked, though that snapshot was then barred.

Now `node init`, `index` and `cases` dial the replicas themselves, before and after their work. A replica replies only once the mark is on its disk.
A majority of replies makes the list saved, and any later majority has one witness. Without them the command says `NOT SAVED`.

| Option | Why not |
|---|---|
| Wait for the running node to pass the mark on | The first list is given before the node has ever run, and a restored node may be stopped. |
| Dial as the node does | That takes the running node's seat. The links on which nodes renew their certificates take none, so those are used. |
| Keep the list itself at the hubs, sealed | The node could then mend itself. But patients' ids would leave the hospital, under a key that is renewed every year. |
| Refuse to index with no majority | Hospitals may index before the hubs exist, and a backup from then looks like a new node. The snapshot is barred at the first link anyway. |

The price is that the nightly unit needs the network, and that a replica which drops packets costs a command 5 s, or 10 s with a new list.
A `draw_mark` of 0.5.0 has no check, and a slip in one barred its node for good. Such marks are now refused, which also replaced the guess about marks that count up.

The known issue's test ran no hub at all, so no system could pass it. `tests/node/test_restored_nodes.py` now restores a node that never ran,
kills both witnesses, starts another majority, and requires a refusal. With one replica of three, it requires `NOT SAVED`.

## Replicas share the marks, and an index needs a majority

Two holes were left, each with a test.

**A node that linked only to the replica which had missed its list scored cases.** That was the wrong answer: the snapshot held
the cases' own patients. Replicas now tell each other a mark as they hear it, and all their marks as the first thing on a new link.
A calibration needs a majority, which includes a witness, and a link keeps its order. So no new round trip is needed, and a replica
that has lost its disk gets the marks back too.

| Option | Why not |
|---|---|
| The node scores only once it has heard a majority itself | A sound node with one working route could join no calibration. |
| Put the marks in the ledger | A liar could write to it without end. |

**With no replica in reach, a restored node indexed.** The earlier reason for going on was that the hubs may not exist yet. But a
node can remember that they do. From the first time that a majority reply, `node index` refuses without one. That costs little,
as a new snapshot serves only after a calibration, which needs a majority anyway. A stored pin would show the hubs' existence sooner, but the nightly unit of 0.6.0 has no
network, and would then fail from the upgrade on. A backup from before that first reply is
[left open](no-fix-arguments.md#a-backup-from-before-the-hubs).
