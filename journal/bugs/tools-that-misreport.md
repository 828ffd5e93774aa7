# Commands and an example said or did what was not so

**Found by** the review that opened the round. None of these fixes costs anything at a hub.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `bench` printed 300 answers a second for a true 50 | It divided by the last arrival's time, rounded up | Each rate is over the time that it took | `test_rates_are_over_the_time_that_sending_and_answering_took` |
| `examples/haproxy.cfg` blocked eight scripts of the page, and confirming | A list of paths from when the page had one script | It passes the page's files and confirmations, which it never retries | `test_it_passes_the_page_and_confirmations_but_never_repeats_a_write` |
| `status` said to upgrade every node and then calibrate, which refuses every question | It listed nodes with the hubs | It says to calibrate after each few nodes | `tests/hub/test_upgrading.py` |
| `evaluate` said "holds" of a stratum that excludes nothing | Width counted the set alone, and coverage `not_excluded` too | Both count the same conditions | `test_a_stratum_that_excludes_nothing_is_not_said_to_hold` |
| A trial forecast 578 candidates from a catalogue of 501 | The forecast is scaled to the real rule's size, with no limit | It stops at the number of candidates | `test_no_outlook_has_more_candidates_than_a_question` |
| `mute` did not say that absences would then fill the sets | It looked only at the cutoff with nobody absent | It looks at the spare places too | `test_an_operator_is_told_if_absences_would_fill_the_sets_after_a_muting` |
| `bench` called 78 of 100 right sets wrong when lists differ in length | Its recheck knew only the epoch's table | `GET /v1/epochs/N` gains `bands`, and the recheck adds their floors | `test_the_check_of_sets_knows_the_floors_for_long_lists` |
