# The national target, checked

## The questions for separate machines

The run on 32 cores came first. There, 250 nodes share 23 cores, links have no delay, and a kill keeps the page cache. It left these open.

1. What are p50 and p99 across three regions with 0.5% loss, at 500 and at 1,500 a second? The targets for the p99 are 115 and 250 ms.
2. Was the collapse under a burst, and with two services, only the nodes' want of cores?
3. After a power cut, how soon does a bare majority of replicas answer, and is anything lost that was acknowledged? The target is 5 s.
4. If a region falls silent at peak, do answers resume within 10 s of the time set for suspension?
5. Does a load just after a full restart lose questions, and why?
6. Does `calibrate --guide` end on a hub of 16 GB with the tables of 250 large hospitals, and does that hub keep its links? The try on 32 cores failed in its set-up.

The first five need a caller, six hubs and 15 machines of nearly free nodes, which is 92 cores. Fewer would measure the nodes' crowding again.
The last needs real nodes, so it has its own three hubs and ten machines, which is 54 cores.
