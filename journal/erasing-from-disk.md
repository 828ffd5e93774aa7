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

## Shelves

That rewriting grew with the table. So the table now holds only the latest 4,096 rows or so, and the rest lie in further tables of that size, each
rewritten only when it loses a row. These are five erasures each, in ms, as `benchmarks/history.py erase` makes them, on busy cores.

| Confirmations | One table | Shelves |
|---|---|---|
| 5,000 | 59 to 66 | 14 to 41 |
| 50,000 | 506 to 566 | 31 to 45 |
| 490,000 | 4,534 to 5,467 | 53 to 67 |

With 490,000 the file takes 96 MiB for 68, and a confirmation 10 ms for 7, probably since SQLite reads 120 tables' schemas at each opening. The
journal is now cut to nothing once it is zeroed, or every erasure would zero as much as the largest write had taken.

Tables chosen by a hash were not built. Each would still grow, and every small file would change its format. A first version also rewrote the first
table after each shelving. No test failed without that, and rightly: every erasure rewrites that table anyway.

## Traps

- SQLite undoes a crashed write, and unlinks that journal, before it takes the setting. So each connection holds the journal open first, and zeroes it if it has lost its name.
- The first shim kept a hard link to each unlinked file. That defeated the check for a lost name, and the test failed for the shim's sake.

## What is left

Blocks that 0.4.0 freed are out of reach, and so are the old copies that an SSD or a copy-on-write file system keeps. A crash between SQLite's undoing of an
earlier crash and the zeroing frees one journal.
