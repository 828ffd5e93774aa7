# A readmitted hospital that was revoked by serial took a spare place

**Found by** a tester of the operator's tools. At a restarted hub, `liars_tolerated` was one too high in 22 of 22 answers.

**Cause.** So that an old key can't cost its successor a place, hubs exempted every member that had ever been revoked by name.

**Fix.** The exemption holds only while that order stands, or for a certificate from before it. The test is
`test_a_member_that_was_added_again_is_distrusted_only_for_its_new_key`. No cost was measured.
