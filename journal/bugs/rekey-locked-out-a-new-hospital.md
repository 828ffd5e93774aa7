# A routine change of key locked out a hospital that had only joined

**Found by** a tester of the replicas and the operator's tools.

**How it showed.** Its node first started after `--end-old`, and was turned away as revoked, with its invitation spent.

**Cause.** An ended key's certificate counted only if a hub had seen it on a link.

**Fix.** A replica saves the name, key and invitation with each signing, and such a certificate counts too. The spent ticket alone would not do: it names no hospital, so a thief could sign one hospital's key for another's name. It costs one more order for each signing.

**Test.** `test_a_hospital_that_has_yet_to_start_outlasts_the_key_that_signed_for_it` in `tests/simulation/test_operated_replicas.py`.
