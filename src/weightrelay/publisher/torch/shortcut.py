"""A wrapper's forward pass without the code that prepares the model's inputs.

That code may need a text, a file or an image, which no trial has. But a stand-in for the model
ignores its inputs, so only what becomes of the logits has to run. See `likeness.py`.
"""

import ast
import inspect
import textwrap
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from types import MethodType
from typing import Any

import torch

from weightrelay.publisher.torch.trial_inputs import SHAPE

_NAME = "weightrelay_trial"


def call_briefly(wrapper: Any, part: str) -> Any:
    """Of a twin. Its other methods that call that part are shortened too, and count as calls."""
    names = {part}
    for name, method in list(vars(wrapper).items()):
        if name != "forward" and isinstance(method, MethodType):
            with suppress(Exception):  # It has no source, or no such call.
                short = _from_the_call_on(method.__func__, {part})
                vars(wrapper)[name] = partial(short, wrapper)
                names.add(name)
    return _from_the_call_on(wrapper.forward.__func__, names)(wrapper)


def _from_the_call_on(forward: Any, parts: set[str]) -> Callable[..., Any]:
    """From its first call of `self.<part>`. Every argument without a default, and every variable
    that the code before it would have computed, is token ids. It raises without such a call."""
    forward = inspect.unwrap(forward)
    [function] = ast.parse(textwrap.dedent(inspect.getsource(forward))).body
    assert isinstance(function, ast.FunctionDef)
    own, *taken = inspect.signature(forward).parameters.values()
    calls = [
        it
        for it in ast.walk(function)
        if isinstance(it, ast.Call) and ast.unparse(it.func) in {f"{own.name}.{n}" for n in parts}
    ]
    for call in calls:
        call.args, call.keywords = [], []
    _Skipping(min(it.lineno for it in calls)).generic_visit(function)
    code, ids = forward.__code__, torch.ones(SHAPE, dtype=torch.long)
    values = dict.fromkeys({*code.co_varnames, *code.co_cellvars} - {own.name}, ids)
    values |= {it.name: it.default for it in taken if it.default is not it.empty}
    values |= {it.name: {} for it in taken if it.kind is it.VAR_KEYWORD}
    module: Any = ast.parse(f"def {_NAME}({', '.join([own.name, *values])}): pass")
    module.body[0].body = function.body
    scope = forward.__globals__ | inspect.getclosurevars(forward).nonlocals
    exec(compile(ast.fix_missing_locations(module), code.co_filename, "exec"), scope)
    return lambda wrapper, *_, **__: scope[_NAME](wrapper, **values)


class _Skipping(ast.NodeTransformer):
    def __init__(self, line: int) -> None:
        self._line = line  # of the model's first call

    def visit(self, node: ast.AST) -> Any:
        if not isinstance(node, ast.stmt) or node.lineno > self._line:
            return node
        if (node.end_lineno or 0) < self._line:
            return _tried(node) if _may_set_an_option(node) else ast.Pass()
        self.generic_visit(node)
        return node.body if isinstance(node, ast.With | ast.For | ast.While) else node


def _may_set_an_option(statement: ast.stmt) -> bool:
    """As `heat = self.heat` does. With no call it opens nothing."""
    acts = ast.Call | ast.Return | ast.While | ast.Continue | ast.Break
    return not any(isinstance(it, acts) for it in ast.walk(statement))


def _tried(statement: ast.stmt) -> ast.stmt:
    handler = ast.ExceptHandler(ast.Name("Exception", ast.Load()), None, [ast.Pass()])
    return ast.Try([statement], [handler], [], [])
