# Long typed extra cases set a stratum's cutoffs

**Found by** a tester of the core. With cases of 8 words and extra ones of 32, the stratum was covered 53%.

**Cause.** Only drawn extra cases had any say in the word limit.

**Fix.** Typed ones are refused if their median is over 5 words more than 4/3 of the others'. Stored ones then count for nothing, and so do those of 0.5.0.
Raising the word limit was dropped on paper, since it would refuse every ordinary question. A smaller difference is left to the known issue of short questions.

**Test.** `tests/hub/test_later_commands.py`. **Cost.** A stratum whose questions truly are longer needs ten ordinary cases that show it.
