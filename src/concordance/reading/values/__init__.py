"""Reads a laboratory result or a vital sign as high, low or normal.

- `table` has the tests, with their names, units and ranges.
- `levels` judges a value by it, for the patient that `people` finds.
- `mentions` finds values in text.
- `in_notes` and `in_questions` put each one's level in its place, in the same words.

A value that has a level is scored by that alone, so its number reaches no index and no scorer's
features. Any other stays as the words that it was.

All of this is part of `questions.READER`, and is frozen with it.
"""
