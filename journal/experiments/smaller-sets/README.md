Paths that [smaller sets](../../smaller-sets.md) did not take, and one measure.

| File | What it is |
|---|---|
| `earnings.py` | What the discount and muting earn with no guide |
| `one_ceiling.py` | One ceiling for all conditions, from the loss that striking out the largest rows would cause. It is to read. |
