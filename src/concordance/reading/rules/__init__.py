"""Reads clinical text: its terms, what it says about each, and the conditions that it mentions.

Reading has three steps, and only the first works on characters.

1. `reading.terms` splits text into words and punctuation, and makes a term of each word. A
   `Reader` does this once for each distinct word.
2. `cues` lists the phrases that change the meaning of their neighbours, such as "no evidence of".
   `scopes.h` follows them through a text, and gives each term one byte of marks. `forms.h`
   reads the answers and boxes of forms for it.
3. `names` finds conditions' names in those terms. It needs no more of the text than the terms and
   their marks, so an index can be written before anyone knows what will be asked.
"""

from concordance.reading.rules.cues import EDITION, OLDEST_EDITION
from concordance.reading.rules.marks import BREAK, CAPITALS, SENTENCE, Context, contexts
from concordance.reading.rules.names import Mentions, Names
from concordance.reading.rules.phrases import Step, packed, steps_of
from concordance.reading.rules.reader import RULES, UNKNOWN, Reader, Reading, rules_of

__all__ = [
    "BREAK",
    "CAPITALS",
    "EDITION",
    "OLDEST_EDITION",
    "RULES",
    "SENTENCE",
    "UNKNOWN",
    "Context",
    "Mentions",
    "Names",
    "Reader",
    "Reading",
    "Step",
    "contexts",
    "packed",
    "rules_of",
    "steps_of",
]
