# Five small falsehoods of the page and of `evaluate`

**Found by** a tester of the pages.

| How it showed | Cause | Fix |
|---|---|---|
| "The best supported come first" over a guided set, also in `ask` and on cards. A group had its first kind's bar. | The words predate the guide. | They follow `guided`. A group has its strongest kind's bar. |
| A double click on a check also answered the next one. | The next check slid under the pointer. | No button of the page acts on a double click's second click. |
| Answering a check hid the warning about false scores, and a folded group hid the new order. | The reordered set was one plain section. | Its rows stand alone, and each keeps its warning. |
| A set of every condition was only called large. | | It says that nothing is ruled out, and why. |
| `evaluate --report` left an old report in place, and exited with 0. | A report needs a set. | It says so. I first made it exit with 1, which broke a pilot's documented steps. A report names the service that was given. |

**Tests.** `tests/page/test_true_words.py`, and `test_evaluate_leaves_no_report_unwritten_in_silence`.
