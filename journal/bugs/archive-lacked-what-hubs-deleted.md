# Hubs deleted summaries that the archive lacked

**Found by** a tester of saved data, and twice more by testers who read other projects' bug reports and the manual of `mount`.

**How it showed.** The archiving replica was down for 10 days, with `keep_days = 7`. As it linked, the others deleted three days, and 60 of
200 answers were then nowhere. And segments went into an empty mount point while the share was away, and counted as archived. Neither raised an alert.

**Cause.** Expiry went by dates alone, and never asked the archiver. The archiver took any folder for the archive, and never looked twice.

**Fix.** [Expiry waits for the archive](../expiry-and-the-archive.md). A folder must hold `.concordance-archive`, which only the operator makes. A segment is
looked for again from the day before it expires, and all are after the mark has been missing.

**Tests.** In `tests/hub/test_archiving.py`: the replica that was away, the empty mount point, and the segment that left the archive. All three fail on 0.7.0.
The old test of a shared folder had passed while the day's unsealed end was deleted unarchived. It now compares the archive with the answers.

**Cost.** An upgrade step for `archive_folder`. An archive that stays away fills the hubs' disks, with an alert. An archiving hub starts a child process every minute, even with nothing to copy.
