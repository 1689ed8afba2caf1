"""A hook is taken to only record if, and only if, it leaves the forward pass as it is.

Each case is also run on a real layer, which checks that the case is in the right list.
"""

import logging
import queue
import threading
from collections import defaultdict
from functools import partial
from textwrap import indent
from types import SimpleNamespace
from typing import Any

import numpy as np
import pytest

pytest.importorskip("torch")
import torch

from weightrelay.publisher.torch.hook_effects import Hooks, Role

RECORDING = [
    "pass",
    "seen.append(out)",
    "return seen.append(out.detach().cpu())",
    "return out",
    "out.requires_grad_(True)",
    "return out.requires_grad_(True)",
    "out.retain_grad(); out.register_hook(lambda grad: grad.mul_(2))",
    "stats['norm'] = out.float().norm().item()",
    "stats['last'] = out.detach(); stats['calls'] += 1",
    "lists[name].append(out.detach()); stats[name] += 1",
    "return lists.setdefault(name, []).append(out.mean())",
    "stats.update({str(n): it.mean().item() for n, it in enumerate(out)})",
    "total.add_(out.detach().sum()); total.lerp_(out.detach().mean(), 0.1)",
    "global calls; calls += 1",
    "layer.last = out; layer.calls = getattr(layer, 'calls', 0) + 1",
    "setattr(layer, 'last', out)",
    "seen.append(layer.weight.norm())",
    "out = out.clone(); out[0] = 0; out /= 2; seen.append(out)",
    "own = out - out.mean(); own.abs_(); seen.append(own)",
    "n = out.shape[0]; n += 1; n *= len(out); seen.append(n)",
    "t = 0\nfor it in out:\n    t += it.sum()\nseen.append(t)",
    "row = {}; row['out'] = out; row['n'] = 1; seen.append(row)",
    "it = out[0] if isinstance(out, tuple) else out\nseen.append(it.abs().max())",
    "with torch.no_grad(), lock:\n    seen.append(out.std())",
    "try:\n    waiting.put_nowait(out)\nexcept queue.Full:\n    pass",
    "return waiting.put(out)",
    "return log.debug('%s %s', out, args)",
    "if not torch.isfinite(out).all():\n    raise ValueError(f'{name} gave {out}')",
    "assert not out.isnan().any(), name",
    "return print(end='')",
    "seen.append(np.histogram(out.detach().numpy())); seen.append(np.abs(out.detach().numpy()))",
    "import math\nseen.append(math.sqrt(float(out.detach().pow(2).mean())))",
    "return note(out)",
    "return note(value=out.sum())",
    "recorder.note(out)",
    "recorder(layer, args, out)",
    "seen.append(sum(it.numel() for it in args))",
    "walk([out, [out]])",
    "space.last = out; space.calls += 1",
    "loss = torch.nn.functional.cross_entropy(out, torch.tensor([0, 1])); loss /= 2",
    "size = torch.linalg.vector_norm(out.detach()); size /= 2",
    "own = out.detach().gather(1, torch.tensor([[0], [1]])); own += 1",
    "own = torch.sigmoid(out.detach()); own[0] = 0",
    "loss = torch.nn.MSELoss()(out, out * 2); loss += 1",
    "loss = criterion(out, out * 2); loss += 1",
    "assert not out.isnan().any(), (layer.__class__.__name__, out)",
    "if out.isnan().any():\n    raise DivergedError(out)",
]
CHANGING = [
    "return out / 2",
    "return out if layer.training and out.size(0) > 99 else out * 2",
    "out = out * 2\nreturn out",
    "return out.add(1)",
    "return total.add(out * 2)",
    "return torch.log(out.abs())",
    "return total",
    "return halved(out)",
    "out.div_(2)",
    "out /= 2",
    "out[..., 0] = -1",
    "out[1:] = 0",
    "out[0] += 1",
    "out.data = out * 2",
    "out.data.mul_(2)",
    "out.detach().float().view(-1).add_(1)",
    "view = out[0]; view *= 2",
    "first, second = out.detach(); first.zero_()",
    "for row in out.detach():\n    row += 1",
    "[row.zero_() for row in out.detach()]",
    "(lambda: out.zero_())()",
    "list(map(lambda it: it.zero_(), [out]))",
    "list(map(halve, [out]))",
    "out.detach().numpy()[:] = 0",
    "np.copyto(out.detach().numpy(), 0)",
    "np.multiply(out.detach().numpy(), 2, out=out.detach().numpy())",
    "torch.mul(out.detach(), 2, out=out.detach())",
    "torch.nn.functional.relu(out, inplace=True)",
    "torch.nn.functional.relu(out, True)",
    "torch.nn.init.zeros_(out)",
    "torch.Tensor.mul_(out, 2)",
    "torch._foreach_mul_([out], 2)",
    "torch.ops.aten.mul_.Scalar(out, 2)",
    "getattr(out, 'mul_')(2)",
    "scale = out.mul_; scale(2)",
    "out.__imul__(2)",
    "setattr(out, 'data', out * 2)",
    "halve(out)",
    "halve(value=out)",
    "halve(*[out])",
    "partial(halve, out)()",
    "recorder.halve(out)",
    "Recorder().halve(out)",
    "actions['halve'](out)",
    "for it in [recorder]:\n    it.halve(out)",
    "space.last = out; space.last.div_(2)",
    "seen.append(out); seen[-1].div_(2)",
    "lists[name].append(out); lists[name][-1].div_(2)",
    "stats['x'] = out; stats.get('x').div_(2)",
    "layer.last = out; layer.last.div_(2)",
    "both = [out] + [out]; both[0].div_(2)",
    "global calls; calls = out; calls *= 2",
    "try:\n    raise KeyError\nexcept KeyError:\n    out.div_(2)",
    "with torch.no_grad():\n    out.div_(2)",
    "it = total\nfor _ in range(2):\n    it.mul_(2)\n    it = out",
    "layer.weight.data.mul_(2)",
    "torch.nn.functional.dropout(out, 0.0).div_(2)",
    "torch.einsum('ab->ba', out).div_(2)",
    "out.type_as(out).contiguous().narrow(0, 0, 1).div_(2)",
    "torch.atleast_1d(out).div_(2)",
    "[out].copy()[0].div_(2)",
    "np.flip(out.detach().numpy())[:] = 0",
    "torch.nn.ReLU(True)(out)",
    "rectifier(out)",
    "layer.bias = None",
    "linear.weight.data.mul_(2)",
    "for it in layer.parameters():\n    it.data.mul_(2)",
]
HELPERS = """
def note(value): seen.append(value)
def halve(value): value.div_(2)
def halved(value): return value / 2
def walk(value):
    for it in value if isinstance(value, list) else ():
        walk(it)
    seen.append(value)

class Recorder:
    def __init__(self): self.calls, self.values = 0, []
    def note(self, value): self.calls += 1; self.values.append(value.detach())
    def halve(self, value): halve(value)
    @torch.no_grad()
    def __call__(self, layer, args, out): self.note(out)

class DivergedError(Exception): pass

criterion, rectifier = torch.nn.MSELoss(), torch.nn.ReLU(inplace=True)
recorder, actions = Recorder(), {"halve": halve}
"""


def scope_with(body: str, parameters: str = "layer, args, out") -> dict[str, Any]:
    """The hook has no source file, like one that is typed into an interpreter."""
    torch.manual_seed(0)
    scope = {"torch": torch, "np": np, "queue": queue, "partial": partial, "name": "a", "calls": 0}
    scope |= {"seen": [], "stats": defaultdict(int), "lists": defaultdict(list)}
    scope |= {"total": torch.zeros(()), "lock": threading.Lock(), "waiting": queue.Queue()}
    scope |= {"log": logging.getLogger(__name__), "space": SimpleNamespace(calls=0)}
    scope |= {"linear": torch.nn.Linear(4, 4), "__name__": "trainer"}
    exec(f"{HELPERS}\ndef hook({parameters}):\n{indent(body, '    ')}", scope)
    return scope


def is_recording(hook: Any, *roles: Role) -> bool:
    given = [Role.LAYER, Role.ARGS, *roles]
    return Hooks({"weight", "bias"}).only_records(hook, given)


@pytest.mark.parametrize("body", RECORDING + CHANGING)
def test_a_hook_is_judged_by_what_it_does(body: str) -> None:
    scope, states = scope_with(body), torch.linspace(-2, 2, 8).view(2, 4)
    assert is_recording(scope["hook"], Role.OUTPUT) == (body in RECORDING)
    expected = (layer := scope["linear"])(states)
    layer.register_forward_hook(scope["hook"])
    assert all(layer(states).equal(expected) for _ in range(2)) == (body in RECORDING)
    assert is_recording(scope["hook"], Role.OUTPUT) == (body in RECORDING)  # with full records


@pytest.mark.parametrize(
    ("body", "records"),
    [
        ("seen.append(kwargs['states'].shape)", True),
        ("seen.append(kwargs.get('states'))\nreturn args, kwargs", True),
        ("return (args[0] * 2,), kwargs", False),
        ("kwargs['scale'] = 2", False),
        ("kwargs.update(scale=2)", False),
        ("kwargs.pop('mask')\nreturn args, kwargs", False),
        ("del kwargs['mask']", False),
        ("args[0].mul_(2)", False),
    ],
)
def test_so_is_a_hook_that_runs_before_its_layer(body: str, records: bool) -> None:
    assert is_recording(scope_with(body, "layer, args, kwargs")["hook"], Role.KWARGS) == records


def test_a_hook_may_be_any_kind_of_callable() -> None:
    for body, records in ("seen.append(out)", True), ("out.div_(2)", False):
        plain, more = (scope_with(body, f"{it}layer, args, out")["hook"] for it in ("", "first, "))
        hooks = [partial(more, "name"), more.__get__(object()), torch.no_grad()(plain)]
        hooks += [torch.compiler.disable(plain), type("Hook", (), {"__call__": more})()]
        hooks.append(type("Layer", (torch.nn.Module,), {"forward": more})())
        assert [is_recording(it, Role.OUTPUT) for it in hooks] == [records] * len(hooks)
