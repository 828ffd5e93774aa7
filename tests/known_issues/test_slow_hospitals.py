"""Where a hub stops waiting for more honest nodes than the size bound allows for."""

import numpy as np
import pytest

from tests.hub.muting.stage import HONEST, Stage
from tests.lab.made_up_scores import BUDGET


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each costs a whole vote")
def test_p7_sets_keep_to_the_bound_while_every_honest_node_replies_in_time():
    stage = Stage(large=True)
    for _ in range(10):
        stage.review(slow=dict.fromkeys(HONEST[:BUDGET], 200))
    unawaited = [stage.consortium.names.index(name) for name in stage.policy.stallers()]
    band, rule = stage.band("flood"), stage.rule(stage.record)
    band.see(stage.record, stage.consortium.calibration, missing=unawaited)
    replies = band.reply(stage.heldout)
    replies.delay[:, unawaited] = np.inf
    assert stage.heldout.set_sizes(replies.kept_by(rule)).mean() <= rule.size_bound
