# Moving a hub

Every configuration repeats every hub's address. Moving one hub of a small consortium took 13 edits and
12 restarts. With 40 hospitals, it would take 40 other organisations' change windows.

| Option | What it leaves to do |
|---|---|
| Use DNS names, and point them elsewhere | Nothing, and it is still the advice. It can't change a port or a domain, or help a consortium that began with bare addresses. |
| Reload configurations without a restart | All 43 edits |
| The moved hub announces itself | Nothing for hubs, but nodes take no connections, so another hub must pass the word on anyway |
| A standing order, passed on to the nodes | Nothing, but see below |
| **That order, signed by the authority** | Copying one certificate to the hub that moves |

These were weighed on their properties. Only the last was built.

A plain order was the first design, and it had two faults. An admin token would have been enough to
make 40 nodes dial any address from inside their hospitals, and to make the page send patients' questions
to any origin. And orders' versions start again after they are lost, so a node could not tell a stale
hub's word from a new one. A statement that the authority signs and numbers cures both. It costs the
operator nothing, since the new host needs a certificate from the authority anyway.

The statement lists every hub, so a node that missed two moves needs only the last. Each process stores
it, because the hub that moved may be the only one up at the next start. A link that is up stays up, and
only the next dial uses the new address. So a mistyped move harms nothing while the hub still runs, and
another move corrects it.

Trying the old and the new address in turn was rejected. An old address that drops packets would add a
second to each redial, and a proxy that refuses it would start the 30-second wait.

A node that is away while every hub moves can't be told. It needs `addresses.json` copied by hand.
