# A withdrawn sign-on key kept working

**Found by** the review that opened the round.

**How it showed.** A provider rotated its key, and its key set held one odd entry. The withdrawn key got 200, and the new
one 503. Also, an RSA key with no `alg` took PS256, and an `authority` with an accent gave a 500.

**Causes.** The whole set was decoded as one typed list, so one entry failed the fetch, and the old keys were kept as in an
outage. Every algorithm was allowed for every key. And a fetch caught only some errors: any other ended the task that
renews the keys, which nothing watched.

**Fix.** Entries are decoded one by one, and unusable ones are skipped. A key is used with its own algorithm only. Any error
in a fetch becomes the issuer's `problem`, and renewals go on.

**Tests.** In `tests/hub/test_sign_on.py`: `test_an_odd_entry_in_the_key_set_keeps_no_withdrawn_key_alive`,
`test_no_error_in_a_fetch_ends_the_renewal_of_keys`, and two more unsound tokens in the first test.

**Cost.** A provider that signs with PS256 must now name that in its key, as sign-on.md always said.

## A hub that could not reach the provider kept its keys for a day

**Found by** a reader of the manual. A stolen key that the provider had withdrawn worked at such a hub for that long.

**Fix.** Keys now go 15 minutes after the last good fetch, and a failed fetch is repeated in 30 s. No limit can be nothing: a
provider that is down and one that has withdrawn a key look alike from a hub that is cut off.

**Test.** `test_a_key_outlasts_a_short_outage_of_its_provider_but_no_long_one`.

**Cost.** An outage of 10 to 15 minutes now locks out clinicians whose tokens have yet to expire. The same holds for an EHR's keys at the CDS service.
