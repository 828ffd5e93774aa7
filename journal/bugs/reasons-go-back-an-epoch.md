# Reasons came from an older epoch than the client had returned

**Found by** a tester of the clients: 10 calls in 6 calibrations, with no fault, and through the example load balancer too. Another
saw `ask --why` print a set of epoch 1 with reasons of epoch 2.

**Cause.** `reasons` had its own path in the client, which neither checked nor noted the reply's epoch. The balancer checked only `/v1/answers`.
The command never compared its two replies.

**Fix.** Sets and reasons take one path, in both clients, and the balancer checks both. `ask --why` asks again for the older of the two.
My first fix asked for both again, and never ended under the tester's script, which makes an epoch at every call for reasons.

**Cost.** Reasons that a new epoch overtakes are asked for twice. Like sets, they now wait up to 10 s for an epoch. Not measured.

**Tests.** The first two in `tests/client/test_asking_again.py`, and the first in `tests/examples/test_load_balancer.py`.
