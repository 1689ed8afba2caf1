"""The observer tells which losses multiply by the unrounded head, and leaves them as they are."""

import threading
from collections.abc import Callable
from typing import Any

import pytest
import torch
from torch.nn.functional import linear
from torch.utils._python_dispatch import (
    _get_current_dispatch_mode_stack,
    is_in_any_mode_without_ignore_compile_internals,
)
from torch.utils.checkpoint import checkpoint
from torch.utils.flop_counter import FlopCounterMode

from weightrelay.publisher.torch.draws import OwnDraws
from weightrelay.trainers.head_precision import HeadObserver

Logits = Callable[[Any, Any], Any]


def wide(logits: Logits) -> Logits:
    def without_autocast(states: Any, weight: Any) -> Any:
        with torch.autocast("cpu", enabled=False):
            return logits(states.float(), weight)

    return without_autocast


def with_a_metric(states: Any, weight: Any) -> Any:
    logits = linear(states, weight)
    with torch.no_grad():
        wide(linear)(states, weight)
    return logits


LOSSES: dict[str, tuple[bool, Logits]] = {
    "autocast": (False, linear),
    "metric": (False, with_a_metric),
    "rounded and widened": (False, wide(lambda x, w: linear(x, w.bfloat16().float()))),
    "regulariser": (False, lambda x, w: linear(x, w) + wide(lambda _, w: w @ w.T)(x, w).sum()),
    "compiled autocast": (False, torch.compile(lambda x, w: linear(x, w), backend="aot_eager")),
    "linear": (True, wide(linear)),
    "einsum": (True, wide(lambda x, w: torch.einsum("bsh,vh->bsv", x, w))),
    "chunks": (True, wide(lambda x, w: torch.cat([x @ it.T for it in w.chunk(3)], -1))),
    "scaled copy": (True, wide(lambda x, w: x @ (w / 0.7).T.contiguous())),
    "fp64": (True, wide(lambda x, w: linear(x.double(), w.double()))),
    "beside autocast": (True, lambda x, w: wide(linear)(x, w) + linear(x, w)),
    "checkpoint": (True, lambda x, w: checkpoint(wide(linear), x, w, use_reentrant=True)),
    "compiled": (True, wide(torch.compile(lambda x, w: x @ w.T, backend="aot_eager"))),
}


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("is_trained", [True, False])
@pytest.mark.parametrize("name", LOSSES)
def test_the_precision_is_seen_and_the_gradients_are_unchanged(name: str, is_trained: bool) -> None:
    in_fp32, logits = LOSSES[name]
    head = torch.nn.Linear(8, 12, bias=False).requires_grad_(is_trained)
    states = torch.randn(2, 3, 8, requires_grad=True)

    def gradient() -> Any:
        states.grad = None
        with torch.autocast("cpu", torch.bfloat16):
            loss = logits(states, head.weight).logsumexp(-1).mean()
        loss.backward()
        return states.grad

    (observer := HeadObserver(head)).start()
    try:
        observed = gradient()
    finally:
        observer.stop()
    assert observer.is_in_fp32 == in_fp32
    assert observed.equal(gradient())


def test_a_mode_that_was_entered_later_stays() -> None:
    (observer := HeadObserver(torch.nn.Linear(1, 1))).start()
    with FlopCounterMode(display=False) as counter:
        observer.stop()
        torch.ones(2, 2) @ torch.ones(2, 2)
    assert counter.get_total_flops() == 16
    assert not _get_current_dispatch_mode_stack()


def test_the_trunk_and_the_backward_pass_are_not_observed() -> None:
    head, trunk, modes = torch.nn.Linear(8, 12), torch.nn.Sequential(torch.nn.Linear(8, 8)), []
    trunk[0].register_forward_hook(lambda *_: modes.extend(_get_current_dispatch_mode_stack()))
    trunk[0].weight.register_hook(lambda _: modes.extend(_get_current_dispatch_mode_stack()))
    (observer := HeadObserver(head, trunk)).start()
    for logits in linear, wide(linear):  # These are two micro-batches of one step.
        assert not observer.is_in_fp32
        with torch.autocast("cpu", torch.bfloat16):
            loss = logits(checkpoint(trunk, torch.ones(8), use_reentrant=False), head.weight).sum()
        loss.backward()
    observer.stop()
    assert observer.is_in_fp32
    assert not (modes or trunk._forward_hooks or _get_current_dispatch_mode_stack())


def test_a_compiled_model_is_not_compiled_again_at_each_step() -> None:
    model, graphs = torch.nn.Sequential(torch.nn.Linear(8, 8), torch.nn.Linear(8, 12)), []

    def backend(graph: Any, _: Any) -> Any:
        graphs.append(graph)
        return graph

    compiled = torch.compile(lambda x: model(x), backend=backend, fullgraph=True)
    observer = HeadObserver(model[1], model[0])
    for _ in range(3):
        observer.start()
        compiled(torch.ones(8)).sum().backward()
        observer.stop()
    assert len(graphs) == 1


def test_two_threads_that_publish_leave_compiled_code_as_it_was() -> None:
    has_entered, has_left = threading.Event(), threading.Event()

    def enter_and_leave_later() -> None:
        with OwnDraws():
            has_entered.set()
            has_left.wait()

    with OwnDraws():
        (other := threading.Thread(target=enter_and_leave_later)).start()
        has_entered.wait(0.5)  # This gives it the chance to overlap.
    has_left.set()
    other.join()
    assert not is_in_any_mode_without_ignore_compile_internals()
