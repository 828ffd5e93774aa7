# Tiny TLS records froze a hub

**Found by** a tester of nodes that break the protocol.

**How it showed.** One node opened 60 links, and sent a 60 KB hello on each in records of one byte. Questions waited for 3 to 6 s.

**Cause.** The meter saw only whole frames, and only after the hello. Each record costs a call from Python, and changes of key, empty
records and padding never reach Python at all. A node could also have any number of links that had yet to say hello.

**Fix.** Each of those tricks takes more bytes from the socket than it gives as data, so the meter charges for that difference after
every read. A frame pays for its own records, and the rest comes from 24 KB that refill at 16 KB a second. The allowance is the node's
and not the link's, and a node that has spent it is turned away until it could afford a record again. A peer may have two links that
have yet to say hello.

**Tests.** `tests/faults/test_anything_sent.py` sends such records before and after the hello, as a node and as an applicant.
`tests/hub/test_metering.py` shows that honest records are always paid for, however the line cuts them. Python's `ssl` can't send a
change of key, so those are tested only as overhead at the meter.

In the tester's own case, the slowest of 836 questions now took 0.12 s, and none was refused.

**What lost.** Counting the records that `read` returns would miss changes of key. Charging dials before the hello would let a second
copy of a node use up the first one's dials.

**Cost.** Links read 20 KB at a time, and not 64.
