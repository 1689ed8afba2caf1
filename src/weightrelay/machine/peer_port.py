"""A member's peer port, where etcd answers if it runs, and `run` answers while the member waits."""

import contextlib
import http.client
import socket
import socketserver
import ssl
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler
from typing import Any

import msgspec

from weightrelay.errors import BadConfig
from weightrelay.machine.peers import Peer, Running, Waiting
from weightrelay.machine.probe import Probe

ASK_S = 2.0
_ROUTE = "/weightrelay/ticket"


class _Voter(msgspec.Struct):
    id: int


def look_at(probe: Probe) -> Peer:
    with contextlib.suppress(OSError, http.client.HTTPException, ValueError, msgspec.DecodeError):
        for route in (_ROUTE, "/members"):
            with contextlib.closing(probe.connect(ASK_S)) as connection:
                connection.request("GET", route)
                if (reply := connection.getresponse()).status != http.HTTPStatus.OK:
                    continue
                if route == _ROUTE:
                    return msgspec.json.decode(reply.read(), type=Waiting)
                voters = msgspec.json.decode(reply.read(), type=list[_Voter])
                cluster_id = int(reply.getheader("X-Etcd-Cluster-ID", ""), 16)
                return Running(cluster_id, frozenset(it.id for it in voters))
    return None


@contextlib.contextmanager
def showing(
    state: Callable[[], Waiting], ip: str, port: int, tls: Callable[[int], ssl.SSLContext | None]
) -> Iterator[None]:
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = msgspec.json.encode(state())
            self.send_response(200 if self.path == _ROUTE else 503)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_: object, **__: object) -> None:
            """Members that run call here several times a second."""

    class Server(socketserver.ThreadingTCPServer):
        address_family = socket.AF_INET6 if ":" in ip else socket.AF_INET
        allow_reuse_address = daemon_threads = True
        request_queue_size = 128

        def finish_request(self, request: Any, client_address: Any) -> None:
            request.settimeout(ASK_S)
            with contextlib.suppress(OSError, BadConfig):
                if context := tls(ssl.PROTOCOL_TLS_SERVER):
                    request = context.wrap_socket(request, server_side=True)
                with request:
                    super().finish_request(request, client_address)

    with Server((ip, port), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()
