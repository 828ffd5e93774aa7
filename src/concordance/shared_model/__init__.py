"""The shared model: naive Bayes over findings, from the sum of the hospitals' floored counts.

It knows no sockets, clocks or files.

1. `features` says what is counted, in notes and in questions alike.
2. Each node sends a `table` of its patients by condition and feature.
3. `vocabulary` puts the tables in the same terms, with the `synonyms` that their sums show.
4. `pool` bounds what any node can claim, and `rates` estimates each condition's from the sums.
   One with few patients borrows from those that look like it, or that have such `names`.
5. *Teaching* cases fit a few weights, one for each kind of `evidence`. In `building`, they also
   show which tables do harm, how far hard answers are `leaning` on a few, and each condition's
   `ceiling`. Where the tables say little, the model can also `recall` the cases' own words.
6. The result is a frozen `model`. One hub builds it, in floating point. Every hub then gets the
   same chances from it, in integers.

No promise rests on the tables being true. Lies can only make a worse model, which later cases then
measure. journal/shared-model.md has the attacks, and what each step gains.
"""
