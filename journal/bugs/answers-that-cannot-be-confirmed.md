# Some answers could not be confirmed in the documented way

**Found by** a tester of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| After `ask --file`, a row's own text was "not the question" | The reader trims it and changes its line endings | On that refusal, `confirm` tries the text as the reader would send it |
| After `ask(token=…)`, `confirm` got 403 | It took no token | All three calls on confirmations take one, and then never fall back on the admin's |
| A lone surrogate ended a whole `ask_all` | The client's error was no `Refusal` | It is an `InvalidRequest`, for that question alone |

**Turned down.** Sending a row as written: CSV readers disagree on leading spaces and line endings, so there is no one such text, and
earlier answers would stay unconfirmable. Letting hubs take near matches would weaken their check.

**Cost.** A second request for such a confirmation. Not measured.

**Tests.** `tests/client/test_sampled_questions.py`, and the last two in `tests/client/test_asking_again.py`.
