"""Makes the guide, which keeps what small hospitals know for the times when they are missing.

1. `lesson` splits the cases at random. A third *teach*: they give the words that are common.
2. `teaching` asks the nodes about each of those words alone, before any node is shown a case.
3. `lifts` reads how far each word lifted each candidate at each node, and `fitting` joins those.
4. `shown` records which cases any node has been shown, and since when.
5. `choice` says whether an epoch uses its guide, and tells the operator.

epoch/guide.py has the stored table, and epoch/guided_rule.py the rule and its proof.
"""
