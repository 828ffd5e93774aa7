# One long chart failed other cards

**Found by** a tester of the connectors. A chart of 8,640 vital signs held every other card for up to 2.9 s, and some said that no hub had replied.

**Cause.** Charts were read on the event loop, while other calls' time ran out.

**Fix.** They are read in threads. Those of over 200 entries share one thread, so that several can't starve the loop of the interpreter's lock.

**Tests.** `test_other_cards_come_while_long_charts_are_read`.

**Cost and limits.** The long chart itself is no quicker, and waits for other long ones.
