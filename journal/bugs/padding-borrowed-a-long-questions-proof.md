# Markup, repeated results and unknown codes borrowed a long question's proof

**Found by** a tester of the core, with plain use and no liar. The codes were a known fault of vocabularies.

**How it showed.** Two findings in a paragraph of HTML got the long questions' cutoffs, and were covered 58% of the time. One finding with eight
normal heart rates got 9%, and codes that no case has 13%. All claimed 95%.

**Cause.** A length was counted on the text as written, and then corrected for each kind of word that somebody knew the reader to drop.

**Fix.** The length comes from the bytes that nodes score, and a question also needs enough words that the cases use.
[The design](../scored-lengths.md) has the options. A stored epoch keeps its cohorts, since hubs of 0.7.0 may still serve it, and gains only the refusals.
A bridge ignores those, or it would drop a rule that such a hub had just answered by.

**Wrong guesses.** Counting only present findings answered 84% of cut reports at 78%, where 0.7.0 refused 96% of them. Counting each word once
within a finding added nothing to the limit on known words.

**Tests.** `tests/hub/test_borrowed_proofs.py` has the property, and 21 paddings on a new and a stored epoch.

**Cost.** Up to 1% of questions that are like the cases are refused, and about 0.1% on general hospitals. Epoch records go to format 7.

**What is left.** Padding with the cases' own words, above all with denials. `tests/known_issues/test_low_coverage.py` shows it.
