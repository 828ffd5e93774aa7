# Sign-on gave each clinician a share of the hub

**Found by** a tester of the clients. Beside six hospitals of 130 clinicians, a light token got 9 of 300 answers.

**Cause.** The queue's lines were named by the person, where everything else goes by the account. A line of eight or fewer is never shed.

**Fix.** `Routes.payer` names the line by `account_of`.

**Tests.** The issuers' rows of `test_a_strangers_address_pays_and_an_operators_action_never_waits`.

**Cost and limits.** A hospital's clinicians are shed together when that hospital overloads a hub.

On the tester's load, with hub, nodes and senders all on the same cores of a busy machine, the light token got these of about 300:

| Cores | 0.7.0, sign-on | Now, sign-on | 0.7.0, plain tokens | Now, plain tokens |
|---|---|---|---|---|
| 4 | 11 | 300, 300, and 23 beside a test run | | 299 |
| 2 | 9 | 299 and 74 | | 300 |
| 1 | | 160 | 300 and 228 | 301 |

In the poor runs with the fix, the hub shed nearly everything: it answered 109 to 876 of the hospitals' questions, where other runs answered 8,500 or more.
0.7.0 did the like with plain tokens, and answered 1,317. So that is how a starved hub sheds, and sign-on now meets it too. I did not find its cause.
