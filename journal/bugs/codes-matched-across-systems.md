# A code of a named system counted as another disease

**Found by** a tester of the clients and connectors. ICPC's K86 is hypertension, and all 20 such notes counted for ICD-10's pancreatitis.

| How it showed | Cause | Fix |
|---|---|---|
| `ICPC-2\|K86` in a CSV cell became two items | Bars part a cell's items | A system's name or address stays with the code after it |
| A `code_system` of `ICPC-1` was ignored | Only known systems were kept | More systems and spellings are known. An unknown one is refused if its code has an ICD's shape. |
| A Parquet list of one item was split | Lists were passed on as text | They keep their items |
| Only a table's first system column was read | It was chosen once, and not for each row | The first that is filled counts. A JSON key in the wrong case is refused. |
| ICD-10-CM's file with `QA00101` was refused, and such codes matched no ancestor | Four patterns for a category wanted a digit second | There is one pattern |

**Tests.** The first four in `tests/files/test_wrong_diagnoses.py`. An older test expected `billing`'s K86 to be ICD-10's, which was the bug.

**What failed.** At first any unknown name was a system of its own. A tester of the fix showed that `CID-10` then matched nothing, in silence.

**Cost.** Time is unmeasured. ICD-10 codes under a system such as `billing` stop the run. A system that the reader has never heard of still
needs a JSON list or a column, since `Ward book|K86` in a cell may be a name and a code. Keys of bare QA codes change, so they need a new index.
