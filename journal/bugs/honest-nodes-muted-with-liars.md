# Honest nodes were muted together with liars

**Found by** the outside check, as a lead: under mixed liars, hubs muted honest nodes for swelling and for stalling.

Z3 to Z5 held, since they are about the number, traffic without liars, and `down`. But muting.md said that sets would have been smaller without each
node that is muted for swelling, and that was untrue.

**Cause.** A flood shifts what the signs are measured on, so some honest nodes pass the mark of 4 deviations. In three simulated floods they had 4.2 to 7.6,
and the flooding liars 34 to 59. With fewer liars than places, the group was weighed whole, and the liars' saving paid for all of it.

**Fix.** A node that is under half as suspect as the worst stays in the group only if it clearly adds 1% to the saving. Nodes that are about equally suspect
are kept together, since each of a small flood's liars may add little.

**Wrong guess.** That the honest nodes were those which fill a group without standing out. Leaving only those out changed none of 12 simulations.

| 40 hospitals, an open epoch, 3 or 6 liars, `flood` and `split`, 3 seeds | Before | After |
|---|---|---|
| Honest nodes muted, in 12 runs | 16 | 0 |
| Liars muted | 40 | 40 |
| Mean set in the 7 runs that changed | 11.3 | 10.6 |

**Test.** `test_an_honest_node_that_stands_out_a_little_is_not_muted_with_the_liars`.

**Cost.** Up to 7 more estimates for each proposal. The search for the worst attack, `benchmarks/muting_limit.py`, was not run again.

**Stalling is as documented.** In two saved runs, the rig had paused each of seven such nodes 3 to 6 times in the 15 to 60 s before. A paused
plug-in is in doubt, so it has a whole vote until it is back, and muting.md charges for those precautions. Nothing was changed. In a later run a built-in
scorer was muted after two pauses, just after muting was switched on. That one was not looked into.
A later reading ruled out one guess: while muting is off, each review discards its sample, so earlier pauses are not counted.
The run was not repeated, so whether that muting was wrong is still unknown.

## It is not wholly fixed

The last outside check [had 8 honest nodes muted for swelling](../independent-check.md#honest-nodes-are-still-muted-for-swelling), beside four kinds of liar. I tried for a test with six mixes of
liars in the policy's simulation, 12 reviews each. None muted an honest node, so there was no test.

The causes were found later, and [a new policy](../what-muting-earns.md) removed them.
