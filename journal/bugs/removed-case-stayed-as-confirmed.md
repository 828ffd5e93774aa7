# A removed patient's words stayed in a confirmed case

**Found by** a tester of the core, with a file that was collected from live questions.

**Cause.** The check for copies saw only the cases from files.

**Fix.** The removal is refused while the period has a confirmed question with that detailed wording. The message gives its caller and time, so that it can be erased.

**Test.** `tests/hub/test_later_commands.py`. **Cost.** One more command for such a patient.

**The other order.** A tester of the fix removed the case first, and a later `--confirmed` brought the words back. The check now reads the sample of all time, and not only the stored period. `tests/hub/test_planning.py` has it.
