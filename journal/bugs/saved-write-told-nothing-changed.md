# A confirmation that was saved could be told that nothing changed

**Found by** the author of the ledger, who took it as a price.

**How it showed.** A hub was cut off just after it proposed a confirmation. The others saved it, and another caller corrected it.
The first then got 409, with "nothing was changed".

**Cause.** A confirmation leaves no receipt, so once its value is replaced its hub can't tell whether it was ever saved.

**Fix.** If the write was in an entry, the refusal says that a later one came first or has already replaced it. It stays 409, which
is true either way, since the caller's value does not stand. Acknowledging it would be wrong for the loser of two first confirmations.

**What has no fix.** An abandoned write can land between a later one's revision and that write, which then gets 409. To a hub that
is just another caller's write, and must win. The refused write was not saved, so it is told the truth.

**Test.** `test_a_write_that_was_saved_and_then_corrected_is_not_called_unsaved`.

**Cost.** None.
