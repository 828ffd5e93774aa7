# After a power cut, a node's record silently lacked replies that it had sent

**Found by** a tester at full size, who cut every machine's power at 2,500 questions a second.

**How it showed.** One question was asked 400 times, the hub restarted, and it was asked 120 times more. A node then lost its last 20 lines. Hubs gave them back, and the node dropped all 20.

**Cause.** A node drops a line that it has already, by hub, id and reply. Each run of a hub counted its ids from 1, so another asking of a popular question passed for the lost one.

**Fix.** Each run counts from a random 48-bit number. Matching by time too would have been a guess, since a restart may step a clock, and a reply may come a deadline late. This also serves nodes of 0.7.0.

**Test.** `test_a_lost_line_is_not_taken_for_the_same_question_before_its_hub_restarted`.

**Cost.** An id takes 9 bytes, where it took 5 after a hub's first 65,535 questions.
