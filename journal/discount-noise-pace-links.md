# A second reading of the discount, noisy nodes, the calibration's pace and the links' TLS

All four bear on coverage or on the links' safety. They were read against the promises, and then tried on the real classes with made-up scores. No find was shown on a running cluster.

## Found

| Find | How it showed | State |
|---|---|---|
| A night could keep its parent's discount although more nodes were down. It left more than a budget of nodes counted, but no room for muting. An operator's muting is saved before any table is built. | 7 nodes and a budget of 2: 2 discounted, 1 down and then 2 muted. The rank and the places allow it, and `EpochRule` raises. | Fixed: `steadied` counts the free places too. `tests/hub/test_worsening.py` |
| Liars that feign noise hide a fall that honest noisy nodes share on the hardest cases. They reply only to hard replays, so each weighs eight times an honest node, and they rise by one noise. | With a fall of two noises on the hardest eighth, 32 of 32 honest nodes are caught. With 8 such liars, none of the 40 is. The liars were told which cases are hard. | Since fixed: `tests/hub/test_masked_drift.py`. [noisy-models.md](noisy-models.md) knew of it, but the manual promised the catch. A like fall covered 94.3% there, before the rank's margin. |
| Hubs never mute a discounted node, yet it votes in strata. | 16 nodes, of which 4 liars were discounted and then flooded a stratum of 20 that few know: `not_excluded` held all 20, and 6.2 once an operator had muted them. | A case of the stated limit on floods of `not_excluded` alone. The manual now says so. It costs no coverage. |

The masking could be met by also leaving out the nodes that rose most. That would bias the test against honest nodes where few are noisy, so its false alarms must be measured first. It was not tried. [A count of nodes](noisy-models.md#liars-that-mask-a-fall) was added instead.

## Tried, with nothing found

| What | How |
|---|---|
| The rank pays for every ramp, discount and muting | Exact binomial tails, summed over every ramp and group, for 200 to 5,000 cases and 7 to 100 nodes. The largest total was 0.00094. |
| The rule with all of them at once | 60 random epochs of 9 nodes, with discounted, muted, down, rescored and noisy nodes that overlap, and 3,600 questions with liars and missing nodes. Every set equalled brute force, and the margins agreed with it. The shorter list and the stratum's list held all that brute force kept. |
| Late, repeated and forged replies at calibration | 1,500 random schedules through `Pace`, which took 122,132 replies. None was unasked, late or taken twice. No case was scored twice, or tried over four times. |
| Certificates through `TlsStream` | With real kits, on both event loops. The accepting end refused no certificate, another authority's and TLS 1.2. The dialling end refused another authority's hub, and a node's certificate. |
| Partial writes and endings | 180 links with tiny socket buffers and writes around a record's size, both ways. A third ran to the end, a third were cut and a third had a bit flipped. Each end got all or a prefix, heard of the ending once, and leaked no descriptor. |

## Only read

- Explanations and assured support use the epoch's own rule and `left_out`. The load test's recheck leaves discounted nodes out of a band's floors too, which hubs don't. A calibration never chooses a discount with such bands,
  but `steadied` doesn't check for them. At worst that is a false alarm.
- The wait and refusals treat a discounted node as any other, as strata need.
- By their speed, liars move the bar under which slow honest nodes are left behind, and the rank takes those as down at no cost. That is a choice among at most nine nested groups, by speed and not by scores. It is not paid for.
