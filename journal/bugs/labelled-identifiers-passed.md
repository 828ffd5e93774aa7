# Identifiers with a label reached every hospital

**Found by** a tester of the clients, with eight forms such as `Patient: KOWALSKI, ZOFIA`, `Hosp No:` and a Python dictionary.

**Cause.** The patterns lacked those labels, names wholly in capitals, and single quotes.

**Fix.** They have them now. `MR KOWALSKI` still passes, since `MR ANGIOGRAM` has the same shape. It belongs to the known issue of names.

**Cost.** `Patient: ASTHMA, GOUT` is refused.

**Test.** The last in `tests/reading/test_identifiers.py`.
