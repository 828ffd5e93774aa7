# `doctor` passed a node that was missing, and the log gave no cause

**Found by** testers of the hospital's and the operator's tools. After a model server's key changed, 150 of 150 questions
failed, and after its model was replaced, 88. `doctor` passed, and the log named only an error's type and line. `doctor`
also passed a paused or quarantined node, a taken `metrics_listen` and a damaged `orders.sqlite`.

**Cause.** The log dropped every scorer's message, in case it quoted a question. `doctor` tried a fresh scorer of its own,
and knew nothing of the running one.

**Fix.** Errors that are written to quote no question have a class, `Quotable`, and are logged. `key_file` is read again
after a 401 or 403. A running node writes what is wrong with it to `data_dir/troubles`, which `doctor` reads, and hubs tell
a node that it is quarantined. `in-use.toml` has the calibrated fingerprint, so `doctor` sees a replaced model even
with the node stopped. It also looks for a pause and half-deleted snapshots, tries the port, and reads the hub's orders.

**Test.** `tests/provision/test_doctor_of_running_nodes.py`.

**Cost.** One more look twice a second in each node, which was not measured. `doctor` does not report a muting or a
failed replay, since hubs don't tell a node of those. `status` does.
