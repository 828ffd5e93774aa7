# One command for a hospital, and one for the operator

## The problem

A newcomer who followed the manual ran five commands at each hospital, in an order that mattered, and seven to give drawn cases. The operator joined the
hospitals' files, split them at random by hand, and ran three more. With drawn cases, `evaluate` failed unless it was given an option that the set-up never
mentioned. The tutorial took 261 s of commands, and taught muting, bridges and the guide before it came to the reader's own notes. Its figures were stale,
and the set-up still said that the number of replicas could never change.

| | Before | After |
|---|---|---|
| A hospital's commands, and with drawn cases | 5, 7 | 1, 1 |
| The operator's, from files of cases to an evaluated epoch | 3, after joining and splitting by hand | 1 |
| Lines of `concordance` in the operator's set-up | 15 | 9 |
| In the tutorial, and how many commands those are | 25, 16 | 13, 11 |
| The tutorial's words | 2,204 | 1,238 |
| Words that the set-up says to read first, with the set-up itself and a hospital's | 5,131 | 2,293 |
| Terms that the tutorial defines | 13 | 10 |
| Of the 58 that concepts or the old tutorial define, those on the page, in its output too | 39 | 19 |
| The tutorial's commands, on three cores | 261 s | 107 s |

The nine others of the 19 are used in their everyday sense, such as "liar", "operator" and "saved". The commands still print more than the tutorial shows,
such as the rank and the cutoff. The program still has as many commands, since both new ways are options of old ones.

## The hospital: `node join` with notes

It calls the functions of `join`, `init`, `cases`, `index` and `doctor`, and then replaces itself with `node run`. The node so keeps the process id that a shell or
a supervisor holds, and none of the memory that indexing took.

| Question | Chosen | Not taken |
|---|---|---|
| How to check the notes before the invitation is spent | Read them all once, through the same reader and exclusions as an index | Index first, and join after. That reads once, but a hospital that has lost its disk would index its excluded patients before the hubs could tell it so. Reading a sample misses the bad line 200,000. |
| Where a setting goes that the notes turn out to need | `node.toml` is written before the check | An option for each of them |
| What a second run skips | Only a draw, whose file may have been reviewed | The index, if there is one. A list of patients that was added on the second run would be ignored. |
| When to run `init`, which states that no list is lost | Only with an invitation in hand, for a node with no snapshot and no ids, and never with the lists | With the lists, which would overrule the hubs' marks of a lost one |
| A problem that `doctor` finds | It stops the command, unless it is a link or a state such as a pause | Stopping on all. One hub of three being down would keep a node from starting. |

Seconds to a node that is ready to run, in three alternating runs on three shared cores:

| Notes | Four commands | One |
|---|---|---|
| 3,000 | 5.6, 6.5, 6.5 | 3.8, 4.1, 4.3 |
| 300,000, in 137 MB | 34.4, 35.5, 37.6 | 41.7, 37.0, 42.2 |

So it saves three starts of Python, and pays for the second reading, which comes to about an eighth more at a large hospital. That is paid once.
A test interrupts the command at each of its syncs in turn, and runs it again.

## The operator: `calibrate FILE... --hold-out FILE`

It writes the held-out cases to a file, and runs `evaluate` on that. So no reading or counting is written twice, and the operator has the file for later epochs.

- **The split is a lot that a case's wording fixes**, and not a shuffle. A shuffle would differ on each run, so that trying again would calibrate on cases
  that had been held out. A seeded one changes with the files' order.
- **A first idea was one lot for each wording.** That puts all 300 patients with "chest pain" on one side, and a calibration without them is too easy. Each patient now has a
  lot, and only what `files/copies.py` takes for a copy follows its original.
- **A third is held out**, whatever the number. A share that depended on it would move cases when a file is added.
- **It waits for the bridge.** A second run's epoch also serves the first one's sets for a minute, which would flatter its coverage.
- **Held-out drawn cases count only if the epoch is unproven**, and then only as leads. The command says that no coverage is proven.

It took 18 s for 2,500 cases and 22 s for 4,000, with 7 nodes on three cores, and 27 s for 3,193 Phenopackets with 10 nodes and a guide. The old tutorial's
trial, calibration and evaluation of 4,000 took 34 s. Most of each is the nodes' first fit of the catalogue, and the hub's pace.

## What failed

- **Ctrl-C cost the guide.** After three interrupted runs on Phenopackets, the fourth gave sets of 11.2, where an undisturbed one gave 3.9. An abandoned calibration went on teaching
  its guide at one hub, and then recorded the cases as shown. The next run had begun at another hub, so its guide was frozen after that, and had no secret cases. A calibration now
  looks for its caller once more after the lesson. The same interrupts then gave 3.9.
- **The tutorial's attack made sets smaller**, 1.80 against 1.87, when it asked the cases that `--hold-out` had written. A scripted liar attacks only the questions of
  a workload's `heldout.jsonl`, whose answers it is told. The tutorial asks those.
- **The operator's page did not get shorter.** It was thought to repeat the reference and the guarantees. Only 17 of its sentences share over 42% of their words with one on another
  page, and most of those say what a command is for. A cut would have to drop limits and steps, so none was made.
