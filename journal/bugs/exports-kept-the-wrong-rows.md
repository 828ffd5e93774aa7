# Exports kept excluded or deleted patients

**Found by** a tester of the node and its tools.

| How it showed | Cause | Fix |
|---|---|---|
| A long id that pandas had made a float missed its exclusion | Floats were cast to whole numbers, whatever their size | A float that two ids round to is refused, in Parquet and as text, for patients, notes and visits. Java's `1.2345678E7` is read. An exclusion that matches only a rounding of itself stops the run. |
| One partition of a Delta table gave its deleted rows | The log was looked for only inside the source | Every folder above a Parquet file is checked, through links too, for Delta, Iceberg and Hudi |
| Spark's CSV was refused with the advice `--no-quotes`, which misread it | Backslashes before quotes were not known | The refusal names them, with either option or none |

**Tests.** `tests/files/test_wrong_rows.py`.

**What failed.** The first rule judged each program's spelling by itself, and a tester of the fix found five more. Now any exponent that stands for
missing digits is refused, but for round numbers such as `1.2e+07`.

**Rejected.** Reading backslashes as escapes would be a guess, since `"C:\scans\"` is a sound cell.

**Cost.** Time is unmeasured. A quoted cell that ends in a backslash needs `--quotes`. Files that were copied out of a table, away from its
log, can't be told from plain ones.
