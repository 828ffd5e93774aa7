# An attempt to break invitations, the node's short path and the users' tools

It started from the code and the promises. Each find has a test that failed before its fix.

## Finds

| Find | Fix |
|---|---|
| An invitation that had been replaced still took the seat, after the hospital had joined with the new one. And a thief who renewed first went on renewing for ever, since the manual's remedy was only to invite again. | The ledger keeps `joined/NAME`, the start of the newest invitation that was used. Earlier invitations and their tickets are refused. Two from the same second are not told apart. Ending the earlier certificate too would cut off a node that is changing over. |
| A copy of the operator's folder could renew a key past a revocation by a copy that never knew it. | A node's renewal keeps its start, so the revocation by name covers it. Asking the hubs would have ended renewing offline, and hubs know only the keys that have dialled them. Signing the old request in a folder that never signed it is still a new grant. |
| A join that was run again after it had stored its certificate said "already used", which the manual reads as a stolen seat. | The key on which a ticket was spent stays until the next is. |
| A hospital got 80 certificates in 6 s from one invitation. Each came with a ticket that could hold its own link, since that limit went by serial number. | Links and applications are limited by the ticket's key. |
| A replica's certificate with the units `node` and then `hub` passed the name constraints, and was read as a hub's. Only a replica could sign one. | The first unit counts. |
| A spot check always had the previous question's `share`. Liars who lied only when it changed would never have met one. | It is drawn from the tokens that have lately followed the last one. A plain draw from recent tokens would stand out in bursts. |
| A `read` token on the clinician's page was told to try again. | It is told where it belongs. |

## Stated at first, and fixed later

- Once every disk was rolled back, a used invitation worked again. See [the options](invitations.md#when-every-hubs-disk-is-rolled-back).
- A request for reasons is up to 17 questions, and was one call against the token's rate. Each now counts. Paying beforehand would shut out any token whose rate is under 17, as a clinician's is.
  So the token runs into debt, and its next request waits.
- One name after an answer showed liars which `share` was the admin's, for good. Past the budget, they could then be honest just for `evaluate`.

| For the `share` | Outcome |
|---|---|
| The admin borrows another's, as a spot check does | Not built. A fast `evaluate` would take a clinician's turns at a plug-in. |
| A new number for each question | Not built. Nodes could no longer serve callers in turn. |
| New numbers whenever names are told | Not built. The names would still expose the questions that are out. |
| **Numbers last four deadlines, and their names follow once all their questions are settled** | Built. Beside a flood, the other token still got 300 answers of 300, with 1 thread and with 32. |

A hub that dies now takes about two seconds of names with it, where it took one. Liars can still see a burst, or which hub asks little but spot checks. Only confirmed diagnoses are sure to show those.

## What found nothing

The live runs had 7 hospitals of 6,000 synthetic notes and 3 hubs, all on two cores.

- 210,562 random texts were read alike by the native path and the plain one.
- No change of one byte in a signing request raised anything but a refusal. Any other exception would end the hub.
- A renewal whose write failed at each of its three files succeeded afterwards. An expired node was refused, and came back with a new invitation.
  On rolled-back disks, `status` named a revoked hospital, and `member revoke --again` turned its renewed key away.
- Over three pauses under load, the node counted in none of 192 answers. Every answer with all nodes had the same set. The default record held no question's text.
- By reading only: everything that a link's cached terms rest on clears them, and no history was found in which a witnessed revision ends a later hold.
- `ask --file` gave 10,000 answers in order across a hub's restart. It lost none when two hubs were killed, stopped within a second of the third, and left whole lines after Ctrl-C.
  None of 83 variants of a CSV and a JSON file was misread.
- The shorter list held the answer for 88.0% of 1,500 held-out questions with 1.6 conditions, where the set held it for 97.5% with 3.6.
- Malformed CDS hooks, reasons for 19,000 characters of punctuation, and a `read` token on six other routes all got proper replies.

Not tried: hubs of 0.4.0, a moved or removed hub, and a disk that is really full.

## Tests that had changed

Every fault is still caused. Three tests check less than they did.

- The simulated mutings run with the discount off, and no live test mutes a flood under a ramp that the hub chose. Both floods that did that are now discounted, with sets of 4.1 of 50.
- A stall at a calibration's highest pace now ends after about 2 s. A node that stays silent after 1,000 of 2,400 cases is down, where it was not before.
- The test that the synthetic workload is not easy scores it without the hospitals' own models.
