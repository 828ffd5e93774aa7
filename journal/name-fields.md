# Any `Name` field is refused

**Decision:** a `Name` field or column is refused whatever it holds, and the refusal says to delete it.

## The problem

`Name`, a gap, and two capitalised words may be a name or the form's next key. [Four rules](bugs/identifiers-in-pasted-headers.md) tried to tell them apart. The last
let a name through under an empty heading, and refused 183 of 2,000 blank forms with a message about a name that was not there.

## The choice

A field for a name has no use in a question, and deleting it takes a moment. So the label alone decides, and the rules about keys and values taking
turns are gone. The kind stays "a name", which programs already handle.

A label counts before a colon, in a cell of its own, or alone on a line. Two forms had to be spared. "Oriented to name, place and date" is no CSV, since a space
follows its commas and no row lies under it. And a wrapped sentence may end with "name" on a line of its own, so there it needs a capital.

| `benchmarks/identifiers.py` | Before | After |
|---|---|---|
| Refused, of 1,188 NegEx sentences | 0 | 11, each with a redacted `Name:` or `PATIENT NAME:` |
| Of 9,232 Phenopackets cases, 1,215 Synthea notes, and 53,000 workloads' questions | 0 | 0 |
| Made-up identifiers caught, of 494 | 362 | 362 |

**Cost.** A table of drugs headed `Name` is refused, and so is JSON with the key `name`. De-identified notes keep their blank fields, so a consortium that was
calibrated on such notes must mend its cases before it upgrades. If hubs can replay none of them, every node is missing.

Names with no label or title have no complete fix, and are now among the README's limits. The best rule that was tried refused 1 to 2% of clean texts.

## Names known by the words around them

I tried counting two capitalised words after "seen with", "brought in by", "her daughter" and the like, or before ", who complains".
That caught 375 of the 494, with no new false alarm in 12,427 clean texts. **It was taken out again.** A tester at once had "came in with Atrial Fibrillation"
refused, and such stored cases stopped a calibration. My exceptions, such as "Nurse" and "Service", also let through "Mrs Nurse", which had been refused.

A table of drugs stays refused: `Name`, `Dose`, and then `Okafor`, `75 mg` has the same shape. So does `ROS: -fever, +cough`. Hubs are upgraded
before nodes, and a node of 0.5.0 would read the fever as present. Neither was built.
