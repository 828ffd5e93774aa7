# A removal was forgotten if its hub died as it wrote the epoch

**Found by** reading, when [removed cases returned](removed-cases-returned.md).

**How it showed.** In a simulation only: the record was offered before any other disk had the tombstones. Other replicas
could then finish the epoch, and a later restore would bring the case back.

**Cause.** The tombstones were made after the offer, and nothing waited for them.

**Fix.** They are saved on a majority, and announced to the nodes, before the record is offered.

**Test.** `test_a_removal_is_saved_and_pinned_before_its_epoch_is_offered`.

**Cost.** One order's wait in each `cases remove`, which is up to 1.5 s more if too few nodes echo it. Unmeasured.
