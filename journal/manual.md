# A manual with one page for each reader

## The problem

The manual had 63,800 words in 39 pages, one for each mechanism. Each fix had added its sentence, so a page told a reader what the
code does in every corner, and seldom what to do. An operator needed 15 pages. The README was mostly limits, and the changelog had 9,100 words.

It had also gone stale where no test looked. The tutorial signed hospitals by hand, though invitations had replaced that, and showed output from before
levels and groups. The concepts page first taught that a missing node leaves its groups, and took that back a section later.

## What was chosen

- **A page for each reader**, in the order in which that reader works: the caller, the hospital and the operator. Trimming the 39 pages was the other
  option, and was not tried. It would have kept the repetition, since every page explained enough of its neighbours to stand alone.
- **A sentence stays if a user would act on it.** So limits, formats, assumptions and upgrade steps stay. Timers, thresholds and the long proofs went to
  this journal's entry on each design, and so did the measured figures that were scattered over the pages. Rare refusals whose messages give their own remedy are left to those messages.
- **Only the served rule is taught.** The rule that leaves missing nodes out is now one note, under `Merger`.
- **The reference's tables are generated** by `tests/reference.py`, and a test fails when they are stale.

## What the reference takes from the code

| Option | Verdict |
|---|---|
| Every option with its help | Not taken. It repeats `--help` at length, and many options have no help. The table has each command's summary and its options' names. |
| Settings' meanings from the source | Not taken. Those comments say why a switch is off, for a developer. The code gives each key and default, and the meaning is written on the page. A new key fails the test until it has one. |
| Every field of the API | Not taken, since each hub serves its OpenAPI document. The endpoints and refusals are listed. |

Two further tests check what had been unchecked: that each command line in the manual uses a command and options that exist, and that each page which
the source names exists.

## Following it

The three readers' pages were then followed by hand, with an installed wheel, three hubs over TLS and five synthetic hospitals. That covered drawn and confirmed cases,
a new edition, a revocation, adding and moving hubs, two nodes' lost disks, a restore after losing every hub's disk, and `member retire`. It left out systemd,
containers, sign-on, CDS Hooks, model servers and the upgrade.

The product did what the pages said, but the pages lacked steps:

- "A node that loses its disk can index again" was false by default, since the node first demands its lists of exclusions.
- The restore said to copy a file into `data_dir`, which a wiped replica doesn't have.
- `data_dir` was used on two pages and defined on neither.
- One request for reasons leaves several lines in the audit record, which the new page had dropped.
