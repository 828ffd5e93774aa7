"""Makes eight hospitals code unevenly: each knows only a tenth to eight tenths of the conditions.

python uneven.py SCORES.npz OUT.npz    # of an open epoch; see to_score_files.py
"""

import sys

import numpy as np

arrays, dice = dict(np.load(sys.argv[1])), np.random.default_rng(0)
for tenths, node in enumerate(dice.choice(40, 8, replace=False), 1):
    is_known = dice.random(arrays["size"]) < tenths / 10
    kept = arrays["support"][:, node] * is_known[arrays["places"][:, node]].astype(int)
    arrays["support"][:, node] = 1024 * kept // kept.sum(axis=1, keepdims=True).clip(1)
np.savez(sys.argv[2], **arrays)
