"""Finds a task that waits for its own lock, so that the wait is refused. It is best effort."""

from __future__ import annotations

import asyncio
import contextvars
import functools
import gc
import inspect
import weakref
from collections.abc import Callable, Iterator
from contextlib import AsyncExitStack, contextmanager, suppress
from typing import Any, NamedTuple

from fablock import _native
from fablock._native import Block
from fablock.errors import InvalidArgument

# By the id of the task that entered them, each with the exit stack that it was put on, if any.
_open: dict[int, dict[Block, ExitStackInUse | None]] = {}
# By the id of a task that is in one of our waits. Only that wait keeps it, so an abandoned task can be freed.
_waits: weakref.WeakValueDictionary[int, _Wait] = weakref.WeakValueDictionary()


class _Wait:
    def __init__(self) -> None:
        self.task = asyncio.current_task()
        self.ways: set[_Way] = set()  # By which it has found that the holder of its lock awaits it.


def _is_among(manager: object, managers: list[object]) -> bool:
    return any(each is manager for each in managers)


def _stacks_kept_by(task: asyncio.Task[Any]) -> Iterator[AsyncExitStack]:
    """The exit stacks that the waiting task is adding to, if its own `async with` will end them.

    That statement keeps its manager's __aexit__ in its frame. The generator of an asynccontextmanager is
    ended by whoever ends its manager.
    """
    managers: list[object] = []
    step: object = task.get_coro()
    while True:
        if inspect.iscoroutine(step):
            frame, inner = step.cr_frame, step.cr_await
        else:
            own = [inspect.getattr_static(manager, "gen", None) for manager in managers]
            step = next((each for each in gc.get_referents(step) if _is_among(each, own)), None)
            if not inspect.isasyncgen(step):
                return
            frame, inner = step.ag_frame, step.ag_await
        methods = filter(inspect.ismethod, gc.get_referents(step, frame))
        managers += [each.__self__ for each in methods if each.__name__ == "__aexit__"]
        if frame is not None and frame.f_code is AsyncExitStack.enter_async_context.__code__:
            if _is_among(stack := frame.f_locals["self"], managers):
                managers.append(frame.f_locals["cm"])
                yield stack
        step = inner


def _list_of_exits(stack: AsyncExitStack | None) -> int:
    return id(getattr(stack, "_exit_callbacks", None))


class ExitStackInUse:
    """An AsyncExitStack on which the present task is putting a block, just before it waits for the lock."""

    def __init__(self, stack: AsyncExitStack) -> None:
        self._stack = weakref.ref(stack)
        self._kept: list[tuple[weakref.ref[AsyncExitStack], int]] = []  # With the stacks that it is inside.
        asyncio.get_running_loop().call_soon(self._find_statement, asyncio.current_task())

    def _find_statement(self, task: asyncio.Task[Any] | None) -> None:
        stacks = list(_stacks_kept_by(task)) if task else []
        if any(each is self._stack() for each in stacks):
            self._kept = [(weakref.ref(each), _list_of_exits(each)) for each in stacks]

    def may_change_hands(self) -> bool:
        """It stays with a task whose own `async with` will end it, unless pop_all() has emptied it."""
        return not self._kept or any(_list_of_exits(stack()) != exits for stack, exits in self._kept)


@contextmanager
def inside(block: Block, stack: ExitStackInUse | None) -> Iterator[None]:
    """The present task is in that block, which it may have entered through an exit stack."""
    key = id(asyncio.current_task())
    block.enter()
    blocks = _open.setdefault(key, {})
    blocks[block] = stack
    try:
        yield
    finally:
        del blocks[block]
        if not blocks:
            del _open[key]
        block.leave()


class _Race(NamedTuple):
    """A future that ends with the first of so many, and one of those."""

    future: asyncio.Future[Any]
    size: int
    member: asyncio.Future[Any]


_Way = tuple[_Race, ...]  # The races between a task and one that awaits it, from the innermost.


def _is_stuck(task: object, way: _Way) -> bool:
    """The holder of that task's lock awaits it by that way. Do all other runners wait for the holder too?"""
    if id(task) in _waits:
        _waits[id(task)].ways.add(way)
    if any(len(_waits) + 1 < race.size for race in way):
        return False
    waits = [known() for known in _waits.valuerefs()]  # Other loops' threads may change it.
    noted = [(wait.task, other) for wait in waits if wait for other in tuple(wait.ways)
             if other[-1].future is way[-1].future]
    if not _holds_up_all({way, *(other for _, other in noted)}):
        return False
    still_there = (other for waiter, other in noted if any(each.way == other for each in _awaiting(waiter)))
    return _holds_up_all({way, *still_there})


def _holds_up_all(ways: set[_Way]) -> bool:
    """Whether waits by those ways, which all end in one race, hold up each of its members."""
    inner: dict[object, set[_Way]] = {}
    for way in ways:
        inner.setdefault(way[-1].member, set()).add(way[:-1])
    return sum(() in each or _holds_up_all(each) for each in inner.values()) >= next(iter(ways))[-1].size


@contextmanager
def waiting() -> Iterator[None]:
    """The present task is in one wait, of which it asks require_free_to_wait() again and again."""
    wait = _Wait()
    _waits[id(wait.task)] = wait
    try:
        yield
    finally:
        _waits.pop(id(wait.task), None)


_ATTRIBUTES = "on_completed_fut", "todo", "done", "timeout_handle"


def _held_up_by(callback: Callable[..., Any]) -> tuple[list[object], int]:
    """Among these are the futures that cannot end before asyncio has called that, or one of so many."""
    if isinstance(callback, functools.partial):  # wait_for()
        return list(callback.args) if _is_asyncios(callback.func) else [], 1
    if not _is_asyncios(callback):
        return [], 1
    owner = getattr(callback, "__self__", None)  # A TaskGroup, or as_completed() from Python 3.13
    known: dict[str, Any]
    known = {key: getattr(owner, f"_{key}", None) for key in _ATTRIBUTES}
    names = getattr(getattr(callback, "__code__", None), "co_freevars", ())
    for name, cell in zip(names, getattr(callback, "__closure__", None) or ()):  # gather(), shield(), wait()
        with suppress(ValueError):
            known[name] = cell.cell_contents
    known.pop("cur_task", None)  # Python 3.14's awaiter, which may have stopped waiting for this.
    if isinstance(todo := known["todo"], set):  # as_completed()
        is_bounded = known["timeout_handle"] and len(todo) > 1
        return [] if is_bounded else list(getattr(known["done"], "_getters", ())), len(todo)
    if known.get("return_when") == asyncio.FIRST_COMPLETED:
        return [] if known["timeout_handle"] else list(known.values()), known.get("counter", 0)
    return list(known.values()), 1


def _is_asyncios(function: object) -> bool:
    return getattr(function, "__module__", None) in ("asyncio.tasks", "asyncio.taskgroups")


class _Awaiter(NamedTuple):
    context: contextvars.Context
    way: _Way
    would_cancel: bool  # It cannot stop waiting without cancelling the task, so that has nothing to lose.


def _awaiting(task: object) -> Iterator[_Awaiter]:
    """The tasks that wait for that one, however indirectly. No call lists them."""
    seen = set()
    paths: list[tuple[object, _Way, bool]] = [(task, (), True)]
    while paths:
        future, way, would_cancel = paths.pop()
        if not asyncio.isfuture(future) or (future, bool(way), would_cancel) in seen:
            continue
        seen.add((future, bool(way), would_cancel))
        for callback, context in getattr(future, "_callbacks", None) or ():
            waiter = getattr(callback, "__self__", None)
            if getattr(waiter, "_fut_waiter", None) is future:
                yield _Awaiter(context, way, would_cancel)
                paths.append((waiter, way, would_cancel))
                continue
            held_up, size = _held_up_by(callback)
            for each in filter(asyncio.isfuture, held_up):
                is_gathering = hasattr(each, "_children")
                further = way if size == 1 else (*way, _Race(each, size, future))
                paths.append((each, further, would_cancel and is_gathering))


def _may_be_ended_by_others(task: object) -> Iterator[Block]:
    has_company = len(asyncio.all_tasks()) > 1 + len({id(each.context) for each in _awaiting(task)})
    for key, blocks in list(_open.items()):
        for block, stack in list(blocks.items()):
            if key != id(task) or (has_company and stack is not None and stack.may_change_hands()):
                yield block


def require_free_to_wait(check: Callable[[], object]) -> None:
    """`check` refuses a wait for the present caller's own lock. In a block, it is asked for awaiters too."""
    if not _native.has_pins():
        return
    task = asyncio.current_task()
    try:
        check()
    except InvalidArgument:  # Tasks that share a context are one caller, but may wait for each other.
        if not [block for block in _may_be_ended_by_others(task) if block.unpin()]:
            raise
        check()
    stacks = (stack for blocks in list(_open.values()) for stack in list(blocks.values()))
    are_all_kept = not any(stack is not None and stack.may_change_hands() for stack in stacks)
    for awaiter in _awaiting(task):
        try:
            _native.ask_awaiter(awaiter.context, check, awaiter.would_cancel and are_all_kept)
        except InvalidArgument:
            if not awaiter.way or _is_stuck(task, awaiter.way):
                raise
