# A restarted or noisy node lost answers unseen

**Found by** readers of the replay check. A second reader showed that the argument against a fix held only for questions that are not stored.

| How it showed | Cause | Fix |
|---|---|---|
| A plug-in restarted without the answer to one stored case of 1,001, and counted | A new process was asked 64 cases | It repeats every case that has a stored reply, and every extra case, before it counts |
| A noisy node could lose four answers for good | One lucky outlier at calibration looks just like a loss, so it took five | A calibration asks a noisy node those cases twice, and keeps the lower answer if they are far apart. Five far falls in a row on one case then catch it. |
| Up to 63 questions were scored with a replaced embedding model | It was checked on every 64th | It is checked after each |

The process that has just been scored is excused, or every calibration would take four times the nodes' work. A hub takes that to be
the one that is linked while a new row's epoch is not yet activated. A case that a node keeps failing, beside others that it answers,
is dropped, since a failure is a whole vote. The built-in scorer is not swept: its fingerprint covers its notes and settings.

My first version asked four at a time, which kept a model of two seconds out for minutes, and failed its test. The number now doubles while a round takes no longer.

**Weighed.** Paying for four lost answers in the rank would take all of a rank of 4, at 300 cases, and each node could lose other
ones. Catching any repeated fall with no second scoring would keep honest nodes with heavy tails out for good. So a noisy node's row
from 0.5.0 keeps the old limit until it is scored again. A calibration lists a node's noise once for each scoring, which 0.5.0 reads as before.

**Tests.** In `tests/hub/test_catches.py`, `test_p1_a_new_process_that_has_lost_one_answer_never_counts` and the next three.
`test_p1_four_lost_answers_of_300_are_caught_if_the_node_was_scored_twice`, and `test_p1_no_question_is_scored_with_a_replaced_embedding_model`.

**What is left.** A change behind a running process waits for the sample, as `tests/known_issues/test_unseen_changes.py` shows. Nothing
can see one on questions that are not stored. A noisy node's falls of under eightfold, or 12 noises, are still judged only together.

**Cost.** Exact nodes' sets are the same, calm and attacked. A noisy node's row changes only where it had a far outlier, and that was not
measured. Each hub asks a restarted plug-in up to 1,000 cases at 40 nodes, in place of 64. So with three hubs, one that scores 100 a second is
missing for about 30 s. It may take two minutes over them before it is muted as down, and not 32 deadlines. A noisy node scores up to 1,000 more cases in a
calibration. An embedding model gets two calls for each question, in place of one.

A tester of the fix restarted 2 of 5 unchanged plug-ins of 40 ms, with 3 hubs and 2,000 cases, on a busy machine. Nothing was answered for 319 s, against 14 s on 0.5.0.
Each hub swept by itself, which alone took 240 s. [They now share it](each-hub-swept-alone.md), and no longer guess which process was scored.
