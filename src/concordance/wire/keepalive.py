"""TCP keepalives, for connections that wait in silence for a long reply."""

import socket

# macOS has another name for the first option.
_QUIET_OPTION = getattr(socket, "TCP_KEEPIDLE", 0) or getattr(socket, "TCP_KEEPALIVE", 0)


def keep_alive(connection: socket.socket) -> None:
    """Keep firewalls from forgetting the connection, and notice within 30 s if one has."""
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    connection.setsockopt(socket.IPPROTO_TCP, _QUIET_OPTION, 10)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 5)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 4)
