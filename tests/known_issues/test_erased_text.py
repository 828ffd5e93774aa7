"""An erasure reaches only the consortium's running programs."""

from zipfile import ZipFile

import pytest

from concordance import Client
from tests.clusters import calibrate, concordance, labelled
from tests.known_issues.showing import known, the_fault


@known("a backup holds the text itself, and no key that hubs could destroy")
@pytest.mark.long
def test_an_erased_diagnosis_cannot_be_read_from_an_earlier_backup(make_cluster, tmp_path):
    calibrate(cluster := make_cluster(hubs=1), 200)
    case, path = labelled(cluster)[0], tmp_path / "backup.zip"
    with Client.from_profile(cluster.profile) as client:
        answer = client.ask(case.question, case.candidates)
        client.confirm(answer.answer_id, case.question, "pellagra")
        concordance("hub", "backup", cluster.config_path("hub-0"), path)
        client.erase_confirmation(answer.answer_id)
    with ZipFile(path) as backup, the_fault():
        assert not any(b"pellagra" in backup.read(name) for name in backup.namelist())
