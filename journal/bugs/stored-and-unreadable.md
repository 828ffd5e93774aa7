# Hubs stored what they could not read or copy again

**Found by** a tester of saved data, and a tester of the stated limits.

| How it showed | Cause |
|---|---|
| One confirmation, whose Phenopacket had a label of 1,001 characters, gave 500 for `status`, `audit` and `token revoke` at every hub | The label became the answer after the request's limits were checked. Writers encoded it unchecked, and readers decoded it with the limit. |
| A hundred refused erasures of ids of 50,000 characters shut a replica out, and spoiled backups | Each was kept under its id, and a page counted only its values' characters |
| 30,000 names in `written_off` stopped all writes | They made one command, and so a ledger's head of 5 MB, where a frame holds 4 |
| A packet's code of 256 characters gave 500 for leads | As the first. A typed question that begins with `[findings]` did the same, which the tester had not seen. |
| `--add` passed 50,000 cases, and the export was refused | Only a request's list had the limit |

**Fix.** `hub/ledger/gate.py` has the type of each kind of key. Every command and restriction passes it, and is refused unless its
values decode and it has under 1 MiB. Readers use the same table, and take a value that they can't read for none. Pages are cut by
encoded bytes, with their keys. The routes also refuse each of these inputs early, in better words.

**Healing.** An overlong diagnosis is cut to its limit as it is read, and stays the miss that it was. Long keys stay, and now fit
their pages. A head that no frame can carry is cut back when its file is opened. No other replica can have been sent it, so
none has voted for it, and dropping it is the same as a disk that lost its last write, which every start allows for.

**Considered and dropped.** Deleting the long keys would change the map's checksum, so that upgraded and older replicas would
pass them back and forth. Sending a large entry in pieces needs a new message, and would have saved 60,000 orders that
nobody meant, for every node to keep. A gate in the map's `merge` would also judge what peers and backups bring, where a refusal
splits the replicas.

**Cost.** One more encoding and decoding of each write, and one more encoding of each entry that is copied. Neither was timed. A replica
that still runs 0.7.0 goes on failing on such entries until it is upgraded.

**Tests.** `tests/simulation/test_anything_accepted.py` stretches each part of a request to each writing route, and fails if a route
is added without an example. It then compares a wiped replica and a restore with the first hub. Its second test plants each old
entry. The issuers' routes only meet refusals there, since the simulator has no provider. `test_confirmation_store.py` tries the gate
alone, and `test_stored_cases.py` the count.
