# Six tests failed on a slower host

A full run of 07a395c5 took 53 minutes on another machine, and six tests failed. None gave a wrong answer.

| Test | What happened | Cause |
|---|---|---|
| `test_p1_no_question_gets_a_set_from_drawn_cases` | The calibration was refused for a zero cutoff. | The test. When it was rewritten for leads, its draw shrank from 810 cases to 300, which leaves a rank of 3. In ten random subsets of that size, at least three had a zero cutoff, which is rightly refused. It draws 810 again, with a rank of 20. |
| `test_p1_a_hub_paused_while_it_sends_loses_no_honest_node`, three ways | 35% to 50% of calls were answered, where it needs over half. | The hub's queue. It took the hub's own pause for a backlog, and then shed questions while it had idle time. |
| The 40-node run of `chaos` | 3,127 questions were shed. | Not traced by itself. The hubs were short of time, and the load was up to 4 s late. |
| `test_p1_p2_questions_that_half_the_scorers_overrun_on_are_refused` | 12.5% of answers lacked a sound node. | [It measures the host.](overrun-test-is-unsteady.md) |

## The paused hub

A copy of that test with 30 pauses gave these shares of answered calls, on a busy machine.

| | Two cores | One core |
|---|---|---|
| efee0b64 | 99%, 90% | 46% |
| 07a395c5 | 79%, 81% | 41% |

On one core the hub used only 4.8 s of the 9 s for which it ran. So the fault was old, and a question that cost about a fifth more brought it out.

## A wrong guess

Nodes had begun to flush their record every 0.2 s, and a write on the event loop might wait for such a flush. Forty processes each appended 300 bytes
150 times a second, beside a thread that flushed. With a flush every 0.2 s, 29 and 8 of 60,000 writes took over 1 ms. With one every 10 s, 52 and 14 did.
So the flushes hold up no reply on that disk, which is ext4.

## A burst of orders is slower

That test passed, but took 200 s. On two shared cores, 1,500 new tokens took 61 s at efee0b64 and 202 s at 07a395c5. An order now costs each node
13 to 26 ms, where it cost 2.6 ms. Three quarters of that is the disk: a node writes a page from each replica and its pin, each as a file of its own
with two syncs. One log for all of them would need one sync. That was not built, since no question waits for an order.
