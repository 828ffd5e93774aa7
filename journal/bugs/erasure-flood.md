# Erasures stalled a hub, and passed the cap on entries

**Found by** the review that opened the round.

**How it showed.** One token sent 900 erasures a second of an unknown id, within its rate. About half of another caller's
questions were answered within 1 s. And with 500,000 entries stored, each erasure still added one.

**Cause.** A hub waits 2 s for an unknown answer's summary, and searches for it 8 times in the threads that also write to
disk. Nothing bounded how many did so at once. Only confirming checked the cap.

**Fix.** `hub/http/places.py` gives each token 32 places for confirmations, their ballots and erasures. Up to 256 more
calls wait for 5 s, and the rest get 429. An erasure that would add an entry past the cap gets 409. An answer that is
sampled or confirmed can always be erased.

**Tests.** `tests/hub/test_places.py`, the flood in `tests/faults/test_confirmations.py`, and
`test_a_full_store_erases_what_it_holds_and_gains_no_other_entry`. In the review's scripts, all 150 questions are now
answered, the slowest in 0.09 s, and 0 of 50 erasures add an entry.

**Cost.** A program that has over 288 confirmations in flight at one hub gets 429 for the rest.
