# Hubs said 404 of answers that were on record

**Found by** the tester who recorded callers' requests. A caller takes 404 as final, and drops the diagnosis.

**A hub on a new disk.** A hub answered with a second hub as its other disk, lost its own, and voted again while that one was out of reach. Every
replica took a voting hub to hold all of its own answers. But with views it votes once it has copied the *linked* replicas. The second disk may also be a
hub that only answers, which was never asked for another's answer.

The guess about who may hold an answer is gone. A hub says `not_found` only once it has read every other hub. Having each hub tell whether it has met all
others since it started would keep some 404s in an outage, but needs a field in the protocol, and only helps a mistyped id.

**A removed service.** A diagnosis was read in the service's current calibration, so after `service remove` it got 404, or for `default` a 503 with no end. It
is now read in the answer's own epoch. Once that is pruned, the set's own texts and ids are hits, and any other name is a miss, as with no catalogue.

**Cost.** While any hub is out of reach, an unknown id gets 503. At first its erasure was then no longer kept for a later backup, which
`test_a_callers_erasure_that_found_nothing_counts_for_its_own_answer` caught. It is now kept after either refusal, and that test expects the 503 while a hub is away.

**Tests.** The first two of `tests/simulation/test_diagnoses_kept.py`. `test_a_cut_off_hub_is_no_reason_for_a_404_or_a_stale_diagnosis` had
asserted a 404 for a mistyped id while a hub was out of reach. It now asserts the 503, and the 404 once that hub is back.
