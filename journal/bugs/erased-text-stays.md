# Erased questions stayed on every hub's disk

Found by the review that opened the round. About 1 in 100 erased questions could still be read in `confirmations/orders.sqlite`, with
the asker and the diagnosis. `secure_delete` zeroes a row where it is, but not the copies that SQLite leaves when it moves rows between pages.

A write that erases a confirmation now ends with `VACUUM`, and counts as stored only after it. The debt is noted in the file's
`application_id`, in the erasure's own transaction. So a crash in between is made good at the next start, and so are the erasures of
older versions, whose files lack the mark. A restore writes through the same code. The format's number is unchanged, and older versions ignore the mark.

`VACUUM` makes its copy in memory, or else every question would pass through the system's temporary folder. Its journal is deleted
when it ends. Erasing an id that has no confirmation rewrites nothing.

The review's script now finds none of 660. An erasure's write took 0.08 s with 20,000 entries, and 2.6 s with 500,000, which is 122 MB,
on a very busy machine. Other confirmations wait that long, and the hub needs as much again of memory and of disk.

The tests are in `tests/hub/test_erasing.py`.
