# An edition says where its conditions come from

## The problem

If an edition splits a condition, stored cases keep the broad answer, and coverage of the part falls: to 91 to 94% in earlier runs. Hubs guessed splits from codes. The guesses
covered ranges, "unspecified" codes, their chapters and ids that only look like codes. They still missed tension headache (G44.2) from headache (R51.9), and I50.1 from "heart failure" coded I50.0.
No rule on codes can see those.

## The decision

Every added condition needs the operator's word: new, split from which, or unknown. `--no-splits` stays, as "the rest are new". Half of `lineage.py` went with the guesses.

| Option | Verdict |
|---|---|
| A field on each condition in the catalogue | It changes the catalogue's digest, and nodes of 0.4.0 refuse unknown fields. Published lists have no such column. |
| A third column in `--map` | A command of 0.4.0 would read a split as a renaming, which is the very bug. |
| No word where a code shows the parent | G44.2 under G44 may take patients from R51.9 too. |
| No word with a file of cases, as before | Then any condition may have been split, and all earlier confirmed cases are lost for good, by default. That is still there, as the origin `*`. |
| **A file of its own, `--origins`** | Chosen |

The refusal first held the whole file to fill in. Commands print an error on one line, so that a hub's text can't fake another, and it now gives the header and the three forms of a line.

A row's number was followed as long as no row had moved. So replacing the last row added a condition unasked, and gave it the old one's cases. Such a number is now never followed.

A stated split costs only the confirmed cases of that one condition. It also showed two gaps, which are closed: a stratum's extra cases kept the broad answer if the part lay outside the stratum,
and cases that waited under an answer that no catalogue had cost no rank when its parts came.

## What did not shrink

`editions.py` and `Unasked` were expected to shrink a good deal with lasting ids for conditions. They did not. Files, confirmations and audit summaries all name a condition by its text or code,
in whichever edition was current, so every earlier name must still be followed. An internal id would be a second table beside that one. Only the refusals moved out, to `fair_sample.py`.

What codes and maps show stays, and overrules the operator. It is no guess: hubs themselves filed each I50.1 under I50.
