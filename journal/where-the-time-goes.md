# Where the time goes at full size

## The question for a cluster

With 250 hospitals of 2 million notes, 5,000 conditions and three regions, how far is an answer from the round trip to the farthest node, and what fills that distance?
At what rate does it stop, and which machines are full then? One machine can't hold 500 million notes, has no delay between its links, and makes 250 nodes wait for each other's cores.
That takes a core for each hospital, so 63 machines of 4, with six hubs and a caller. Fifteen more run nearly free scorers while those index.
