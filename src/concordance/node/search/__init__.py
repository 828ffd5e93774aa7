"""The built-in scorer: it compares a question with a profile of each candidate's patients.

1. `indexing` stores each note's terms, and where each word and pair of words occurs. It needs no
   list of conditions.
2. When a candidate is first asked about, `patients` searches that index for the patients who have
   it, by their coded diagnoses or else by what their notes mention.
3. `profiles` keeps the features that mark those patients out. The privacy floor is applied there.
   Nothing that a later step computes depends on one patient's note in any other way.
4. `scorer` weighs each candidate by how much of the question its profile holds.

Every step gives the same bits on every machine. Sums run in a fixed order, and `arithmetic` rounds
away the last digits of a logarithm, in which processors differ.

`migration` indexes the snapshots of version 0.1.0 again.
"""
