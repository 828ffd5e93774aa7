"""Gives each finding of a question its mark, or says that it can't.

The rule is that a mark needs the whole clause to be accounted for. Anything else is *unread*.

1. `lexicon` has the words that bear on a mark: denials, times, relatives, hedges and verbs. Any
   other word can only be part of a finding's name.
2. `joints` cuts a text at its punctuation and joining words, and `phrases` finds the cues between.
   By `pieces`, each piece must be leading cues, a name, and trailing cues. Any other is in doubt.
3. `answers` gives a cue that has no name, or that trails a list, to the names before it.
4. `scopes` carries a leading cue on through a list, for as long as the items are bare names. An
   item that is plainly a statement of its own ends the list. One that could be either is in doubt.

`findings` joins these steps, after `signs`. All of this is part of `questions.READER`,
and is frozen with it.
"""
