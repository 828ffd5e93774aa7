"""Some changes have no bridge, so liars can choose between the sets on either side of one."""

from msgspec.structs import replace

from concordance import Client
from concordance.files.catalogue import read_catalogue
from concordance.lab.workload import CATALOGUE
from concordance.wire.api import BRIDGE_S, CalibrationRequest
from tests.clusters import labelled
from tests.known_issues.showing import known, the_fault


@known("nodes' chances over one catalogue say nothing of their chances over another")
def test_a_retry_across_a_new_catalogue_keeps_what_its_first_try_had(make_cluster):
    cluster = make_cluster(hubs=1, bridge_s=BRIDGE_S)
    dropped, *conditions = read_catalogue(cluster.workload / CATALOGUE)
    common = (e for e in labelled(cluster, "calibration") if e.group == "common")
    cases = [replace(each, candidates=None) for each in common if each.answer != dropped.text]

    def sets(request):
        with Client.from_profile(cluster.profile) as client:
            assert client.calibrate(request).outcome == "acknowledged"
            answers = [client.ask(each.question) for each in labelled(cluster)[:40]]
        return [{each.text for each in answer.answers} for answer in answers]

    before = sets(CalibrationRequest(cases[:300], catalogue=[dropped, *conditions], cap=1))
    after = sets(CalibrationRequest(cases[300:600], catalogue=conditions, cap=0.1))
    with the_fault():
        assert all(old - {dropped.text} <= new for old, new in zip(before, after, strict=True))
