# Sharing the nodes' time between tokens

## The problem

One token sent 20,000-character Chinese questions at a sixth of its rate limit, and another token lost nearly
all of its answers. `benchmarks/sharing.py` repeats this on a loopback cluster.
