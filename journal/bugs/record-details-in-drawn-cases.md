# Drawn cases kept the record's phone number, id and town

**Found by** a tester of the connectors.

**How it showed.** `07700 900123` stayed where the record had `+44 7700 900123`. So did its id in capitals, its city, the mother's maiden name, and `OkonkwoAdaeze`.

**Cause.** Numbers were matched whole, and the id by its case. Cities and extensions were not read.

**Fix.** A number of seven digits or more is matched by its last six, which needs no table of countries' codes. The CDS service shares that. The id is matched
as the other facts are. Cities, districts, and the extensions' names and addresses are read. Any two of a person's names may be run together.

A second tester still found `Ely`, a street with no number, `AOkonkwo`, `okonkwo77`, three names run together, and a town in a nested extension, in 120 of 120 cases.
Now a place may have three letters, a street is sought without its number, up to four names may be joined, with an initial or digits, and extensions are read at any depth.

**Test.** `tests/node/test_record_details.py`.

**Cost.** A town that is also a word, such as Bath, costs that patient's case each sentence with it.
