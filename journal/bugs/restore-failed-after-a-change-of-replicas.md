# A restore failed after a change of replicas or keys

**Found by** a tester of the replicas and the operator's tools.

**How it showed.** With the hosts' kits, every replica waited for a removed one. With the operator's, no hospital could link. After two replacements, the third replica on an empty disk knew nobody.

**Cause.** The file `views` took its first list from `hub.toml`, and former keys were in no kit.

**Fix.** A hub reads the newest statement from its kit, disk and orders before it builds anything, and hears unknown hubs. A view of all the present replicas ends any older list. See [the one statement](../one-statement.md).

**Test.** `test_a_restore_follows_a_replacement_and_a_new_key` and `test_an_empty_replica_finds_others_that_its_kit_has_never_heard_of` in `tests/simulation/test_operated_replicas.py`.
