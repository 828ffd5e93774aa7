# Joining by invitation

## The problem

Founding 40 hospitals took about 380 commands and 40 telephone calls, and renewing their certificates took 87 more. Each hospital sent a request, the operator signed it and sent
a kit back, and both compared a digest. [That design](provisioning.md) was chosen for its plain files, and it does not reach 250.

Three things had to stay true. A node reaches only the hubs' link port, perhaps through a proxy. That port speaks only mutual TLS. And the authority's machine may be off.

## Who signs

Only the last of these was built.

| Option | Outcome |
|---|---|
| Copy the authority's key to the replicas, as kubeadm does | Any hub could then sign new hubs and addresses, and every existing kit would need a new secret. |
| An intermediate authority, as step-ca has | Every existing authority has a path length of 0. |
| A key derived from the hubs' shared secret | Answering-only hubs have that secret, and keep it after they are removed. One of them could pose as every hospital. |
| Accept only the keys that the ledger lists | A restore of an old backup would lock out every node that had renewed since. |
| **Each replica signs with the Ed25519 key that it already has** | Every hub's configuration lists the public halves, so nothing is handed out. A hub makes trust anchors of them, whose name constraints allow nodes, and no hub. |

## How a stranger gets in

The first plan was a bearer token and an HTTP route. Hospitals need not reach that port, and a load balancer may end its TLS with another certificate. The second plan made client certificates
optional on the link port, which would put a parser in front of anybody.

So the invitation is itself a certificate with its key, in a role that can do only one thing. The listener did not change. The authority signs it, so an admin token alone still can't make a member.
Renewing then needed no design of its own: each certificate is the next ticket.

## Traps

- **One use across hubs.** `spent-ticket/KEY` is a ledger write that names a revision. The test spends five invitations at three hubs at once, and one of each three gets in.
  On its second run a loser was told only that "a later write came first". A hub now looks again after a conflict, and says that the ticket is used.
- **A lost reply.** The value is the new key's digest, and the node stores that key before it dials. So any replica signs the same key again, with no new entry. That makes several tickets for one key,
  which is why a ticket is known by its key and not by its serial number.
- **Revoking a key that the operator never saw.** A list of current keys would let a thief race the revocation with a renewal. Instead each descendant carries its invitation's serial number and start date.
  `member revoke` already revokes by both, so it did not change, and it still needs no majority.
- **A liar could fill the ledger by renewing.** A ticket can be spent only in its last 150 days.
- **A node that renews dials again.** 250 that joined in one afternoon would be missing together, so each takes a moment within 30 days from its ticket's serial number.

## What it costs

The operator now runs one command for all hospitals, each hospital runs one, and nobody runs any to renew a node. But an invitation is a secret, where a request was not, so signing by hand stays.
In one run on two cores, 250 invitations took 3.5 s to write. All 250 then joined three real replicas in 9 s, 50 at a time.

A renewal does not end the earlier certificate, which has at most 120 days left. Ending it would lock out a node that crashed before it had stored the new one.

## When every hub's disk is rolled back

Only the ledger knew that an invitation was spent, so whoever found a copy could use it again after a restore. Two tests with real processes showed that.

| Option | Outcome |
|---|---|
| Nodes keep a sealed list of spent tickets, as they do of removed cases | Not built. It is a second paged set, for something that lasts two weeks. |
| Refuse invitations while a loss is unaccepted | The hole opens again at the calibration. And the operator may need to invite before that. |
| **Refuse every invitation that is older than the discovery of a loss** | Built. Nodes' marks already show a loss, so the ledger only adds its time. Unused invitations must be written again. |
| **After a start, take no older invitation until all but the budget of the members have shown their marks** | Built, since a finder could otherwise come before the nodes. A new invitation needs no wait, so expired nodes can't deadlock it. |
| **A node's certificate shows that its ticket is spent** | Built. It also covers renewals, and the time before the first epoch. |

Before the first epoch, a hospital that has joined and never dialled leaves no trace on any running process. Its invitation then still works again. The comparison of times trusts the operator's clock to be near the hubs'.

## Renewing what was not invited

At first each certificate came with a separate ticket. So a node that was signed by hand had none, and that is every node of 0.4.0.

Hubs could have sent such a node a ticket over its link. But the second certificate only told the listener that this link is not for questions, and a protocol name in the handshake (ALPN) says that too.
So a node's certificate is now its own ticket, `ticket.pem` is gone, and replicas sign only for the role `node`. A hub of 0.4.0 picks no protocol, and the node hangs up before it would take its own seat.
A certificate that the operator signed for under a year is not renewed, or a trial of 30 days would become a year at the node's first start.

| Where the renewal is kept | What goes wrong |
|---|---|
| In the kit, as before | A Kubernetes Secret is read-only. A kit that is copied afresh at each start loses the key, after its ticket is spent. |
| In `data_dir` | A node that loses its disk also loses its seat. |
| In the kit if that can be written, and else in `data_dir` | The copied kit again. |
| **In each of the two that can be written** | Chosen. `data_dir` now holds a key, beside an index that is as private. |

The node uses the newest of those and the configured one, by start and then by end. A renewal keeps its start, so a key that the operator signs later always wins.
The test of the Secret has real links and replicas, but stands in for the read-only mount. By hand, a running node whose kit took no write renewed, restarted and was then revoked.

A second reader then found three faults, each now with a test that failed before.

- Revoking a key by its digest missed a holder who had renewed. Hubs now follow the spent tickets from a revoked key. So a request must be in its sender's name, or a liar could tie another's key to its own.
- The yearly `consortium renew` of 0.4.0 put a node back on its first key, which was spent. The node's own renewal now wins until its last 30 days.
- One copy that was cut inside its key stopped the node, though the other was whole.

## Why hubs' certificates stay by hand

| Way | Why not |
|---|---|
| Replicas sign for hubs | Callers' browsers and libraries trust only `authority.crt`, whose path length of 0 allows no signer below it. Nodes could be taught to, but one replica could then pose as the other two, and vouch as a majority. |
| The authority's key on the replicas | The same, and any hub could sign new addresses. |
| Sign many years' keys at the founding | A stolen kit holds them all, so it is one long certificate. |
| A timer on the operator's machine | That machine may be off, and has no way to write on a hub's host. An operator who has both can put the manual's lines in a timer. |

So it is one `consortium renew` a year for all hubs, and one copy each, whatever the number of hospitals. It keeps the key. An `http_certificate` can come from any tool that renews, since the hub follows the file.
