"""An HTTP CONNECT proxy that wants a login, and tunnels only to the addresses it is given."""

import base64
import select
import socket
import threading
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from concordance.wire.consortium import split_address


class _Tunnel(BaseHTTPRequestHandler):
    def do_CONNECT(self):
        proxy = self.server
        if self.headers["Proxy-Authorization"] != proxy.login or self.path not in proxy.allowed:
            proxy.refused += 1
            self.send_error(407)
            return
        proxy.tunnels.append(self.path)
        with suppress(OSError), socket.create_connection(split_address(self.path)) as far:
            self.send_response(200)
            self.end_headers()
            self._relay({self.connection: far, far: self.connection})

    def _relay(self, opposite):
        while not self.server.closing.is_set():
            for end in select.select(opposite, [], [], 0.1)[0]:
                if not (data := end.recv(65536)):
                    return
                opposite[end].sendall(data)

    def log_message(self, *_):
        pass


@contextmanager
def running_proxy(allowed, login):
    with ThreadingHTTPServer(("127.0.0.1", 0), _Tunnel) as proxy:
        proxy.address = f"127.0.0.1:{proxy.server_port}"
        proxy.allowed, proxy.login = allowed, f"Basic {base64.b64encode(login.encode()).decode()}"
        proxy.tunnels, proxy.refused, proxy.closing = [], 0, threading.Event()
        threading.Thread(target=proxy.serve_forever, args=[0.05]).start()
        try:
            yield proxy
        finally:
            proxy.closing.set()
            proxy.shutdown()
