"""Runs in vLLM's API server, as middleware: answers a request that has tripped one of its routes.

Left alone, the server would give the same answer and then close the connection without notice. By
then the worker may have sent another client's request on it.
"""

import logging
from typing import Any

from weightrelay.integrations.asgi import Message, Receive, Send, reply

log = logging.getLogger(__name__)


class Failures:
    def __init__(self, app: Any) -> None:
        self._app = app

    async def __call__(self, scope: Message, receive: Receive, send: Send) -> None:
        has_begun = False

        async def send_and_note(message: Message) -> None:
            nonlocal has_begun
            has_begun = True
            await send(message)

        try:
            await self._app(scope, receive, send_and_note)
        except Exception as error:
            if has_begun:
                raise
            # The worker imports this module too.
            from vllm.entrypoints.serve.exception_handling import error_response

            log.exception("a request failed")
            said = error_response.create_error_response(error)
            await reply(send, said.error.code, said.model_dump_json())
