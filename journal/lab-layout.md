# Splitting the lab

`lab/` held two kinds of thing: what tests the product, and what an operator runs on a real consortium.
So `evaluate` sat beside the liars, and nothing stopped it from importing them.

`evaluate`, `bench` and `node score` now live in `measure/`, a layer under `lab/`. The other option
was a home for each beside its program: the first two in `client/`, and `node score` in `node/`. That
fails the layers. `bench` checks sets with the rule, and `node score` sorts candidates with the hub's
own code, so that its files match a real calibration.

`lab/scoring.py` kept its name, since the docs of 0.1.0 show `score_workload` there.

## The clock library

`chaos` shifts clocks with a preloaded C library, which every install used to build. Shipping the
source and compiling it at the start of a run costs one call of `cc`. A hospital then has no
library on disk whose purpose is to falsify the time. Anyone who runs `chaos` from a checkout has a
compiler already.

## What still polls

Waiting for a process to end now blocks on its lock. Waiting for a cluster to be ready still asks each
hub's status ten times a second, since another process offers no event. The load generator's loop around
its sleep stays too: uvloop's timers can fire early, and a question sent early would flatter its wait.
