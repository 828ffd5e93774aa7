# The rule

## The problem

Forty hospitals score the same candidates, and up to 8 of them lie. A set must hold the right answer
on 95% of questions whatever those 8 send, and should be small.

Conformal prediction on the average score gives 95% only if the scores behave at question time as
they did at calibration. A liar can calibrate high and then bury the answer. `concordance compare`
measures what that does to averaging and to other rivals; see [adversary.md](adversary.md).

## The choice

Keep a candidate if *any* group of at least 32 nodes would keep it with that group's own cutoff.
The honest nodes are such a group, whoever they are, so the proof is one line and needs no model of
the liars. The price is a minimum over 100 million groups, which is the subject of
[exact-method.md](exact-method.md).

The approach follows Dubey and Huo, "Byzantine-Robust Federated RAG via Aligned Calibration and
Fixed-Membership Conformal Prediction" (arXiv 2609.33037). Only its title and the opening of its
abstract were available. The formulas here are this project's own, and any mistake in them is too.

## Smaller decisions

**One unit for each node, in integers.** With no limit on a node's total, a liar could give every
candidate full support. Integers make replicas agree bit for bit. The one float step is on the node,
and its total uses `math.fsum`, so the candidates' order can't change it.

**A rank below the textbook's.** floor(α(n + 1)) is 100 at 2,000 questions, and covers 95% only on
average over calibrations. Liars can push coverage down to exactly the honest group's, so about half
of all epochs would fall short. Rank 71 leaves 1 in 1,000. With budget 0 and the textbook rank, the
sets equal those of crepes on every possible total, at six sizes from 19 to 2,000 questions.

**The rank in 80-digit decimals.** The first term of the binomial sum, 0.95ⁿ, underflows a float
near 14,000 questions. Exact fractions work, but their length grows with n and with the digits of α.
Decimals take 6 ms at 100,000 questions, and a tie such as 0.1³ = 0.001 stays exact. Tests compare
them with exact fractions for every n from 135 to 3,000, and at 20,000 and 100,000.

**Power 1 doesn't rescale.** Rescaling would lift a reply that spends 1,000 to nearly 1,024. Leaving
it makes an epoch with power 1 the same function as `Merger`, so one can check the other.

**The strict rule needs no second table.** A missing node is given full support, and one place of
the budget is held back. Leaving that node out could never help, since its 1,024 is at least what it
adds to any cutoff.

**Nothing is rounded for the caller.** `Merger` refuses 0.37, a mask of booleans as `missing`, and
node −1. Each would otherwise give a set that looks right and is wrong.

**Scaling and the reply check are in C.** In Python, checking 40 replies took 57 µs, about three
times the merge, and scaling one reply took 18 µs. They now take 0.05 µs a reply and 3 µs.
