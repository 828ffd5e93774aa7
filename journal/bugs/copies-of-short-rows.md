# Copies of short rows counted as patients, and numbered patients as copies

**Found by** a reader of the code, and by a tester of the core. That tester joined 40 hospitals' files from `cds cases`, which each count from 1. Hubs dropped 192 patients as copies, and covered 90.0%.

**Cause.** How many short rows were copies was estimated from the long ones, so copies of only short rows went unseen. And a repeated `occurrence` was taken as proof of a copy.

**Fix.** A calibration estimates neither. Each row that repeats a question and its answer stays, and is paid for as a possible copy, unless an id or a number tells it apart. Only a repeated `lasting_id`,
or the whole file again, is dropped. I had thought that the bytes could not tell, which is true, but the rank can pay without knowing.

Finding repeated runs of rows would miss a sorted file. Having `cds cases` number a case by a hash of its chart could have given away a birth date.

The same goes for an added row that repeats a stored case. `evaluate` still estimates.

**Cost.** One rank for each 19 such rows. A file of 1,100 with 15% terse complaints and 100 copies now pays 12, and paid about 6. In a toy clinic with 12% stock complaints, a guide from 700 added cases fell out of use.
A file of nothing but a few complaints is refused. Numbering the rows ends all that.

**Tests.** The last three in `tests/hub/test_alike_cases.py`.
