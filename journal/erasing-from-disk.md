# Erasing text from a disk

## The problem

An erasure rewrote the file of confirmations with `VACUUM`, and a search of the data folder then found nothing. But SQLite had first copied every page into
its rollback journal, which it unlinked. The test could not see that.

So the test came first. A preloaded library keeps each unlinked file open and copies it out at the exit, and copies each tail that `ftruncate` cuts off.
It confirms 500 questions, crashes one write, and erases 400. With 0.4.0, **all 400** were in the freed bytes. Now none is.

Zeroing the erasure's own journal is not enough. Any earlier write to a neighbouring row had journalled the same page, and every `VACUUM` had cut off pages
of questions that were erased later. So the rule is that a block which ever held text is never freed.

## Options

| Option | Verdict |
|---|---|
| No journal, or one in memory | A crash would damage the file. |
| A write-ahead log | It is unlinked at close too, and needs every reader's help to be reset. |
| A key for each question, deleted at the erasure | The keys need the same care, and every backup and exchange would change. |
| Text in a file of its own | A second format, and a second write to order against the first. |
| **`journal_mode = PERSIST`, with `DELETE` and `INSERT` in place of `VACUUM`** | Chosen. The format is unchanged. `secure_delete` zeroes each page as it is emptied, the file never shrinks, and the journal is then zeroed in place. |

With 500,000 confirmations an erasure took 2.9 s, where `VACUUM` took 2.1, in one run each. The rows now pass through Python.

## Traps

- SQLite undoes a crashed write, and unlinks that journal, before it takes the setting. So each connection holds the journal open first, and zeroes it if it has lost its name.
- The first shim kept a hard link to each unlinked file. That defeated the check for a lost name, and the test failed for the shim's sake.

## What is left

Blocks that 0.4.0 freed are out of reach, and so are the old copies that an SSD or a copy-on-write file system keeps. A crash between SQLite's undoing of an
earlier crash and the zeroing frees one journal.
