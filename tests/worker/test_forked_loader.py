"""A loader that a forked child inherits, beside a stand-in for the worker's end of the socket."""

import os
import socket
from contextlib import nullcontext
from types import SimpleNamespace
from typing import Any

import msgspec
import pytest

from weightrelay import Stale
from weightrelay.worker.grants import Advice
from weightrelay.worker.loader import Loader


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_child_does_not_take_the_answers_to_its_parents_questions() -> None:
    (parents, to_parent), (childs, to_child) = socket.socketpair(), socket.socketpair()

    def answer(link: socket.socket, refusal: str = "") -> None:
        advice = Advice(1, "epoch", refusal) if refusal else Advice(1, "epoch")
        link.sendall(msgspec.json.encode(advice) + b"\n")

    weights = SimpleNamespace(version=1, hash="hash")
    loader = Loader[Any]([childs, parents].pop, lambda _: nullcontext(weights))
    with parents, to_parent, childs, to_child:
        answer(to_parent)
        with loader.next():
            answer(to_parent)
        answer(to_parent)
        answer(to_child, "cut off")
        if not (pid := os.fork()):
            try:
                loader.check()
            except Stale as refusal:
                os._exit(0 if str(refusal) == "cut off" and parents.fileno() < 0 else 2)
            finally:
                os._exit(1)
        assert os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == 0
        assert loader.check() == (1, "hash")
