# At 5,000 conditions the guide joined no synonyms, and a full model lost its best findings

**Found by** the check of the national target, whose guide advised 3,605 of 5,008 conditions. That figure did not recur, and may have come from the benchmark.
[The journal](../many-conditions.md) has the search for it, and the numbers.

**How it showed.** Forty hospitals of 50,000 notes gave sets of 386. A model with half again as many postings as its limit gave sets four times as large as a whole one.

**Causes.** Synonyms had to reach a fixed cosine, which sparse counts can't. Names lent by their rarest words. A model over its limit emptied the rarest features' rows, to keep out made-up words, but true rare findings say most.

**Fix.** A cosine is judged beside the noise of its phrases, and the worth of each word of a name is learnt. The postings that say least go first. Features that no more than a budget of tables have can take only half of a full model.

**Wrong guesses.** The cap on features costs 2%. For a while the true families seemed to do harm, since I had them in the generator's order, and a catalogue is sorted.

**Cost.** Models are up to 60% larger, and a question takes about 4 µs more at 1,000 conditions.

**Tests.** `tests/shared_model/test_many_conditions.py`. All four fail on 0.7.0.
