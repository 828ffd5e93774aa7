# Pasted lists: exact names first, and a question where the layout is ambiguous

## Corrections

**The problem.** `likely hepatitis` was offered "Use acute hepatitis", and one click then hid the true answer. The page chose the name that shared most triples of
letters with the whole line, divided by the longer of the two. Extra words made the line the longer, so a longer name cost nothing, and one chance triple decided it.

| Option | Result |
|---|---|
| Keep the triples, and put an exact name before them | Not built. It would keep three tuned thresholds, and still offer the wrong name second. |
| Edit distance between every span of the line and every name | Not built. By estimate it is tens of millions of steps a keystroke, at 20,000 conditions. |
| Match whole words, allowing a slip only in a word that no name has | Chosen. The triples and the search for a span are deleted. |

A correction now never adds a word to a line in which a name stands. Every reading is offered, exact ones first, so `acut hepatitis` gets both and the clinician decides.
A word with a digit is never corrected, since the neighbour of a code is another disease. A code beside its own name is no guess, so that needs no click.

These are for a synthetic catalogue of 500 conditions (seed 3), in Chromium. A slip drops, changes or swaps a character, at random.

| The line | Right before | Right now |
|---|---|---|
| `CODE NAME`, for the 92 one-word names | 50 | 92 |
| `CODE - NAME` | 4 | 92 |
| `likely NAME` | 8 | 92 |
| A name with one slip, of 488: whether it is offered | 476 | 469 |
| With two slips, of 494 | 436 | 438 |

One unknown line costs 35 ms at 20,000 made-up names, where it cost 25. Another cost: a part of a name, such as `mouth disease`, is offered only once it is alone on its line.

## Lists with no catalogue

**The problem.** Short numbers were dropped as row numbers, so `trisomy 13, 18, 21` became its first name. Every cell of a table became a condition. Only round brackets were kept whole.

`trisomy 13, 18, 21` may be one name or three, and a list of codes alone is a sound list. So the page guesses at neither. It asks nothing while a bare number, a code on a line of names or a
table is unsettled. Dropping columns that look like codes was rejected, since it would still take a column of notes for conditions. The first pattern for a code took `T2DM` for one, so a code now needs two digits in a row.

`diabetes, type 2` is still read as two names, in plain sight and beside the box that joins them. Asking at every comma would burden the most ordinary list.
