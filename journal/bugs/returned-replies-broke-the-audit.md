# Files of replies that were put back broke `audit`, or listed other conditions

**Found by** a tester of saved data.

**How it showed.** After a restore with the `*.audit` files put back, `audit` gave 500 at all three replicas. 5 of 20 answers of a second service were listed with conditions that were never served.

**Cause.** A hub summarises the entries that it finds at its first start. That code was older than services, and named every entry by the default service's catalogue.

**Fix.** Entries are grouped by epoch, service and the epoch's digest. The digest matters since a number may be used again after a loss: such entries get stand-ins for names. A stored place
beyond its catalogue's end gets a stand-in too, so a record that 0.7.0 broke can be listed again. Its summaries whose wrong places are within the catalogue keep their wrong names until they expire.

**Tests.** The two on returned entries and a short catalogue, in `tests/hub/test_stored_answers.py`.

**Cost.** None.
