# One caller's costly requests stopped a hub

**Found by** the review that opened the round.

**How it showed.** Large junk in the shape of a JWT, with no token, left 2-16% of others' questions answered in 1 s. Four
over-long lists a second made nodes drop their links. With 900 calls a second of `/metrics`, 27 of another's 300 were in time.

**Cause.** A token's limit counted calls, and not the hub's time. A stranger's token was parsed twice, in Python, outside its
address's turn, even with no issuer. A list's names were folded three times, a character at a time, through a cache that
rare letters overran.

**Fix.** `hub/http/turns.py` times each stretch of computing in every route. A token that takes over 5% of the hub, and any
address whose token must be verified, waits its turn for half the hub, and is refused after 1 s. The single stretches are
shorter too: a token is not parsed if there is no issuer, only `iss` and `kid` are read before its key is chosen, and names
are folded once, in bulk. The new fold equalled the old on every code point, and on 100,000 random runs of marks.

**Tests.** `tests/faults/test_costly_callers.py` floods seven ways. Five of them fail on the last release, with 0 to 9 of 100
questions in time. The review's three scripts now give 100%, 300 of 300 and 295 of 300.

**Ideas that were dropped.** Charging for the whole of an answer would hold one busy, honest token to half the hub. A gate only
at a request's start lets a burst through before its first cost is known, so there is a second after the body is read.

**Cost.** A token with costly requests, such as a fast scrape of `/metrics`, can get `rate_limited` below its rate of calls.

**Second attempt.** The tester of this fix sent notes of 4,900 characters at 300 a second from a lone token, and 48-61% were
answered, against 90-100% before. The new identifier check had made them costly, and a debtor got half the hub though nobody
wanted the rest. The check now skips texts with no sign of a label, and a lone token gets 90%:
`test_a_costly_caller_that_is_alone_gets_most_of_the_hub` in `tests/hub/test_turns.py`.
