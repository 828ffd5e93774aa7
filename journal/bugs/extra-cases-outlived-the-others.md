# Outdated extra cases went on counting

**Found by** a tester of the core. After questions had changed, `--confirmed --newest` replaced the cases, and a stratum was covered 62%. `--add` and then the same file gave 65%.

**Cause.** Extra cases ended only if one file replaced most of the last epoch's cases.

**Fix.** A calibration keeps how many ordinary cases of each cohort there were when its extra cases came. Those end once over half have gone, by any commands.

**Wrong guess.** I first made `--newest` compare with the last epoch too. Two steps got past that.

**Tests.** `tests/hub/test_later_commands.py` and `tests/end_to_end/test_replaced_cases.py`.

**Cost.** One optional field. A nightly `--newest` in time ends the extra cases, and their stratum rules out less until they are given again.

**With no file left.** A tester of the fix gave the extra cases after `--newest` had replaced the file, and got 62% again. There was no cohort to count.
A calibration then keeps the 64 lowest ids of its confirmed cases, and the extra ones end once over half of those have gone.
