# The hub's own question hid failing scorers, and kept sound hubs unready

**Found by** three people, and by an earlier reader for the last. The first two were never released.

- A tester of the operator's tools had plug-ins fail on long lists. All 30 questions were refused, while `status` showed
  every node as `ok`, `/health/ready` gave 200, and `may-stop` said yes.
- The same tester's plug-in raised if no candidate matched. After a second's outage, hubs stayed unready for the 660 s watched.
- A tester who recorded clients' requests had one node keep losing its link for broken frames, with the budget spent.
  Every question was refused, and the hub was ready a third of the time.
- The keeper of the outside check paused a node as the last questions came. `status` blamed its scorer for over 70 s.
- A dead scorer showed as `ok` while no questions came.

**Cause.** To test a doubt, I had the hub ask six made-up words with two candidates. No node had been shown to score that,
and it was far cheaper than a real question, so it erred both ways. Doubts also came only from one link's run of live
questions, and were tested only if they spent the budget.

**Fix.** The hub asks a stored case, under the same guards as a replay. Five refusals in a row are a doubt too, whoever caused
them. An idle hub also tests a doubt about a single node, and a silent replay raises one. The pause between tests grows to 4 s.

With that alone, the tester's slow plug-ins still left the hub ready in 10 of 30 looks: they declined some of its questions
as busy, which I had taken for a recovery. Now only an answered question ends a proven outage (`tests/hub/test_readiness.py`).

A tester of that fix found two more faults in sending the case's own text. Nodes with `record.keep_text` wrote it to disk,
where `cases remove` could not reach it, and a plug-in's cache answered it while its server was dead. So the hub now sends
the case's list, with a text of the same length that is drawn afresh from the candidates' names. The fault
`fail_but_for_a_cache` passes only if no stored text is sent.

**Cost.** A recovery can show up to 4 s later. Nodes record these questions as spot checks. An idle hub needs up to 30 s for
the next replay, and a few more for five questions.

**Tests** in `tests/faults/test_readiness.py`: the fault `fail_on_lists`, `test_a_hub_recovers_alone_with_plug_ins_that_score_only_real_cases`,
`test_a_node_that_keeps_losing_its_link_does_not_make_a_hub_ready` and `test_a_dead_scorer_and_its_recovery_show_with_no_questions`.
The last was an expected failure that allowed 35 s. It allows 60, since the fix itself can take 35.
