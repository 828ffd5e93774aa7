# Four small faults that callers met

**Found by** a tester of the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `{"text": "lupus", "id": "1"}` got the catalogue's first condition | An unknown text fell back on any id | An id that may be a row's number is not followed, as in editions | `tests/hub/test_describing.py` |
| `ask --file` got about 500 refusals for 25 rows | It waited 0.1 s, whatever `Retry-After` said | The problem document repeats that time, and `ask_all` and queued calls wait for it | `tests/client/test_asking_again.py` |
| `confirm --erase --json` printed prose | It never looked at the flag | It does | The same |
| The 403 for `/v1/audit` asked for `admin` | The scope was a constant | It is the role that was needed | `tests/client/test_sampled_questions.py` |

**Cost.** A caller who gave their own words with a catalogue's small numeric id must now send the id as the text. A question of a
job that is shed waits at least a second. The effect on a job's length was not measured.

A tester of the fix found that a real numeric code with the caller's own wording is refused too. That stays, since nothing tells it
from a row's number, but the refusal now says so.
