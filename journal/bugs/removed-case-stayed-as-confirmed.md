# A removed patient's words stayed in a confirmed case

**Found by** a tester of the core, with a file that was collected from live questions.

**Cause.** The check for copies saw only the cases from files.

**Fix.** The removal is refused while the period has a confirmed question with that detailed wording. The message names its answer, so that it can be erased.

**Test.** `tests/hub/test_later_commands.py`. **Cost.** One more command for such a patient.

**The other order.** A tester of the fix removed the case first, and a later `--confirmed` brought the words back. The check now reads the sample of all time, and not only the stored period. `tests/hub/test_planning.py` has it.

**Two faults of that**, from a tester of the operator's tools. The sample of all time is thinned before a busy day, so it lacked a case that the stored period had, and the removal passed.
The check now reads every confirmed question. The refusal also sent the operator to `audit`, where the answer may have expired, so it now gives the id.
That test failed for each fault, and the tester's busy day now has every removal refused.
