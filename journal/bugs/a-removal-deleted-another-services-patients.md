# Removing one case deleted other patients from another service

**Found by** a tester of the operator's tools, with plain use of two services.

**How it showed.** One patient with "chest pain and fever" was removed from `default`. The next calibration of `triage` dropped its 12 other patients with that complaint.
With 40 of them, it failed.

**Cause.** A removal also marks the wording, if no other case of that service has it. The mark named no service, so it held in all.

**Fix.** A wording of under six words is marked only for its own service. A longer one is still taken for the same patient anywhere, as the manual says.

**Test.** `test_a_removal_takes_only_a_detailed_wording_out_of_another_service`.

**What is left.** A mark that 0.7.0 made is a hash that names no service, so it still holds in all. Giving the dropped cases again brings them back.
