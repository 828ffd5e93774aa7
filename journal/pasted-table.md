# A pasted list is a table

## The problem

Four releases in a row misread pasted lists. Each fix added a pattern: more bullets, more kinds of numbering, codes,
qualifiers such as "type 2". The last reader still kept `1- `, `#1 ` and `1/ ` in the names, which changed the set. It
deleted the name of a row that was indented by a tab, since choosing a column rewrote the text box. And with a catalogue it
took every cell of a table for a condition, so ten notices about other cells hid the two that mattered.

## Options

| Option | Verdict |
|---|---|
| More patterns | The next layout is misread in the same silence. |
| One name on each line, and nothing else | It can't misread, but people paste from spreadsheets and letters, and numbering would still stay in the names. |
| A table, with a question for each doubt | Chosen |

## The design

The text is never rewritten. Answers, edits and ticks are kept beside it, so nothing that was pasted can vanish.

The reader knows no kinds of numbering. It finds whatever stands before a row's words, and asks once for each shape of that.
Only three things answer for the clinician: a true bullet, a count from 1 with no gap, and the catalogue's own names.
Each such answer is shown, and can be changed.

We first meant to let commas part the names on a single line without asking. But `diabetes, type 2, gout` then has three
rows, and a clinician who doesn't look gets another set. So it costs one click.

## What it costs

`1. gout 2. flu` on one line, and `gout / flu`, are now one row each, which shows in the table. With a catalogue, the
offered corrections part them. The list of patterns went, and with it the rejoining of cut names.

A test pastes 3,000 random texts, answers their questions at random, and finds every word in the table exactly once.

In Chromium on a busy machine, with 5,000 conditions, reading and drawing took 12 ms for 50 rows and 162 ms for 5,000. Timing it found
that the first pattern for a row's start took exponential time on a line of dashes, and hung the page.
