# Sound sign-on tokens got 401

**Found by** a tester of the clients and connectors.

**How it showed.** RS512 and PS256 were refused if the key named no algorithm. So was `scope: "openid ask"` under `--require scope=ask`,
and the boolean under `--require email_verified=true`.

**Cause.** Such a key served only RS256, and claims were compared as whole strings.

**Fix.** An RSA key that names no algorithm serves all six of the manual's. `scope` and `scp` are split at spaces, and no other claim is,
or "former doctors" would pass for "doctors". Booleans and whole numbers are compared as JSON writes them.

**Test.** `test_sound_tokens_pass_with_any_listed_algorithm_and_any_form_of_claim` in `tests/hub/test_sign_on.py`. Two older tests expected
the first refusal. They now show it for keys that name their algorithm.

**Cost.** A provider that wants a key held to one algorithm must name it. Time is unmeasured.

**A fault of the fix.** A tester found that a PS256 token with no `kid` was now refused beside an RSA key with no `alg`, since two keys
fitted. The key that names the algorithm now goes first, and the same file tests that.
