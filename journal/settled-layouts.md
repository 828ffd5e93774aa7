# Layouts that can mean two things

**Decision:** a site says once what such a layout means, and a question that has one is refused with its rewording. Nobody is asked until the layout occurs.

## The problem

Four misreadings had outlasted six passes of [narrower rules](bugs/fixes-that-misread.md), and each pass had lost something that the last one read.
`-gout +crystals` has the bytes of `-asthma +gout`. `Denies` heads a list in one hospital, and answers `Smoking` in another. Findings follow
"Discharge Summary" in one, and [the plan](bugs/titled-notes-gave-no-cases.md) in another. "Winter pressures" looks like "Winter vomiting".
No rule can be right for both. But a hospital's notes come from a few templates, so one answer settles them, and a person who types a question can reword it.

## Dashes, and a bare `Denies`

| Option | Why not |
|---|---|
| Require both settings of every hospital | None of the 135,000 notes below has either layout, and every nightly job would stop |
| Leave such notes out, and report them | A template's notes all have it, so a whole clinic would vanish behind one line of output |
| Let the site's setting read questions too | The asker is not at that site. One question would mean opposite things at two nodes. |
| Let `dashes = "deny"` cover every `-word` | The same notes have `Plan:` and `-review`. Only a dash beside a plus is in doubt. |

Detection is the rewriting itself: `Conventions` raises where the code used to guess. So the hub's check, the check of a file of cases and the
indexer can't disagree. The guesses that went were a dash's neighbours' letter case, a comma, a summary's section and "the last of several bullets".
The message for a note has its id and none of its words, since a node with a `corpus` logs it.

**Fingerprints stay.** A node reads every question that hubs take exactly as before, and hubs don't replay the others. That cost something: in a review of systems, a
leading dash is taken for a minus only where the old rule took it so. `ROS: -fever, +cough` is refused, though its meaning is plain. Reading it would
have made every built-in node missing until a calibration.

`experiments/settled-layouts/readings.py` checks this against version 0.4.0:

| Check | Result |
|---|---|
| 300,000 random stacks of 1 to 4 model-written lines, made to be awkward | 14,170 are refused. All the other 285,830 are rewritten to the same bytes. |
| Nine workloads: synthetic, general hospitals, and the three public sets in two forms. They have 135,000 notes and 53,000 questions. | No refusal. Stored notes, fingerprints, and scores with lists and catalogues at floors 1 and 5 have the same digests. |
| NegEx's sentences and the FHIR sample's notes | Neither layout, and no title |

**What failed.** The first draft differed on 5 of the 300,000, beside a line that starts `+ve`. The first rewording was `(-) gout +crystals`, and a test showed that
a question too long to be rewritten then denies the crystals too. So the message asks for brackets around every sign. Leaving `Denies` alone for `"answer"` was not enough either: the
reader took a small letter below it for a wrapped line. It now gets a full stop. And a test cluster that stopped on such a note erased its nodes' files, so
there was nowhere to put the setting that it asked for. `cluster up` now takes both.

**Cost.** The hub's check takes 0.2 µs for an ordinary question. The worst of five hostile ones of 20,000 characters took 91 ms, about as the check for identifiers can.

## A summary's title

The setting is a list of headings, and not a switch. A switch would only say that findings follow the title. Real summaries put the diagnosis first and
the presenting complaint further down, so a listed section is taken from wherever it stands. It ends at any label, since an unlisted `Medication:` would
give the answer away, and a short case only makes sets larger. Every coded note is checked, and not only the drawn ones, or a second try might pass by luck.
No real discharge summaries were to hand, so all the notes that tried this are model-written.

## A list's title

Any first line could be a title, so the only complete fix is to ask about every plain list. That would break every script that passes one. So the signs of a title stay,
and only decide when to ask. `--header` and `--no-header` answer. One sign is new: a phrase with a capital, above lines that have none.
`experiments/settled-layouts/lists.py` draws 900 sound lists from each of five catalogues:

| Sound lists refused, of 4,500 | Before | After |
|---|---|---|
| As drawn | 35 | 35 |
| Sorted, which puts a lone capital first | 37 | 37 |
| With only the first letter made a capital, as a phone does | 35 | 627 |

The last row is the very layout of "Winter pressures", so asking is right. The first draft took any capitalised line, and newly refused Banking77's
"Refund not showing up T000", which sorts first. A phrase must now be all letters. **A title in the same style as its items still passes for a condition**,
unless `--header` is given. It costs one candidate that no patient has.

## What did not shrink

I expected to delete most of the guessing. Little of it was about these four layouts: the rest reads circles, crosses and checklists, or decides when to ask.
