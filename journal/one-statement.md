# The signed statement as the one source of who the replicas are

**The problem.** A tester who founded consortia by the manual found 14 bugs in an hour. The list of replicas was in a host's `hub.toml`, the operator's kits,
`addresses.json`, `views` and the orders. The statement travelled only inside the orders, so a replica had to know the others in order to learn who they were.
Our own clusters ran hubs from the operator's kits, which every command rewrites, so no test saw a stale one.

**The design.** Copies of a signed, numbered statement can't disagree: the higher stands. So it goes everywhere, and everything else is derived from it.

| Where | How |
|---|---|
| Every link to a hub | An optional field of the hello, which 0.7.0 skips. It is read before any other message. |
| A hub that is not listed | Its hello is read, and it is sent none. |
| Kits | The commands write it into each hub's kit, and a process into its own if it can. |
| Backups | It was already among the orders. A hub now reads it before it builds anything. |

## Options

**How the statement crosses a link.** A new kind of message closes a link to 0.7.0. A field of `Standing` and one of `Consensus` would have been two mechanisms, and
both come after `opened`, where the hub has already judged the peer by its old keys. The hello has neither fault.

**A replica that recovered among the wrong ones.** Recovery latches in six places: the two exchanges, the ledgers' and the epochs' `Replica`, the pins and the roll call.
Unlatching each would have been a second protocol. Building a second `Hub` in the same process races with the first one's writes, which run on in threads.
`execv` is a crash and a start, which everything already survives. It happens only when a peer's hello changes the replicas of a run that has not joined a view
with others, or when the run's own key has ended.

**A lone replica on an empty disk.** With only its founding kit, it can't tell its first start from a lost disk.

- A marker in the kit's `data/` that the first start uses up would be exact. But a Kubernetes Secret holds no folders, and it breaks every 0.7.0 kit whose hub has lost its disk.
- A copy of the statement in the host's kit is exact, and is what we use. My first guess was that the hub could always write it. All three of our deployments mount the kit read-only.
- So `hub add` and `status` name the file to copy, and a replica whose kit is read-only listens for 5 s first. Nodes dial every 0.5 s and hubs every 3.5 s. If the operator has not copied the file and
  nothing else runs, that replica is alone until something does. This is the limit that remains.

**Waiting for a removed replica.** Keeping its link until the change has ended helps only if it is alive, and a dead or stolen one is the usual case. Instead a view of every
replica of a later statement needs nobody else. The price is that the removed replica counts as a lost disk until that view forms. Before, the consortium waited for ever in that state.

**A stolen hub.** Counting a revoked certificate as a removal would let an admin token shrink the majority. The command now gives the signed statement straight to each hub, and saves it afterwards.

## What the search of states showed

I wrote the rules and the new scopes together, and searched before anything landed.

| Scope | States |
|---|---|
| One of two is removed, between two restarts | 904 |
| One of three is removed, after a view and a restart | 138,957 |
| A crash as one of four is removed, with no witnesses | 9,072 |
| One becomes two | 705 |
| The founder's disk goes back to when it was alone | 58,227 |
| The same, and another replica has never joined | 1,368 |

Without the rule that an outdated run votes only in a view, the fifth loses a write. Without the rule that a view two changes on needs every replica, the sixth does.
A scope that grew from one to three in a single step lost a write in three moves, as the two newcomers were a majority by themselves. Hubs refuse such a step, so it is not kept.

**Cost.** Each hello to a hub is longer by the statement, about 100 bytes for each hub and key. Nothing changes on the path of a question. A lone replica's first start from a read-only kit takes 5 s more.
