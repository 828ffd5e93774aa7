# Dialling through real networks, and the end of a certificate

Every test cluster dials `127.0.0.1` with a fresh certificate, so four faults went unseen until the
node was put behind the things that hospitals have.

## A name with several addresses

The dialler picked one address at random and left the rest to later retries. A running node got there
in the end, but `doctor` tries once. With an A record that works and an AAAA record that doesn't, it
called a healthy hub unreachable half of the time.

Trying the addresses in turn is simpler, but an address that drops packets then costs a whole timeout
on every attempt. We race them as RFC 8305 describes, with `aiohappyeyeballs`, which was already
installed as a part of aiohttp. It returns a bare socket, which the proxy tunnel and `doctor` need.

## A proxy that says no

Three links, each retried every 0.1 to 0.5 s, sent a wrong password ten times a second. That locks a
directory account within a second. Backing off after every failure would be wrong too: a proxy also
reports a hub that is restarting, with a 503, and the node must be back in under a second. So the
status decides. After 401, 403 or 407 the wait is 30 s, and doubles up to 15 minutes. We did not stop
for good, because a proxy whose own directory is down also says 407.

The first attempt still sends the password three times, once for each hub.

## Port 443

The hub's unit had an empty capability set, so it could not listen on the one port that Squid tunnels
to by default. It now has `CAP_NET_BIND_SERVICE` and no other. We checked this with `setpriv`, as an
unprivileged user with no new privileges: binding 443 failed with the old set and worked with the new.
It has not been run under systemd itself, or against a real Squid.

## A link that outlives its certificate

TLS reads the date at the handshake only, and links last for months. Each channel now compares its
peer's expiry with the wall clock on its heartbeat tick. A timer would have been wrong after a suspend
or a step of the clock.

That alone would have made an outage. A hub takes up a renewed certificate without closing its links,
and the certificates of a new consortium all end in the same second. A year on, every node would have
lost all three hubs at once. Closing a hub's links when it renews has the same effect if the operator
renews all three together. So the dialler redials once, at a random moment between a day and an hour
before the hub's certificate ends. A hub that is renewed later than that still loses those links at
the expiry, for as long as a redial takes.

The expiry of the authority's own certificate is still checked only at the handshake.

## The limits on links in 0.5.0

A hub closes a node's link if the node sends a frame over 64 KiB, or leaves 8 MiB unread. It does the same
if the node sends much more than it was asked for. What a node owes lapses 5 s after the deadline. Beyond that, it may send
100 messages a second and 400 at once, and link twice a second and 20 times at once. Those limits go by the node's name, so they
outlast a link.

A node that has been silent for 1 s is not asked, and is missing. After 4 s of silence the link closes, and
is dialled again within 0.5 s. One address may start 50 TLS handshakes a second, and 300 at once. A hub begins
200 a second in all, and addresses take turns. It holds at most 256 unfinished connections, or a sixteenth of its open files, and then
drops one of the address with the most. A node may replace its own live link three times, and then once in ten minutes, so of two copies one keeps it.

A node queues up to 4,096 questions for a plug-in, and replies `failed` to any more.

## Python 3.14

A test sent 60,000 nested lists in an unknown field and expected the link to close. From 3.14, C code
may recurse as far as the stack allows, so the field was skipped, as unknown fields should be. The test
was wrong and the product was not. It now accepts either end for that frame, and a second test sends 4
million levels, which must close the link on every version.
