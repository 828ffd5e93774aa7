# A node that read no refills filled a hub's memory

**Found by** a tester of the core, with one liar and 16 small messages.

**How it showed.** After 24,000 answers with lists, the hub went from 153 MB to 1,877 MB in 75 s.

**Cause.** Each request's lines were all made at once, about 108 MB, and kept while the link drained. A node could have 32 open.

**Fix.** A hub serves one request of a member at a time, across its links, in pieces of about 4 MB. It makes the next piece once the last is sent. The same run now goes from 134 MB to 164 MB.

**What I did not do.** Simply pausing the reader would keep a journal's file of 16 MB in memory for each node, which is 4 GB when 250 honest ones return from a power cut. So each piece reads that file anew.

**Test.** `tests/hub/test_refills.py`. With 16 requests on two links, 0.7.0 holds 192 MB of texts.

**Cost.** Each piece waits until its callers may be named, which is about 1.4 s with a deadline of 100 ms, where a whole gap waited once.
