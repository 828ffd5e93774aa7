# `member retire --switched-off` was forgotten at a restart

**Found by** a tester of the operator's tools.

**How it showed.** With one replica down, the epoch was saved and waited. The other two restarted, and it was never
served.

**Cause.** The operator's word is only in the hubs' memory.

**Fix.** The command is refused while a replica is down, as the manual's condition says. Storing the word was not tried,
since it would have to end if such a hospital were invited again.

**Test.** The second in `tests/end_to_end/test_changed_surroundings.py`.

**Cost.** None measured.

**Limit.** If a hub fails during the command, or an answering-only hub is down, and every replica then restarts at once,
the operator must run it again. An alert says so.
