# `status` and `doctor` said ok for a node that takes no part in a calibration

A lead from the testers. After `node cases`, only the node's log said that its snapshot was barred, and the next calibration muted it as down.
The node now tells hubs in its standing, `status` shows it, and `doctor` reports a problem. The test is
`test_a_node_calibrates_again_as_soon_as_node_index_has_returned`. The cost is one more optional field in a node's standing and in its status.
