"""Telling the hubs of the hospitals' keys that the authority has revoked."""

import time
from collections.abc import Iterable, Sequence

from cryptography import x509

from concordance.client.blocking import Client
from concordance.client.errors import NotSaved
from concordance.provision.authority import Authority
from concordance.wire.api import Status
from concordance.wire.certificates import BACKDATING, name_and_role
from concordance.wire.tls import key_number

_LOOKS = 10  # for a revoked node's links to close
_LOOK_EVERY_S = 0.3


def give(
    client: Client, certificates: Sequence[x509.Certificate], member: str | None
) -> str | None:
    """Revokes them, and their keys, which may have other certificates. Returns the last remark.

    If a `member` is named, that covers all that was signed for it so far, known here or not.
    """
    before_s = int(time.time() - BACKDATING.total_seconds())
    numbers = [key_number(each.public_key()) for each in reversed(certificates)]
    numbers += [each.serial_number for each in certificates]  # by which `forgotten` knows them
    unsaved, remark = None, None
    for number in dict.fromkeys(numbers):
        try:
            remark = client.revoke_certificate(f"{number:x}", member, before_s).remark
        except NotSaved as error:  # it acts on the hubs in reach, so go on to the others
            unsaved = error
    if unsaved:
        raise unsaved
    return remark


def forgotten(authority: Authority, views: Iterable[Status]) -> list[str]:
    """The hospitals with a revoked certificate that all of these replicas would accept.

    An answering-only hub may remember one that they have lost, but they take no order from it.
    """
    replicas = (view for view in views if any(each.name == view.hub for each in view.replicas))
    told = [view.revocations for view in replicas if view.revocations is not None]
    if not told:
        return []
    return sorted({name_and_role(each)[0] for each in authority.revoked_beyond(set().union(*told))})


def returned_hubs(authority: Authority, views: Iterable[Status]) -> list[str]:
    """The answering-only hubs that were removed here, but that a replica would admit."""
    listed = {each.name for view in views for each in view.answering_hubs}
    return sorted(name for name in listed if authority.revoked(name))


def stays_linked(client: Client, name: str) -> bool:
    """Whether the node is still connected after a few seconds."""
    for _ in range(_LOOKS):
        if not any(node.name == name and node.connected for node in client.status().nodes):
            return False
        time.sleep(_LOOK_EVERY_S)
    return True
