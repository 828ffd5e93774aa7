# Floods beside writes

These belong to [that entry](../../floods-beside-writes.md). Put a probe on `PYTHONPATH` as `sitecustomize.py`, run `benchmarks/flood.py`, and read the first hub's log.

| File | What it does |
|---|---|
| `time_by_task.py.txt` | Prints each task's wakes and processor time, every 4 s |
| `variants_in_turn.py.txt` | Has one hub take several settings of its queue in turn. It needs the patch. |
| `least-steps.patch` | Gives a flood at least four steps a turn. It gained nothing measurable. |
