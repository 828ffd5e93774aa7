# Long typed extra cases set a stratum's cutoffs

**Found by** a tester of the core. With cases of 8 words and extra ones of 32, the stratum was covered 53%.

**Cause.** Only drawn extra cases had any say in the word limit.

**Fix.** Typed ones are refused if their median is over 5 words more than 4/3 of the others'. Stored ones then count for nothing, and so do those of 0.5.0.
Raising the word limit was dropped on paper, since it would refuse every ordinary question. A smaller difference is left to the known issue of short questions.

**Test.** `tests/hub/test_later_commands.py`. **Cost.** A stratum whose questions truly are longer needs ten ordinary cases that show it.

**Three ways past it**, from a tester of the fix. Another stratum's terse cases hid them (56%), so each stratum is now judged. With only confirmed cases there was nothing to compare with (47%), so those are now compared too.

Beside drawn cases, or even one drawn extra case, nothing was compared (55%). A draw doesn't show how long typed questions are, but hubs take questions as short as it.
So typed extra cases are now always compared, with the longer of the word limit and the ordinary cases. The tester's case is refused.
The last two tests in `tests/hub/test_later_commands.py` failed before.

That costs a refusal of fair typed extra cases of over 47 words beside the default draw of 32, until they are cut to that length. Stored ones count for nothing, those of 0.5.0 too.
A word limit for each stratum was dropped on paper: hubs don't know a question's stratum, so each short question would need cutoffs of its own.

A note also said that extra cases stay "until --extra replaces them", though it adds to them unless a file of cases comes too. It now says so.
