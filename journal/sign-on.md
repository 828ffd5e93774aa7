# Naming the clinician who asked

A hospital had one token for each system, so the audit record said `ward-7` and never who. Issuing a token to each
of thousands of clinicians would leave the consortium's operator to track every hospital's joiners and leavers.
The hospitals' own providers already do that. [docs/operator.md](../docs/operator.md#sign-on) describes the result.

Only the choices with figures were tried both ways. The others were settled by argument.

## An issuer is an order

With issuers in `hub.toml`, removing a hacked one would take an edit and a restart on every hub, and a hub that was down
would come back still trusting it. As an order, it gets the proof that tokens have, with no new protocol. The condition is that
a clinician's token is looked up in the same place as any other, `Tokens._valid`, which also runs again once the nodes have replied.

The keys are not orders. Each hub fetches its own, so hubs can differ for 5 minutes about a withdrawn key. Replicating them would
make every rotation need a majority of hubs. An operator who can't wait removes the issuer.

## Verifying once

`python -m journal.experiments.sign-on.cost`, with 5,000 people and RS256. These are processor times from three runs on a busy 32-core VM.

| Token | To check it |
|---|---|
| A hub's own | 1.7–2.8 µs |
| A clinician's, the first time | 120–202 µs |
| A clinician's, afterwards | 6.1–9.0 µs |

Verifying every time would take more than a core at 10,000 questions a second. So the hub remembers the token's hash with the key and the
order that it was verified under, and each request checks that both still stand. The other way was to exchange the provider's token
for one of the hub's. That needs either an order for each sign-on or a second kind of signed token, and every caller would have to do it.

PyJWT does the checking. Its own key client blocks, so the keys are fetched with aiohttp. Importing the two
added 0.23 s to the 0.9 s of a hub's imports, in one run on the same VM.

## One share for a hospital

The obvious design makes each clinician a caller. But fair shares, the connection budget and the evidence for muting all assume that a
caller can't make more callers. A hacked provider can make up any number, and would then take nearly all of a full hub, and pass for the
many independent callers that muting waits for. So these count the issuer. Each person also has a rate, which is taken first, so that
one runaway script uses up only its owner's. The price is that a large hospital and a small one get equal shares of a full hub.

## A key that the hub lacks

A token under an unknown key is either forged or just after a rotation. The common design refuses it if the keys were fetched
recently. Then a stranger who keeps causing fetches makes real clinicians get 401 after a rotation, and the page signs them out. Here the request waits
for a fetch that began after it arrived, and all waiting requests share that fetch. If it fails, the hub says that it doesn't know.

That refusal has its own code. `epoch_not_ready` would have fitted, but the client queues *other* questions behind that one, so one
dead provider would have held up every clinician of a shared client. With a provider that hangs, the client tried three hubs, and gave up after 9.0 s.

A discovery document can point `jwks_uri` anywhere, so a hacked provider could make hubs call addresses inside their own networks. The
hub follows it only on the issuer's own origin. For the same reason, the API's fuzz test leaves out `PUT /v1/issuers`.

## CDS Hooks

The first plan was to pass on the hook's bearer token. But that token stands for the EHR, and the user is named only in the body, as
`context.userId`. So the example sends `on_behalf_of`, and the record shows whose word it is: `ehr:Practitioner/7`. No token's name can
hold `:` or `/`, so nobody can write another's names. Passing the token on remains as `--sign-on`.

## What two providers showed

The tests use oidc-provider-mock, which is Authlib's server. It fails with Authlib 1.10, so the tests pin 1.6. It has no PKCE or CORS of its own,
and `tests/providers.py` adds them.

[glewlwyd.py](experiments/sign-on/glewlwyd.py) runs Debian's Glewlwyd 2.7.5 with PKCE required, through its API and not a browser. Its ID token
was answered and named in the record. Its access token, which has another audience, was refused. After a change from an RS256 key to an ES256 one, the new token
worked at the first try, and the old one was refused.

It also found a fault. The page sent no `nonce`, which is optional in this flow, and Glewlwyd gives no code without one. The page now sends and checks one.
Glewlwyd's `sub` is 32 random characters, as many providers' are, so an operator who wants readable names needs `--name-claim`.

## The log

One ration of lines for all refusals would let a stranger's flood hide the use of a revoked token, so there are two. At one line in 10 s
each, they come to under 10 MB a day. A line names the route and not the path, since people paste tokens into URLs.

## Not done

- The page doesn't renew a token, or end the session at the provider.
- No alert rises for a provider that is out of reach. The log and `issuer list` say so.
- Hubs don't reach providers through a proxy.
- A provider's name is looked up in the event loop's few resolver threads, which links to other hubs also use. Many providers with hanging DNS could
  delay a redial. This was not measured.
- No commercial provider or real EHR was tried.
