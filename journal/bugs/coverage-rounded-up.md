# A card claimed 98% for 97.5%

**Found by** a tester of the clients. It showed with `alpha = 0.025`.

**Cause.** Each place had its own format. The shorter list, the floor, the calibration's report and the demo rounded to whole percents too, and the page to two decimals.

**Fix.** `as_promised` writes every promise, and rounds down to four decimals. The page does the same. Measured coverages are no promises, and still round to the nearest.

**Tests.** `test_a_card_never_claims_more_than_the_answer`. A plain floor would turn `1 - 0.07` into 92.9999%, so the test has that too.
