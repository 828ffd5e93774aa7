# A hub that was cut off made `calibrate --add` store a coarser diagnosis, and `cases export` write old cases

Found by the tester of the clients. The commands took the catalogue and the epoch's number from whichever hub answered.
`calibrate` filed each code under that catalogue before sending it, so X01.31 was stored as X01.3.

Answers now go as they were written, and the hub that calibrates resolves them. `cases` asks every hub and takes the newest
epoch. If no hub reaches a majority, it asks for `--epoch`. The test is `tests/end_to_end/test_cases_at_a_stale_hub.py`.

The cost is that `cases` waits for a hub that hangs. The client's `status` and `catalogue` still give one hub's view, so
`evaluate` can read its file against an old catalogue. That stores nothing.

The tester's script now stops at its setup, since an edition that splits a code needs the file again. The test gives the file.
