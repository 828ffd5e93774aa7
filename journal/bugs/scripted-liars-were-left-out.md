# Hubs left the scripted liars out, so checks had no liars

**Found by** the outside check. Its part `changes` had failed since 0.5.0, and that had been put down to its script.

**How it showed.** Both liars were muted as down in seven epochs of nine, so none was discounted, and one paused node then made a calibration fail.
Liars that hide were caught as changed just after their calibration.

**Causes.**

- A liar whose own scorer was behind lied without its scores. When the hub asked again it had them, and told another lie. That is inferred: the fix ended it.
- Hubs now replay extra cases, and liars remembered only the others. They gave their true scores, after calibrating high.
- For a few minutes on the way, a new private field of a node's job made every liar that scores drop its links.

I first meant to let the script accept the refusal, which would have kept the liars out.

**Fix.** At calibration a liar waits for its scorer. It also repeats the answer's level for a case of which hubs keep no more. In the same run, both liars were then discounted in eight epochs of eleven.
The outside check now fails if its liars don't count. Real nodes and hubs are unchanged, so there is no cost.

**Tests.** `tests/lab/test_repeating_liars.py` failed for the second and third causes. Only `changes` shows the first.
