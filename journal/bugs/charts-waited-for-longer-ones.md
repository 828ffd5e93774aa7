# A chart of 250 Observations waited behind every long chart

**Found by** a tester of the connectors.

**How it showed.** Beside five openings of a chart of 8,640 signs, its card took 17 and 21 s, against 0.2 s alone, on a very busy host.

**Cause.** All charts of over 200 entries shared one thread.

**Fix.** Each doubling of length has its own thread, so no chart queues behind one of over twice its length.

**Test.** `test_other_cards_come_while_long_charts_are_read` in `tests/cds/test_cards.py`.

**Cost.** A few more threads may share the interpreter. Charts of a like length still wait for each other.
