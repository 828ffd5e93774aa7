# Who a note is about, and which copy stands

## The problem

At d48cfc5 a patient was whatever string came last in a reference. Five spellings of one person, or five
linked records, passed the floor of five. An exclusion held for one spelling and for one run. A corrected
Condition kept both of its codes. All of it exited with 0.

## Patients

References are resolved through the Patient resources after the last file, since files come in any order.

**When to refuse.** The exact test is whether some one kind of name is known for everybody. The shipped
one is stricter and shorter: if any identifier or URN has no record behind it, all references must be of
that kind. An export with only record numbers and no Patient file still works.

**Shared identifiers.** FHIR says that a system and value are unique, so joining on them looked safe, and
it errs on the private side. But a family shares a policy number, and a masked export gives everyone
999-99-9999. That would make one patient of a hospital, and the join by day would then pass diagnoses
between people. So the dates of birth must match, and over ten sharers mean a placeholder. Ten is a guess.

**Plain files** have no records to consult. There the floor counts ids by their loose spelling, so `7` and
`007` are one. That can only undercount. The stored document keeps its own spelling.

**Folders.** The first rule listed what is not a patient: dates, and wards such as `ICU`. It took three long patterns,
and `Maple/` still passed, so a ward was one patient and a patient who moved was two. Asking for a digit would pass `4West`, and
asking for a long number would pass `20300102`. No name proves anything, unless it says "patient" as the manual's `p7` does.
So those pass, and for any other the operator sets `folders_are_patients`. It stops the run even at floor 1, since dropping the
patient there would undo exclusions. The price is one line of configuration for a hospital whose folders are bare record numbers.

## Exclusions

A near match could be excluded in silence. It stops the run instead, because it shows that the list or the
export has been through a spreadsheet, and other ids may have changed beyond recognition. The remedy is
always to add the spelling, which costs one patient if the two really differ.

Ids are remembered only once a run succeeds, or a wrong list would block every later run. The first version
remembered the list as given. A patient who was listed by record number then came back on any night when the
Patient file was missing. So the records that a name resolved to are remembered as well.

A bare id that is one patient's id and another's record number excludes both. Stopping, as for a patient
and a note, would refuse most lists at a hospital that numbers both from 1.

## Copies

The plan was to order copies by `versionId`. The specification says that versions have no order, and may be
UUIDs. So `lastUpdated` goes first, and a field decides only if every copy has it. Every copy gets a row,
even one with no text or no code, since that is the copy that must hide the old one.

## Cost

`benchmarks/exports.py 2000000`, with d48cfc5 and the new code side by side. Other jobs overloaded the
machine, so these are CPU times, single runs, and good to about 10%. Indexing includes other changes.

| | d48cfc5 | First version | Shipped |
|---|---|---|---|
| FHIR, reading | 56 s, 71 s | 64 s, 873 MB | 67 s, 719 MB |
| FHIR, indexing | 98 s, 94 s | 104 s, 880 MB | 95 s, 728 MB |
| OMOP as CSV, reading | 37 s, 37 s | 42 s, 596 MB | 34 s, 534 MB |
| OMOP as CSV, indexing | 72 s, 64 s | 89 s, 748 MB | 67 s, 726 MB |

The two figures for d48cfc5 ran beside the first version and the shipped one. It read in 417 and 323 MB,
and indexed in 721 and 675 MB. The new memory is the patients' names and each copy's version.

A test of 4,000 notes showed no loss at all, because the loss was in cache misses. What won it back:

- Sorting the keys before searching for them. Unsorted searches took 5.5 s.
- Leaving a Condition's code as JSON, and decoding each distinct one once.
- Letting Python translate line endings in JSON Lines, which halves the time to read a line.

Patient and Encounter files used to be skipped, and are not free. With 1.2 million Patients and 2 million
Encounters added, 7.8 GB in the shape of the SMART sample, reading took 118 s and 1,441 MB against 70 s.
That misses the target of 90 s. A profile at a quarter of the size found no hot spot: the two kinds of file are a
quarter of the time, and resolving patients a twentieth. One waste was that an identifier which many records share
kept all their ids, and was looked for to the end. Dropping it at the eleventh cut that step from 3.5 s to under 0.1 s
at 300,000 Patients. A new export with the full counts, 14 GB with five identifiers a patient, then read in 109 s and
920 MB on an overloaded machine. [exports.md](exports.md#reading-in-several-processes) tries several processes.

One visit with 3,000 notes and 3,000 conditions took 52 s and 1,600 MB to index, and now takes 1.6 s and
234 MB. A visit's diagnoses are gathered once, and a note keeps 500. Without that limit the snapshot itself
is quadratic, and the index never read more than 2,000 terms of a note's diagnoses.
