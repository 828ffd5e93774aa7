# Trying to break the holds, the batch and the counted scorer

A reader who wrote none of them worked from the code and the promises. The attacks ran on the real classes, with simulated links, and none on real processes.
The scripts are in [experiments/breaking-holds](experiments/breaking-holds). Run them from the root, with `PYTHONPATH=.`.

## Found

### A surname can become a synonym of one patient's finding (fixed)

`synonyms.py` asks that 10 patients have a word, but not that any number of them share its company. A word's length counts only what different patients have in common, while its product
with another word counts each patient. So nine relatives with short notes and one with four visits can give a cosine of 1 or more. The surname then takes all the weights of that patient's finding.

I planted 40 families of 10 in the 6,000 notes of `test_synonyms.py`, and asked for each surname alone. Chance gives each of the 60 diseases 0.02.

| Ill, of the 10 | The others have | Surnames that gave the disease over 0.85 |
|---|---|---|
| None | A vaccination | 0 |
| 1, with one visit | A vaccination | 0 |
| 1, with four visits | A vaccination | 1 |
| 2, with one visit each | A vaccination | 3 |
| 2, with four visits each | A vaccination | 1 |
| 1, with four visits | Other diseases | 0 |
| 2, with four visits each | Other diseases | 2 |

With 4 ill, all 40 surnames put the disease first, at about 0.04. That is the stated rule of 3 patients with the condition.

The third row leaked some surname in 9 of 20 seeds, so about 1 family in 100. In a synthetic hospital of 20,000 fuller notes, none of 61 families leaked in any of three such settings (`surnames.py`).
Nor did one family alone with identical visits, in 18 tries.

[vouched-synonyms.md](vouched-synonyms.md) has the fix.

### An erased question stayed on an answering-only hub (fixed)

A replica writes a confirmation's entry, which reaches an answering-only hub and no other replica. The others then erase that answer. The reply named only the absent replica, but the answering-only hub's
head still had the text, and beat theirs until their next entry. Where there are such hubs, an erasure now saves an entry of its own, which overtakes that head.

### A lost hold comes back, and undoes a later grant (fixed)

A cut-off hub takes a restriction, and loses its disk. The operator repeats it, and later grants the same key again. Every replica answers, so that revision is not witnessed. When the old disk or its backup returns,
so does the hold, on every hub. With the old disk it undid all four kinds: a lifted bar, a lifted quarantine, an issuer and a token. It only takes trust away, but breaks K3.

[Every revision for a grant is now witnessed](holds.md#a-hold-that-comes-back).

By reading only, a rolling upgrade has the same gap. A 0.4.0 replica knows nothing of `held/`, so its lift does not end an unsaved restriction from an upgraded one.

## Tried, with nothing found

- `muddled_replies.py`: 15,517 questions through the real fan-out, with replies shuffled, repeated, spoilt, misnumbered, unconfirmed or withheld. Only a node's first response to that id counted.
  No answer lacked its quorum or its fence, and a budget of liars got nothing refused.
- `erasures.py 12`: 119 confirmations, 67 late copies, 27 erasures and 35 wiped or rolled-back disks. Nothing was lost or undone, and no replica's file kept an erased question.
- `surnames.py`: a word of 4 patients with 6 notes each gave the very bytes that an unknown word does, at the full reach, for all 61.
- By reading only: a request id that is used for another write, two holds on one key, restrictions that are saved during an upgrade, and the cache of parsed heads, after which each token is still checked.

An upgrade on real processes was not tried, nor an admin's chosen catalogue against the new counts.

## Second reading of the changed tests

| Test | Verdict |
|---|---|
| `test_late_grants`, `test_whole_votes` | Stricter: more kinds, hubs and ramps. |
| `epoch/test_orders`, faults | As strict. `hide_an_order` draws its faults otherwise, and a failed order may now be followed by a restriction. |
| `test_the_simulation_notices_a_step_left_out` | **Its workload changed** to `OnlyOrders`. It no longer shows that the main simulation would notice, and no test runs `OnlyOrders` on sound code. I ran 3 of its 20 seeds so, and they raised nothing. |
| `test_ledger`, its explorer and simulation | The same faults. The least count of states fell from 1,000 to 900. "The chain holds no private value" went with the design; a test of erasure from an unsaved entry replaces it, and missed the find above. "Refused, yet in the chain" now spares a confirmation that was later replaced. |
| `test_membership`, a new budget | It now cuts a hub off, since with every hub present the change no longer waits. `test_gone_for_good` tests P4 for that path. |
| `test_new_members`, the lone replica | The known issue's own history passes. The older tests now kill one replica before the change, where a lone one still waits. |
| `test_store` | Calibration format 2 gave way to 3. |
| `hub/test_orders`, a lift that has not seen a quarantine | Replaced by `test_late_grants`, which is as strict. |
| `test_drift` | The same faults, in the new unit. An older node's change must now be 1.5 times to be sure of a catch in the test, where it was two steps. The code catches two levels, which a new test holds for new nodes. |
| `test_shedding` | The same fault, now answered. The check that such a refusal is `overloaded` went with the refusal. |
| `test_turns` | `test_queue` has each fault but the wrapper's own errors, which went with it. |
| `test_blend`, `test_fitting` | As strict. |
| `test_what_leaves` | The checks on rounding remain only for an older hub. A level is one byte, so it is rounded by its form. |
| Slow hospitals | As strict, for 1 to 8 slow nodes. It marks them stalled by hand, and not through the policy. |
| First replays | Excused for a bounded time only, which the old test's reason asked for. |
| Unseen records, and a node from a backup | The same inputs, but they now end in a refusal, and not in a clean index. |
| The other known issues that moved | As strict or stricter. `test_floods` gained a failing case. |
| The other files of `tests/epoch` | Renamed calls only, or new tests. |
