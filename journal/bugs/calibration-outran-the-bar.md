# A calibration scored cases on their own notes, while the node was still checking its snapshot

**Found by** a tester of the connectors.

**How it showed.** At 600,000 notes, a node took 6 to 8 s to find that its snapshot held newly listed patients. An epoch that counted it was saved after 3 s.

**Cause.** `Bars` kept each snapshot's last verdict, and not what that verdict was about.

**Fix.** A verdict holds only for the state of the exclusions' files that it was reached in. Each calibration's batch and each piece of a table
compares that with the disk. It replaces the separate count of checked losses. Live questions don't look.

**Test.** `test_it_is_barred_from_the_moment_that_its_list_changes`.

**Cost.** After any change of a list, even a harmless one, a snapshot scores no calibration until it has been read.
