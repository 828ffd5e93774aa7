# A language model's ruled-out options tied with its choice

**How it showed.** A server that writes -9999 for a very unlikely token gave three options equal weights, though it was sure of one.

**Cause.** A letter with no chance was taken for an unlisted one, and got the least chance above zero in the list. That was the winner's.
A server that listed only the winner had the same effect.

**Fix.** A listed letter keeps its chance, and `null` is read as none. An unlisted one gets no more than the least listed token, or than
the listed ones leave. No letter falls under a billionth of the likeliest, so no candidate ends with nothing.

**Test.** `test_a_letter_that_the_model_rules_out_does_not_tie_with_its_choice` in `tests/node/test_model_scorer.py`.

**Cost.** Nodes with a language model get a new fingerprint. A trial at the start can't show that a server never sends such
values, so the old fingerprint could not be kept for any of them.
