# Constants that were fitted to wordy notes enlarged the sets of sparse hospitals

**Found by** a reviewer, on a consortium with short notes on rare diseases, where 0.7.0 took the sets from 69 to 136.

**How it showed here.** On `examples/rare_workload.py`, 299ee197 took calm sets from 39 to 67, and stalled ones from 127 to 183.

**Cause.** Every hospital had one set of constants, which suited the generators' long notes and families of look-alikes.

**Fix and cost.** [Each fit sets its own](../own-recipe.md).

**Tests.** `tests/search/test_recipes.py`.
