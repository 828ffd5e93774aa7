"""Makes the guide, which keeps what small hospitals know for the times when they are missing.

1. `shown` records which cases any node has been shown, and since when.
2. `planning` says whether a calibration keeps its guide, or can have a new one.
3. `lesson` splits the cases at random. A third *teach*: they give the words that are common.
4. hub/calibration/teaching.py asks the nodes about each word alone, before they see any case.
5. `lifts` reads how far each word lifted each candidate at each node, and `fitting` joins those.
6. hub/calibration/guiding.py says whether the epoch uses its guide, and tells the operator.

epoch/guide.py has the stored table, and epoch/guided_rule.py the rule and its proof.
"""
