"""Whether a kit's process is alive, as seen from its own host. `doctor` looks far deeper."""

import http.client
import ssl
from contextlib import closing
from pathlib import Path

from concordance.errors import ConcordanceError
from concordance.files.settings import read_settings
from concordance.hub.config import HubConfig
from concordance.hub.http.server import is_loopback
from concordance.node.config import NodeConfig
from concordance.node.running import is_running
from concordance.provision.founding import HUB_CONFIG
from concordance.provision.joining import NODE_CONFIG
from concordance.wire.consortium import split_address

_PATIENCE_S = 10
_OWN_HOST = {"0.0.0.0": "127.0.0.1", "::": "::1"}


def check_health(kit: Path) -> str:
    """What was found, if all is well. A node has no port, so only its lock is looked at."""
    if (kit / HUB_CONFIG).exists():
        hub = read_settings(kit / HUB_CONFIG, HubConfig)
        _ask_if_live(hub.http_listen)
        return f"{hub.name} replies."
    if not (kit / NODE_CONFIG).exists():
        raise ConcordanceError(f"{kit} has neither {HUB_CONFIG} nor {NODE_CONFIG}")
    node = read_settings(kit / NODE_CONFIG, NodeConfig)
    if not is_running(node.data_dir):
        raise ConcordanceError(f"no node runs on {node.data_dir}")
    return f"{node.name} runs."


def _ask_if_live(address: str) -> None:
    """The request has no token, and the hub's certificate does not name this address."""
    host, port = split_address(address)
    host, tls = _OWN_HOST.get(host, host), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    connection = (
        http.client.HTTPConnection(host, port, timeout=_PATIENCE_S)
        if is_loopback(address)
        else http.client.HTTPSConnection(host, port, timeout=_PATIENCE_S, context=tls)
    )
    try:
        with closing(connection):
            connection.request("GET", "/health/live")
            status = connection.getresponse().status
    except (OSError, http.client.HTTPException) as error:
        raise ConcordanceError(f"no hub replies on {address}: {error}") from None
    if status != http.HTTPStatus.OK:
        raise ConcordanceError(f"{address} replies with status {status}")
