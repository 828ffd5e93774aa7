"""The `disk_low` alert follows the free space in a hub's status."""

from unittest.mock import MagicMock

from concordance.hub.http.status import alerts_of


def test_it_is_raised_under_2_gib_and_only_then():
    hub = MagicMock(**{"epochs.active": None, "epochs.problem": None, "currency.problem": None})
    hub.suspending.problem = None
    hub.peers.away.return_value = []
    hub.config.http_certificate = hub.confirmations.problem = hub.epochs.tables.problem = None

    def alert(free_bytes):
        status = MagicMock(hub="hub-0", certificate_expires_s=1 << 40, disk_free_bytes=free_bytes)
        return alerts_of(hub, status)["disk_low"]

    assert (alert(3 << 29), alert(5 << 29)) == ("hub-0 has 1.5 GiB free", None)
