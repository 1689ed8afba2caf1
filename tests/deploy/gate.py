"""An HTTP proxy that refuses some methods, to make a server that works only in part."""

import threading
from collections.abc import Callable
from contextlib import closing, suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Self


class Gate(ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, upstream: str) -> None:
        super().__init__(("127.0.0.1", 0), _Passage)
        self.upstream = upstream
        self.address = f"127.0.0.1:{self.server_port}"
        self.refused: set[str] = set()
        self.refuses: Callable[[str, str], bool] = lambda method, _: method in self.refused
        self.passed = 0
        self.after: Callable[[str, str], None] = lambda _method, _path: None  # and before its reply

    def __enter__(self) -> Self:
        threading.Thread(target=self.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()


class _Passage(BaseHTTPRequestHandler):
    server: Gate

    def _pass(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.server.refuses(self.command, self.path):
            self.send_error(503)
            return
        with suppress(OSError), closing(HTTPConnection(self.server.upstream)) as upstream:
            upstream.request(self.command, self.path, body, dict(self.headers))
            reply = upstream.getresponse()
            self.server.after(self.command, self.path)
            self.send_response_only(reply.status)
            for header, value in reply.getheaders():
                if header != "Transfer-Encoding":
                    self.send_header(header, value)
            self.end_headers()
            self.wfile.write(reply.read())
            self.server.passed += 1

    do_GET = do_HEAD = do_PUT = do_POST = _pass

    def log_message(self, *_: object) -> None:
        pass
