"""Interprets a function's bytecode over sets of abstract values, along every branch.

This file knows Python's stack machine, from 3.11 to 3.14. What the values mean is up to the
`Operations` that it is given. `hook_effects.py` is its only user.
"""

import dis
import re
from collections.abc import Hashable
from functools import lru_cache
from types import CodeType
from typing import Any, Protocol

Value = frozenset[Hashable]  # everything that an expression may be
NOTHING = Value()

_NULL = Value({"null"})  # Python pushes it beside a callable that is no method.
_JUMPS = {*dis.hasjrel, *dis.hasjabs}
_ENDS = re.compile(r"RETURN_(VALUE|CONST)|RAISE_VARARGS|RERAISE|JUMP_(FORWARD|BACKWARD\w*)")
_ONLY_POPS = re.compile(r"(POP|JUMP|END|DELETE)_\w+|RAISE_VARARGS|RERAISE")
_COMPUTES = re.compile(r"(BINARY|COMPARE|IS|CONTAINS)_OP|(UNARY|FORMAT)_\w+|TO_BOOL|BUILD_STRING")
_ADDS_ITEMS = re.compile(r"(LIST|SET|MAP|DICT)_(APPEND|ADD|EXTEND|UPDATE|MERGE)")


class Operations(Protocol):
    def new(self, step: dis.Instruction, items: list[Value]) -> Value: ...
    def computed(self, step: dis.Instruction, operands: list[Value]) -> Value: ...
    def constant(self, it: Any) -> Value: ...
    def module(self, name: str) -> Value: ...
    def load(self, name: str, is_global: bool) -> Value: ...
    def store(self, name: str, value: Value) -> None: ...
    def attribute(self, step: dis.Instruction, owner: Value) -> Value: ...
    def item(self, owner: Value, key: Value) -> Value: ...
    def set_attribute(self, owner: Value, name: str, value: Value) -> None: ...
    def set_item(self, owner: Value, key: Value, value: Value) -> None: ...
    def in_place(self, target: Value) -> None: ...
    def call(
        self,
        step: dis.Instruction,
        callee: Value,
        args: list[Value],
        keywords: dict[str, Value],
        more: Value,
    ) -> Value: ...


def run(code: CodeType, variables: dict[str, Value], operations: Operations) -> Value:
    """Return all that the code may return, given the values of its parameters."""
    steps, handlers = _read(code)
    index_at = {step.offset: index for index, step in enumerate(steps)}
    # The state before each instruction. A generator begins by popping a value that it was sent.
    states, waiting, returned = {0: ([NOTHING], variables)}, {0}, NOTHING

    def reach(index: int, stack: list[Value], variables: dict[str, Value]) -> None:
        if (old := states.get(index)) is not None:
            pairs = zip(old[0][::-1], stack[::-1], strict=False)
            stack = [a | b for a, b in pairs][::-1]
            variables = old[1] | {n: it | old[1].get(n, NOTHING) for n, it in variables.items()}
        if (stack, variables) != old:
            states[index] = stack, variables
            waiting.add(index)

    while waiting:
        waiting.remove(index := min(waiting))
        step, (stack, variables) = steps[index], states[index]
        for it in (it for it in handlers if it.start <= step.offset < it.end):
            kept = stack[: it.depth + 1]
            reach(index_at[it.target], kept + [NOTHING] * (it.lasti + 1), variables)
        if step.opcode in _JUMPS:
            reach(index_at[step.argval], _resized(stack, _effect_of(step, True)), variables)
        if step.opname == "RETURN_VALUE":
            returned |= stack[-1]
        elif step.opname == "RETURN_CONST":
            returned |= operations.constant(step.argval)
        elif step.opname == "YIELD_VALUE":
            returned |= operations.new(step, stack[-1:])
        if not _ENDS.fullmatch(step.opname):
            stack, variables = list(stack), dict(variables)
            if step.opname.startswith("CALL") and "INTRINSIC" not in step.opname:
                _call(step, _keywords_of(code, steps, index), stack, operations)
            elif not (_load(step, stack, variables, operations) or _store(step, stack, operations)):
                _compute(step, stack, operations)
            reach(index + 1, stack, variables)
    return returned


@lru_cache(maxsize=256)
def _read(code: CodeType) -> tuple[list[dis.Instruction], list[Any]]:
    bytecode: Any = dis.Bytecode(code)
    return list(bytecode), bytecode.exception_entries


def _load(
    step: dis.Instruction, stack: list[Value], variables: dict[str, Value], operations: Operations
) -> bool:
    """Run an instruction that reads a value or sets a local variable. Return whether it was one."""
    name, effect = step.opname, _effect_of(step)
    if "_FAST" in name:  # One instruction may load or store two variables.
        names = step.argval if isinstance(step.argval, tuple) else [step.argval]
        for action, variable in zip(re.findall("LOAD|STORE", name), names, strict=False):
            if action == "LOAD":
                stack.append(variables.get(variable, NOTHING))
            else:
                variables[variable] = stack.pop()
    elif name in ("LOAD_CONST", "LOAD_SMALL_INT"):
        stack.append(operations.constant(step.argval))
    elif name == "LOAD_ASSERTION_ERROR" or (name == "LOAD_COMMON_CONSTANT" and step.arg == 0):
        stack.append(operations.constant(AssertionError))
    elif name in ("LOAD_GLOBAL", "LOAD_DEREF"):
        stack += [_NULL] * (effect - 1) + [operations.load(step.argval, name == "LOAD_GLOBAL")]
    elif name in ("LOAD_ATTR", "LOAD_METHOD"):
        owner = stack.pop()
        stack += [_NULL] * effect + [operations.attribute(step, owner)]
    elif name == "LOAD_SUPER_ATTR":
        del stack[-3:]
        stack += [_NULL] * (effect + 2) + [operations.attribute(step, operations.new(step, []))]
    elif name == "IMPORT_NAME":
        stack[-2:] = [operations.module(step.argval)]
    elif name == "IMPORT_FROM":
        stack.append(operations.attribute(step, stack[-1]))
    elif name == "BINARY_SUBSCR" or (name == "BINARY_OP" and step.argrepr == "[]"):
        stack[-2:] = [operations.item(*stack[-2:])]
    elif name == "BINARY_SLICE":
        stack[-3:] = [operations.item(stack[-3], NOTHING)]
    elif name == "FOR_ITER":
        stack.append(operations.item(stack[-1], NOTHING))
    elif name.startswith("UNPACK_"):
        stack[-1:] = [operations.item(stack[-1], NOTHING)] * (effect + 1)
    else:
        return False
    return True


def _store(step: dis.Instruction, stack: list[Value], operations: Operations) -> bool:
    """Run an instruction that writes to an object or a shared variable. Return whether it was."""
    name, effect = step.opname, _effect_of(step)
    if name in ("STORE_GLOBAL", "STORE_DEREF"):
        operations.store(step.argval, stack[-1])
    elif name in ("STORE_ATTR", "DELETE_ATTR"):
        operations.set_attribute(stack[-1], step.argval, NOTHING.union(*stack[effect:-1]))
    elif name in ("STORE_SUBSCR", "DELETE_SUBSCR"):
        operations.set_item(stack[-2], stack[-1], NOTHING.union(*stack[effect:-2]))
    elif name == "STORE_SLICE":
        operations.set_item(stack[-3], NOTHING, stack[-4])
    elif name == "BINARY_OP" and step.argrepr.endswith("="):
        operations.in_place(stack[-2])
    elif _ADDS_ITEMS.fullmatch(name):
        added = NOTHING.union(*stack[effect:])
        if name.endswith(("EXTEND", "UPDATE", "MERGE")):
            added = operations.item(added, NOTHING)
        operations.set_item(stack[effect - step.argval], NOTHING, added)
    else:
        return False
    del stack[effect:]
    return True


def _compute(step: dis.Instruction, stack: list[Value], operations: Operations) -> None:
    """Run any other instruction. The result of an unknown one may be any of its operands."""
    name, effect = step.opname, _effect_of(step)
    if name == "PUSH_NULL":
        stack.append(_NULL)
    elif name == "COPY":
        stack.append(stack[-step.argval])
    elif name == "SWAP":
        stack[-1], stack[-step.argval] = stack[-step.argval], stack[-1]
    elif name in ("MAKE_FUNCTION", "SET_FUNCTION_ATTRIBUTE"):
        stack[effect - 1 :] = stack[-1:]
    elif _COMPUTES.fullmatch(name):
        stack[effect - 1 :] = [operations.computed(step, stack[effect - 1 :])]
    elif name.startswith("BUILD_"):
        start = len(stack) + effect - 1
        stack[start:] = [operations.new(step, stack[start:])]
    elif effect > 0:
        stack += [operations.new(step, [])] * effect
    elif _ONLY_POPS.fullmatch(name):
        stack[:] = _resized(stack, effect)
    elif effect < 0 and name != "PRECALL":  # Python 3.11 counts a call's arguments there.
        stack[effect - 1 :] = [NOTHING.union(*stack[effect - 1 :])]


def _call(
    step: dis.Instruction, names: tuple[str, ...], stack: list[Value], operations: Operations
) -> None:
    unpacks = step.opname == "CALL_FUNCTION_EX"
    if step.opname == "CALL_KW":
        stack.pop()
    count = 1 - _effect_of(step) if unpacks else step.argval + 2
    callee, *args = (it for it in stack[-count:] if it != _NULL)
    more = NOTHING
    if unpacks:
        args, more = [], operations.item(NOTHING.union(*args), NOTHING)
    keywords = dict(zip(names[::-1], args[::-1], strict=False))
    stack[-count:] = [operations.call(step, callee, args[: len(args) - len(names)], keywords, more)]


def _keywords_of(code: CodeType, steps: list[dis.Instruction], index: int) -> tuple[str, ...]:
    """Return the names of a call's last arguments, which the instruction before it gives."""
    earlier = (it for it in steps[index - 1 :: -1] if it.opname not in ("PRECALL", "EXTENDED_ARG"))
    before = next(earlier)
    has_names = before.opname == "KW_NAMES" or steps[index].opname == "CALL_KW"
    return tuple(code.co_consts[before.arg or 0]) if has_names else ()


def _effect_of(step: dis.Instruction, jumps: bool = False) -> int:
    return dis.stack_effect(step.opcode, step.arg, jump=jumps)


def _resized(stack: list[Value], effect: int) -> list[Value]:
    return stack[: len(stack) + min(effect, 0)] + [NOTHING] * effect
