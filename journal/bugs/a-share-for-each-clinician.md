# Sign-on gave each clinician a share of the hub

**Found by** a tester of the clients. Beside six hospitals of 130 clinicians, a light token got 9 of 300 answers.

**Cause.** The queue's lines were named by the person, where everything else goes by the account. A line of eight or fewer is never shed.

**Fix.** `Routes.payer` names the line by `account_of`.

**Tests.** The issuers' rows of `test_a_strangers_address_pays_and_an_operators_action_never_waits`.

**Cost and limits.** A hospital's clinicians are shed together when that hospital overloads a hub.
