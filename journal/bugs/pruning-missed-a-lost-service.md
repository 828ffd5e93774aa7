# A pruning missed a service that a restore lost

Found by a tester of the operator's tools. After a restore, an answering-only hub kept a lost service's calibrations through `prune --keep 1`, with a removed patient's text.

**Cause.** A pruning named only the services in the records of the replica that ordered it.

**Fix.** A pruning of all services also names any that was pruned before, and has an order under `*`. That covers each service which has no order of its own and is not in the settled epoch. The second condition keeps a live service whole if `*` comes before its own order. Hubs of 0.7.0 take `*` for a service with no epochs.

**Test.** `test_a_pruning_reaches_a_service_that_a_restore_lost` in `tests/simulation/test_services.py`.

**Cost and limits.** One more order for each pruning. `prune --service` still doesn't know a lost name.
