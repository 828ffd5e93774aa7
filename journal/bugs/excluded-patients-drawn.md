# Excluded patients were drawn as cases, or indexed

**Found by** a tester of the hospital's tools. The third way was a known issue.

| How it showed | Cause | Fix |
|---|---|---|
| 37 of 200 cases from `node join` were of patients whom it was told to exclude | Only the index got the lists, after the draw | The draw gets them too |
| Replicas never replied to a node whose backup was 16 lists old | They awaited a mark on disk that they had dropped as too old | They await only a mark that they keep |
| A restored node drew or indexed while no replica replied | `node cases` never needed a majority. `node index` did only if a file said that it had once had one, and a restore loses that file. | Both always need one, or `--offline`. The file is gone. |

**Tests.** `test_i7_no_case_is_drawn_from_a_patient_whom_the_same_command_excludes`, and in `tests/node/test_restored_nodes.py`,
`test_a_replica_replies_to_a_mark_that_is_older_than_all_that_it_keeps` and `test_i3_a_restored_node_draws_and_indexes_nothing_while_no_replica_replies`.

**Cost.** A hospital that indexes before the hubs run must pass `--offline`.

**What is left.** A node with `corpus` indexes as it starts, before it has any link. That snapshot is checked before any calibration, and nothing is drawn.
