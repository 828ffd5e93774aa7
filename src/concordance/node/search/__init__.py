"""The built-in scorer: it learns from the hospital's own patients what marks each condition out.

1. `indexing` stores each note's terms, and where each word and pair of words occurs. It needs no
   list of conditions.
2. When a candidate is first asked about, `patients` searches that index for the patients who have
   it, by their coded diagnoses or else by what their notes mention.
3. `profiles` keeps the features that mark those patients out. The privacy floor is applied there.
4. With a list, `scorer` weighs each candidate by how much of the question its profile holds.

With a catalogue, the hospital knows every rival in advance, and `fitting` makes a `model` of them:

5. `synonyms` learns which words mean the same, `cases` finds each note's main condition, and
   `cells` counts its patients' features. The privacy floor is applied there. `traits` measures
   their ages and sexes.
6. `likeness` finds the conditions that a rare one borrows from, and `rates` makes the weights, by
   constants that `recipes` suits to the notes.
7. `stored_models` runs all that in a child process, and keeps the result.

For lists, a large hospital fits such a model of its `own_conditions`, and `linking` finds each
candidate among those.

For the hubs' shared model, `tables` counts the same cases by phrase, under the same privacy rules.

Every step gives the same bits on every machine. Sums run in a fixed order, and `arithmetic` rounds
away the last digits of a logarithm, in which processors differ.

`migration` indexes the snapshots of version 0.1.0 again.
"""
