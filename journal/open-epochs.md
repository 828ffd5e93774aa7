# Open epochs

## The problem

Every question needed about 50 candidates, which no clinician types. The guarantee also assumed that live
lists are made as calibration's were. An open epoch scores the consortium's whole catalogue instead, up to
20,000 conditions, and each node sends its best 50.

## Running the rule on sparse replies

The rule, the muting policy and the liars all work on dense rows. There were three ways to feed them.
The figures are CPU time for one question at 40 nodes and 20,000 conditions, on made-up replies that name
about 300 conditions in all (`experiments/open-epochs/costs.py`, one run on a shared machine).

| Way | Checking and gathering | Deciding |
|---|---|---|
| Expand each reply to the whole catalogue | (included) | 1,174 µs |
| Gather the named conditions into columns, in NumPy | 291 µs | 54 µs with gathering in C |
| The same in C, with a bitmap | 27 µs | |

A whole list question cost a hub about 250 µs, so NumPy's 291 would have doubled it. That made the two loops a
hot spot, and `merge/_sparse.c` has them.

A second, sparse kernel for the rule was not built. One more column of zeros stands for every condition that
nobody named, since the rule can't tell those apart. If that column is kept, so are they all. The existing
kernel therefore serves unchanged, and a test compares each open set with the set of a list that holds the whole
catalogue.

An empty sparse reply is a valid opinion, and is false in Python. The drift check and the muting forecast both
tested replies for truth, which was safe only while a reply could never be empty.

## Storage

Format 2 stores every reply sparsely, and each candidate's text once. A thousand made-up lists of 800 take
6.9 MB, against 82 MB in format 1. An open calibration of 2,000 questions takes 9.3 MB with its 20,000
conditions. Compressing format 1 would have been less code, but a calibration is named by the digest of its
bytes, and replicas rewrite a damaged one from memory. Two versions of zlib need not give the same bytes.

Audit entries for lists keep their dense replies, since programs read them through the API and their blocks
are compressed anyway. Open entries are sparse.

## Delivering the catalogue

Nodes pull it in pieces of 256 KiB. Pushing would have overrun a link's 8 MiB backlog, and sent three copies,
one from each hub. A node says which pairs of scorer and catalogue it has prepared, and is missing until then.
A calibration waits for the 32nd node for as long as it takes, up to ten minutes, but for the others only as
long again plus 15 s, since a liar may never be ready.

## Which rare conditions to flag

With too few cases a whole stratum is not excluded, and the page needs to know which few to show. My first
rule was "some hospital gives it half its unit". `experiments/open-epochs/backing.py` compared nine, with the
profile scorer of commit 1898e30 and no attack. Cells are synthetic (floor 5, 53 rare questions) /
Phenopackets (floor 1, 767) / a made-up long tail (floor 1, 1,570).

| Flag when | Right answers flagged, % | Wrong flags a question | Flags that 8 liars can buy |
|---|---|---|---|
| The strongest supporter gives 256 | 72 / 97 / 89 | 0.18 / 0.99 / 1.86 | 32 |
| The strongest gives 512 | 64 / 95 / 85 | 0.07 / 0.40 / 0.68 | 16 |
| The second strongest gives 512 | 42 / 88 / 67 | 0.03 / 0.14 / 0.15 | 8 |
| The total is 512 | 98 / 98 / 90 | 0.64 / 1.67 / 3.03 | 16 |
| The total is 1,024 (shipped) | 94 / 96 / 80 | 0.43 / 0.50 / 0.73 | 8 |

I had expected totals to drown in the thin support that ignorant hospitals spread over everything. They do at
256, with 7 to 10 wrong flags on two of the sets. At a whole unit the total finds far more of the synthetic
answers, which several hospitals each know a little, and halves what liars can buy. It loses 5 points on the
long tail.

## Names that are not in the catalogue

The refusal names the nearest entries. RapidFuzz's `WRatio` over 80,000 names took 73 to 247 ms, enough for one
caller to fill the threads that also write the disk. Its plain ratio now makes a shortlist of 200 first, which
takes 12 ms in all, and a hub does at most 10 such searches a second.
