# Long typed extra cases set a stratum's cutoffs

**Found by** a tester of the core. With cases of 8 words and extra ones of 32, the stratum was covered 53%.

**Cause.** Only drawn extra cases had any say in the word limit.

**Fix.** Typed ones are refused if their median is over 5 words more than 4/3 of the others'. Stored ones then count for nothing, and so do those of 0.5.0.
Raising the word limit was dropped on paper, since it would refuse every ordinary question. A smaller difference is left to the known issue of short questions.

**Test.** `tests/hub/test_later_commands.py`. **Cost.** A stratum whose questions truly are longer needs ten ordinary cases that show it.

**Three ways past it**, from a tester of the fix. Another stratum's terse cases hid them (56%), so each stratum is now judged. With only confirmed cases there was nothing to compare with (47%), so those are now compared too.

The third is open: beside drawn cases, nothing is compared (55%). Those don't show how long typed questions are, so the same check would refuse fair typed extra cases beside any short draw.
A word limit for each stratum would mend it, and was not tried. `tests/known_issues/test_long_extra_cases.py` shows it.
