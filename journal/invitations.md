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
| **Each replica signs with the Ed25519 key that it already has** | Every hub's configuration lists the public halves, so nothing is handed out. A hub makes trust anchors of them, whose name constraints allow nodes and tickets, and no hub. |

## How a stranger gets in

The first plan was a bearer token and an HTTP route. Hospitals need not reach that port, and a load balancer may end its TLS with another certificate. The second plan made client certificates
optional on the link port, which would put a parser in front of anybody.

So the invitation is itself a certificate with its key, in a role that can do only one thing. The listener did not change. The authority signs it, so an admin token alone still can't make a member.
Renewing then needed no design of its own: each certificate comes with the next ticket.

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

A renewal does not end the earlier certificate, which has at most 120 days left. Ending it would lock out a node that crashed before it had stored the new one. Hubs' own certificates are still renewed by hand,
since clients and nodes trust only the authority for those.
