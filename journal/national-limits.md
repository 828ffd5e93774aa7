# 250 hospitals at the limit

## The questions for separate machines

On 32 cores, 75a2dd94 is no slower than 0.7.0. But there 250 nodes share 23 cores, links have no delay or loss, and a kill keeps the page cache. That leaves these open.

1. Across three regions, with 0.5% loss, 50 liars and stalls, where does an answer's time go now, and what fills a hub's loop?
2. Beside 0.7.0 on the same machines, what do the speed changes gain at 500 and at 1,500 a second?
3. After a power cut under load, how soon are all answered again, and is anything lost that was acknowledged?
4. What do a burst during a bridge, and a hub killed at the peak, cost? Do 1,000 nodes link, calibrate and answer?

They need the [last check's](national-check.md) 92 cores: a caller, six hubs and 15 machines of nearly free nodes. Fewer would measure the nodes' crowding again.
