# The client returned one hub's refusal while another could answer

**Found by** the outside check, which got 701 of 702 promised answers.

**Cause.** After about 20 questions that every hub had refused for strain, the client tried a second hub only twice a second.

**Fix.** That limit is gone. Any memory of refusals has the same fault, since a hub may have recovered a moment ago.

**Test.** `test_after_any_number_of_refusals_the_one_hub_that_can_answer_is_found` in `tests/client/test_failover.py`. It replaces the
test of the limit, and still checks that no hub is asked a question twice.

**Cost.** A question that all hubs refuse now always reaches each of them: three requests, and not about one. Hubs shed load before
they read a body or ask a node. If nodes are linked but late, each hub asks them, and the refusal takes three deadlines.
