# Breaking the audit record, the exclusions and the case ids

An independent attempt, from the code and the promises. It had about 15 minutes on two cores.
The finds that it left open have since been fixed: see [who-a-patient-is.md](who-a-patient-is.md#names-keep-their-schemes) and [case-ids.md](case-ids.md#different-ids-are-different-patients).

## The audit record: nothing lost

[struck_under_load.py](experiments/audit-journal/struck_under_load.py) runs 7 nodes, 3 replicas and an answering-only hub, with 12
closed-loop callers. It strikes a hub, wipes it, restarts it, and compares every answer that a caller got, and its set, with `audit`.

The strikes before the wipe were: none; a pause; a cut from the other hubs, both ways or either one; a cut of two hubs from the other two;
a pause of another hub; a kill of every hub; and a kill of the others twice in 2.5 s. Each was done with a replica and with the
answering-only hub as the one wiped.

**29 strikes in three runs, 58,622 answers, none lost or changed.** The check can fail: with `Audit.written` made to return at once,
the first strike lost 3 answers. The first run ended after 6 strikes, since the script waited for a vote while a replica was down, which
the manual rules out. A kill keeps the page cache, so none of this tests the syncs.

## Exclusions

A sweep excluded one of four patients in a run that had their Patient resource: by id, by identifier or by a draw. Then it indexed
each pairing of an export (none, whole, without that patient, without Patient resources, with new ids) and a table (none, numbers, ids,
with a system, padded, its own numbers). Numbers were apart from the ids, or overlapped them. Of 666 runs, 60 were refused.

| Find | Cause | State |
|---|---|---|
| `node init` forgets everyone when `exclusions` moves from one named file to another. The error for a read-only file advises just that. Found by reading. | It looked only at the new file and the kit's, and wrote over the count. | Fixed: with no list, it refuses fewer ids than the count. With any list it still believes the operator. |
| The patient returns in a table, if their number is another record's id and the export has no Patient resources. | A bare reference to that id cleared the remembered number. | Fixed: only a record clears it. The cost is that the other record stays out of such an export too, as the manual says. |
| The patient returns as `mrn\|00100`, where the resource had `mrn\|100` and is not in the run. | A name with a system is compared by its exact digest. | Open. It needs a digest of the system with the loose value. |
| A stranger in a table of `own` numbers is dropped, if that is an excluded patient's number. | The filter never hears of `table_ids`. | Open |
| A stranger whose number is a listed `Patient/ID` is dropped, though the resources and `table_ids` tell the two apart. | `_borrows` allows for draws of version 0.4.0, and can't tell those from an operator's list. | Open |

The sweep's other dropped strangers all had a number that overlaps an id, with the telling resource absent or given a new id. The manual
says that both then stay out. It was not run again after the fix.

## Case ids

Both finds have one cause: wordings still decide who is a copy where ids are at hand. They were shown on the planning code, with no hub.

| Find | State |
|---|---|
| An export with one new row was read as if no row had an id. Two patients of one long wording and answer became one, and repeated rows cost 4 of 60 patients with "Chest pain". | Fixed: a row with an id is always its own patient, and only the rest are estimated. |
| A removed case that is added again from an export displaces another patient of its wording. If the two answers differ, that looks like a relabelling. | Open. Trusting different ids in `not_in` would mend it. But a backup of version 0.4.0 from before an edition gives the same patients other ids, and an added export would then count them twice. |

Reading the tombstones, their stamps and the witnesses showed no way for a removed case to return. No restore was run.

## Not tried

Hung or full disks under load, power cuts, two wipes before a repair, 40 nodes, open-loop overload, a rolling upgrade, OMOP sources,
restores of real hubs, and editions with splits.
