Paths that [the shared model](../../shared-model.md) did not take. Each script says how to run it, at dcbdeccc.

| File | What it is |
|---|---|
| `blend.py` | Nodes blend the model into their replies. It gave larger sets than the hubs' model alone. |
| `doubt.patch` | For each cell, the nodes that fall furthest short of its rate are not believed. It is to read: the rest of that version is at 39035371. |
| `parts.py` | The model with one part taken out |
