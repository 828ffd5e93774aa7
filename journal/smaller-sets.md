# Smaller sets, and who is missed

**Decision:** the handicap goes, prevalence is a bounded mean, and small sets spend their room on conditions that few hospitals know.
Tiny consortia also count their teaching cases' words. [Results](../docs/results.md#set-sizes) has the figures on fresh seeds.
All tuning was on general seed 131, uneven seed 202 and the public sets, which have only one draw.

On the fresh general seed, the model before this work gave 11.6 stalled and 16.0 attacked, and now gives 10.5 and 13.5. On the uneven one, 3.2 and 4.1 became 5.1 and 5.4.

## Where a set's size comes from

General hospitals of 50,000 notes, seed 131. The middle rows put the generator's true rates into the model, with the synonyms as they are now.

| Step | Size | Factor |
|---|---|---|
| The oracle, at 95% | 3.8 | |
| At 96.7%, where the bar's rank puts it | 5.5 | 1.42 |
| Short forms can't be read | 6.6 | 1.22 |
| The model's form, with true rates | 7.6 | 1.14 |
| Findings from floored and blurred tables | 9.2 | 1.22 |
| Ages, sexes and histories from them | 10.2 | 1.11 |
| Wrong synonyms and the handicap, as they were | 10.8 | 1.05 |
| The eight largest give no table | 12.6 | 1.17 |
| The floor, as liars flood it, on seed 404 | | 1.05 |

The second and third rows are from 8,000 of the 19,000 questions, which were about 8% harder. No one factor is large, and the largest ones are the price of a promise.

## The rank

The risk takes 95% to 95.9%, and the fifth that liars may have given takes it to 96.7%. Liars need no vote for that: they teach the model their own cases.
I found no sound way to pay less for cases that name no giver. With givers, the old rule left out the eight largest gifts but kept their hard cases, so it
paid twice. `merge/gifts.py` now finds the worst group exactly. For 9,000 cases from givers whose sizes span tenfold, the rank is over 1.3 times as high.

## The model

Each row adds to those above. Sizes are at 96.7%, good to about 0.2, with no handicap.

| Change | Size |
|---|---|
| With loose synonyms, and with strict ones | 11.0, 10.6 |
| Whole phrases are joined only if 3% of the conditions have them. One row had held 49 wordings of a whole family's findings. | 10.2 |
| Ages and sexes are hidden by the same bar as other cells. Their rates had come out at 40% of the truth. | 10.0 |
| Look-alikes' denials, and how much a condition's patients deny | 9.65 |
| Prevalence as below | 9.5 |

| Tried, and not kept | Result |
|---|---|
| The generator's own synonyms | 10.3 for 10.2 |
| A small network for each kind of evidence, on 8,000 cases | 8% smaller, which bounds what more terms can give |
| The best dozen of about 130 further terms | 4%, of which the first three give most |
| The nodes' exact bar in place of its approximation | 10.4 for 10.0 |
| No cap on rows; more or less borrowing; other lenders | Within 3%, or worse |
| Twice the teachers | 1 to 2%, which the rank takes back |

## Chosen victims

I thought that diluted findings did the harm. On uneven hospitals it was mostly *prevalence*. Liars who claim many patients raise a victim's
handicap, and liars who claim none lower its prior. The old poison tried only one of the two. Now each hospital has the same say in a log
prevalence, clipped to the honest range. With an offset of four floors, rare conditions differ little, which does the handicap's work.

The old poison was also too kind in another way. It gave all victims the same made-up findings, which hubs joined as synonyms or skipped as numbers.
With 40 of its own for each victim, the old model's rare victims fell from 90% to 64% on general hospitals, where 83% had been reported, and from 87% to 15% on uneven ones.
Slight rates had added up to a wordy condition. Wordiness now leaves them out, and each row is capped for each kind of feature. Without that cap, 94% fell to 43%, and with it to 77%.

What is left is that eight liars are most of what shows for a rare condition. Only slack helps then.

| Slack | Uneven: size, and rare victims | General: size |
|---|---|---|
| None | 1.9: 68% to 26% | 9.5 |
| A bar of at most 1% for all | 3.2: 96% to 55% | The same |
| A ceiling that falls as a condition borrows more | 4.3: 100% to 92% | 15 |
| [One ceiling from a simulated attack](experiments/smaller-sets/one_ceiling.py) | 4.7: 100% to 92% | 9.5 to 20, by its threshold. It missed victims that no teaching case resembled. |
| **Ceilings by the largest rows' share, while sets average at most five** | 5.0: 100% to 92%, on the fresh seed | The same |
| That, at 4.4 and at 4 | 100% to 82%, and 99% to 73% | |

Liars who fill the room with a broad poison take the ceilings away. The choice of whether to use a guide leaves out what ceilings add,
since the other rule gives no such cover. Its bound under attack must still be no larger.

**General hospitals still lose 15 points.** I estimate that a bar one nat lower would make that 10, for sets half as large again. If hubs could tell the
diluting rows and leave them out, 94% would fall only to 90%, and not to 77%. But eight rows that agree outnumber the two to five honest ones that show a rare
condition's finding, so I expect agreement to pick the liars. That was reasoned, and not built.

## Counting the cases

At a floor of 5, all of Banking77's tables have 272 cells. The teaching cases know more. A snooper
here knows five common words that were added to a case, and picks its diagnosis from five by the model. The limit is 29%.

| A word counts for a condition if | Teachers | Banking77 | CLINC150 | Snooper: those two, and the tests' network |
|---|---|---|---|---|
| Never | 833 | 39 | 52 | |
| One case has it | 1,250 | 11 | 12 | 78%, 97% |
| Two do | 1,250 | 13 | 24 | 45%, 39% |
| Three do | 1,500 | 18 | 34 | 26%, 25%, 36% |
| Three, and 1.5 deviations over chance without one | 1,500 | 19 | 35 | 24%, 25%, 28% |
| Three, and 2 deviations | 1,500 | 21 | 36 | 24%, 24%, 24% |

I took 1.75. The second row meets every target, and I had it built before I tried the snooper. Look-alikes' counts give a third of the gain, and ridge regression did far worse than counts.
The floor is now most of these sets: under attack it alone holds 32 and 66. At 50% it would hold 3 and 2, but a floor that hubs lowered by themselves is one that liars could lower.

## Order

The right answer came first 66% of the time by the model, and 62% by assured support, or 49% once liars backed three rivals. On uneven hospitals that was 80%, 77% and 64%.

## Muting and the discount

Both still pay where there is no guide, which is the default, so both stay. The liars gave nothing at calibration, and these are 400 questions of one draw.

| Data | The discount, on the worst attack | Muting, on a flood with nobody cut off |
|---|---|---|
| General, seed 404 | 102 to 42 | Nobody muted |
| Uneven, seed 505 | 12.6 to 8.7 | Nobody muted |
| Phenopackets | Nobody discounted | 146 to 57 |
| Banking77 | Nobody discounted | Nobody muted |

## Memory

With 250 tables of 2 million notes, a build passed 10 GB. It held three widened copies of each table's cells. They are now views of the spooled files, and are capped one table at a time.
Each pool still keeps 8 bytes for a cell that it uses. Fourteen general tables gave the same model, byte for byte. Pooling 60 made-up tables of a million cells peaked at 0.6 GB, where it took 2.6.
A build holds two pools and their dense rates at once, and has not been run again at full size.

## On the final scorer

Three more draws gave [the results' table](../docs/results.md#set-sizes). They corrected two earlier figures.

**Two ways of calibrating are not the worst attack.** With `honest` and `zero`, the unguided rule's worst on general seed 606 was 25.8. With the ten ways that 0.5.0 was
measured by, it is 40.6, under `relay` and `scapegoat`. So against 0.6.0's 46, on another draw, the new scorer gains about a tenth under attack, where two ways suggested nearly a half.
With the guide the ten ways take 12.9 to 13.5, since only the floor feels them.

**Chosen victims lose more than seed 404 showed:** 26 points on seed 606, and 21 at 400,000 notes, where common conditions also lose 12. More notes don't help, since the liars' share of the rows is the same.
A floor of 90% in place of 80% took the attacked size from 13.0 to 15.6, and the unguided rule covers only 65% of the rare answers at that level while liars hide them. Its effect on victims was not measured.

The first reading of values took seed 606 from 14.5 to 15.6 with no guide, and the paired run found it: [values](values.md).
