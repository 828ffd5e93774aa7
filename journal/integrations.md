# The examples for integrators

## HAProxy: whose certificate is it?

`verify required` checks only the authority. With a public authority, any host would do for a hub.

I first took the name from `HUB_N` and sent it as SNI, which HAProxy then checks. That needed no new
setting, and it did keep questions from an impostor. But health checks send no SNI, so they passed, and
HAProxy does not retry a wrong name: one question in three got a 503, for good. `verifyhost` covers the
health checks too. It takes only a constant, so the name is a setting whose default is `hub-N`.

For a name that does not resolve, `init-addr libc,none` lets HAProxy start. A `resolvers` section would
also find the hub later, but it does not read /etc/hosts, so I left it out untried.

## CDS Hooks: which findings does the patient have?

The first version asked about every Observation that was not `valueBoolean: false`. But FHIR's own
example of vomiting has the coded value "Absent", and a status can withdraw a result. A list of ways to
say no would always miss one, so a finding is now asked only if it is recognisably present. What is
neither is counted on the card.

It trusted the EHR to sort by date, and took a fever of ten years ago for today's. It now reads the dates,
and stops at 30 days, which is a guess. The limit runs from today and not from the newest finding, or an old
chart would always look current. Its wording, "What is the likely cause?", gave support to conditions with
"cause" in their names. Any other frame has words too, so the question is now only the findings.

The specification asks for a 412 when a prefetch key is missing. From version 2.0 a client may send an
OperationOutcome in its place. That gets a card, since a clinician never sees a status code. The
specification also expects a reply in about 500 ms. A hub's deadline and one failover can pass that, so
the service waits 1.5 s.
