# Callers keep to one hub

`gathering.patch` applies to b802e5bc, and its own tests pass. The tests of whole clusters were not all run with it.
[The journal](../../holding-the-peak.md#gathering-not-kept) has the design, and why it was not kept: it saved about 7% of the cores, and added 3 to 8 ms to the p99.

[A later trial](../../helpers.md#near-hubs), with a cheaper loop, saved a quarter of the cores and still added to the wait. The header and the choice by least wait are now in the client.
