"""A hub and three of ten hospitals are lost together, which is more than the budget of two."""

import time

import pytest

from concordance.client.errors import Refusal, TooManyMissing
from concordance.lab.chaos.history import Fault
from concordance.lab.synth.workload import write_workload
from tests.clusters import eventually
from tests.faults.trials import load

pytestmark = [pytest.mark.simulated, pytest.mark.long]


@pytest.fixture
def consortium(make_consortium, tmp_path):
    write_workload(tmp_path, hospitals=10, documents=300, seed=0, plain=True)
    consortium = make_consortium(tmp_path)
    consortium.first_epoch()
    return consortium


@pytest.mark.parametrize("is_dead", [True, False])
def test_p4_the_other_regions_answer_after_one_command(consortium, is_dead):
    (hub,), nodes = consortium.cluster.region(2)
    first, region = consortium.ask().epoch, (hub, *nodes)
    with load(consortium, rate_per_s=5):
        loss = consortium.inject(Fault("kill", region) if is_dead else consortium.apart(region))
        eventually(lambda: consortium.cluster.status("hub-0").budget_in_use == len(nodes))
        began_s = time.monotonic()
        consortium.command("member", "retire", *nodes)
        epoch = consortium.ask().epoch
        assert epoch > first
        assert time.monotonic() - began_s < 10
        if not is_dead:
            with pytest.raises(Refusal):
                consortium.ask(hub)
        consortium.mend(loss)
        consortium.cluster.wait_ready(hub)
        eventually(lambda: not consortium.cluster.status(hub).refusing, 120)
        assert consortium.ask(hub).epoch >= epoch


def test_a_refusal_advises_retiring_only_nodes_that_are_not_connected(consortium):
    nodes = tuple(consortium.nodes[:3])
    with consortium.during(Fault("pause", nodes)):
        with pytest.raises(TooManyMissing, match="3 of them are connected") as refused:
            consortium.ask("hub-0")
        assert "retire" not in str(refused.value)
        eventually(lambda: sum(n.connected for n in consortium.cluster.status("hub-0").nodes) == 7)
        with pytest.raises(TooManyMissing, match="member retire"):
            consortium.ask("hub-0")
