"""A node whose scorer's settings change again while the last change is still being bridged."""

from msgspec.structs import replace

from concordance.node.versions import ScorerVersions
from tests.known_issues.showing import known, the_fault
from tests.node.test_versions import PLUG_IN, calibrated, config, watch  # noqa: F401


@known("a node keeps one earlier set of settings on disk, and in a bridge that is the outgoing one")
def test_it_still_has_the_scorer_that_the_epoch_names(config):  # noqa: F811
    first, record = calibrated(config), config.data_dir / "in-use.toml"
    served = ScorerVersions(replace(config, scorer=PLUG_IN))
    second = served.fingerprints[-1]
    record.unlink()
    served.mark_in_use(first, fallback=second)  # as hubs announce a bridge
    watch(served, record.exists)
    restarted = ScorerVersions(replace(config, min_patients=2))
    assert first in restarted.fingerprints
    with the_fault():
        assert second in restarted.fingerprints
