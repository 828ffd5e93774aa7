"""An erasure reaches the hubs, and no other program."""

import pytest

from concordance import Client
from concordance.node.config import RecordConfig
from tests.clusters import calibrate, eventually, labelled
from tests.known_issues.showing import known, the_fault
from tests.node.test_record import NODE, read


@known("nodes are not told")
@pytest.mark.long
def test_an_erased_question_leaves_a_node_that_keeps_text(make_cluster):
    cluster = make_cluster(hubs=1, start=False)
    cluster.configure(NODE, record=RecordConfig(keep_text=True))
    cluster.up()
    calibrate(cluster, 200)
    eventually(lambda: not cluster.status("hub-0").budget_in_use)
    case, folder = labelled(cluster)[0], cluster.config(NODE).data_dir

    def is_kept():
        return case.question in [each.text for each in read(folder)]

    with Client.from_profile(cluster.profile) as client:
        answer = client.ask(case.question, case.candidates)
        client.confirm(answer.answer_id, case.question, case.answer)
        eventually(is_kept)
        client.erase_confirmation(answer.answer_id)
    with the_fault():
        eventually(lambda: not is_kept(), limit_s=3)
