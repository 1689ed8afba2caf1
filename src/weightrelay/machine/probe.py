"""Short blocking questions to a node. They never go through an HTTP proxy of the environment."""

import http.client
import json
import socket
import ssl
from contextlib import closing
from dataclasses import dataclass
from typing import Any

from weightrelay.config import split_address
from weightrelay.errors import Unavailable
from weightrelay.net.compatibility import HEADERS


@dataclass(frozen=True)
class Probe:
    address: str
    tls: ssl.SSLContext | None = None

    def connect(self, timeout_s: float) -> http.client.HTTPConnection:
        if self.tls is None:
            return http.client.HTTPConnection(self.address, timeout=timeout_s)
        return http.client.HTTPSConnection(self.address, timeout=timeout_s, context=self.tls)

    def ask(self, path: str, body: object = None, timeout_s: float = 5.0) -> bytes:
        """A GET, or a POST of `body` as JSON. Raises Unavailable for anything but a 200."""
        method, data = ("GET", None) if body is None else ("POST", json.dumps(body))
        try:
            with closing(self.connect(timeout_s)) as connection:
                connection.request(
                    method, path, data, HEADERS | {"Content-Type": "application/json"}
                )
                reply = connection.getresponse()
                answer = reply.read()
        except (OSError, http.client.HTTPException) as error:
            raise Unavailable(f"{self.address} did not answer {path}: {error}") from None
        if reply.status != 200:
            reason = " ".join(answer.decode(errors="replace").split())[:200]
            raise Unavailable(f"{self.address} answered {path} with {reply.status}: {reason}")
        return answer

    def ask_json(self, path: str, body: object = None, timeout_s: float = 5.0) -> dict[str, Any]:
        answer: dict[str, Any] = json.loads(self.ask(path, body, timeout_s))
        return answer

    def answers(self, path: str) -> bool:
        try:
            self.ask(path)
        except Unavailable:
            return False
        return True

    def listens(self) -> bool:
        try:
            socket.create_connection(split_address(self.address), timeout=1.0).close()
        except OSError:
            return False
        return True
