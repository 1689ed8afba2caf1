"""A loader that processes or threads share, beside a stand-in for the worker's socket."""

import os
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, nullcontext
from types import SimpleNamespace
from typing import Any

import msgspec
import pytest

from weightrelay import Stale
from weightrelay.worker.grants import Advice, read_line
from weightrelay.worker.loader import Loader


def answer(link: socket.socket, refusal: str = "") -> None:
    advice = Advice(1, "epoch", refusal) if refusal else Advice(1, "epoch")
    link.sendall(msgspec.json.encode(advice) + b"\n")


def pin(_: int | None) -> AbstractContextManager[Any]:
    return nullcontext(SimpleNamespace(version=1, hash="hash"))


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_child_does_not_take_the_answers_to_its_parents_questions() -> None:
    (parents, to_parent), (childs, to_child) = socket.socketpair(), socket.socketpair()
    loader = Loader[Any]([childs, parents].pop, pin, timeout_s=60)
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


def test_a_check_does_not_wait_without_limit_behind_another_threads() -> None:
    link, worker = socket.socketpair()
    loader = Loader[Any](lambda: link, pin, timeout_s=0.05)
    with link, ThreadPoolExecutor(2) as pool, worker:
        answer(worker)
        with loader.next():
            answer(worker)
        first = pool.submit(loader.check)
        for _ in range(3):  # The last is that thread's question, so it has the connection.
            read_line(worker)
        with pytest.raises(Stale, match="not answering"):
            pool.submit(loader.check).result(60)
        answer(worker)
        assert first.result() == (1, "hash")
