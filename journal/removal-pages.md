# Every removal on every node

## The problem

Nodes are the only witnesses of a removal once the hubs are restored. They kept one sealed list, which had to fit a pin of 32 KiB: the last 2,046 names.
And a hub replayed stored cases to each node as soon as *that* node had shown its list, so a node that had missed the removal was sent the removed case.

## Options

| Design | Verdict |
|---|---|
| A larger list | It moves the limit, and hubs of 0.4.0 close a link whose frame passes 64 KiB. |
| One long list, in pieces | Each removal sends and writes all of it again, on every node. It needs new messages, which 0.4.0 refuses. |
| A page for each removal | A node's pin would have to name thousands of pages, or the two sides would need a reconciliation protocol. |
| Pages by a range of hashes | Each has the old limit again. |
| **The newest page as before, and full pages from the oldest on** | Chosen |

A full page never changes, so a node only adds files. Under 2,046 names there are none, and the links carry what they did. All that is new lies at the ends of two messages,
so every mixture of versions works. A pin names at most 2,048 pages, which is 4 million names, at two for a case. A hub's memory gives out first.

If an old tombstone turns up late, the later pages shift, and nodes keep both cuts. That wastes 32 KiB a page and loses nothing, so nothing cleans it up.

## Liars

The first draft announced again whenever a node's list of pages changed. Each announcement earns the node two messages of its allowance, so a liar could have kept that up for ever.
Now it is owed one only while there is a page that this link was never given. A liar can also name 2,048 pages that it doesn't have. Stopping at the first false one would let
a page from an earlier consortium hide an honest node's real ones, so the hub stops at 16.

## When a hub may show a case

A hub can't know that it was restored, since a disk may be put back from a snapshot. So the rule is for every start: no replay until all but the budget of the members have been heard.
That costs no answer, since a hub with fewer nodes refuses every question. It counts nodes that were heard at any time since the start, so a later outage stops no replay.
The price is in `status`: until then, the few linked nodes show as not yet checked.

## The profile's note

It matched "may still take effect" and "pruned" in a refusal's words. A problem document now has a `cause`. The calibrator sets `undecided` on any refusal that follows the epoch's write,
which is also the moment at which the tombstones are made, so the two can't disagree. The note used to be dropped whenever any patient of that wording was given. Now only the case's own return drops it.
