"""Reads a laboratory result or a vital sign as high, low or normal.

- `table` has the tests, with their names, units and ranges.
- `levels` judges a value by it, for the patient that `people` finds.
- `mentions` finds values in text, for notes and for the first reader of questions.
- `results` and `ages` do the same for `questions.READER`, but only where nothing is left in doubt.
- `in_notes` and `in_questions` put each one's level in its place, in the same words.

A value that has a level is scored by that alone, so its number reaches no index and no scorer's
features. Any other is unread, or in a note stays as the words that it was.

All of this is part of the readers of questions, and is frozen with them.
"""
