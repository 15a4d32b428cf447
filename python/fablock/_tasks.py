"""Finds a task that waits for its own lock, so that the wait is refused. It is best effort."""

from __future__ import annotations

import asyncio
import contextvars
import functools
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any, NamedTuple

from fablock import _native
from fablock._native import Block
from fablock.errors import InvalidArgument

# By the id of the task that entered them, and whether it could hand each on to another.
_open: dict[int, dict[Block, bool]] = {}
# By the id of a task that is in one of our waits. Only that wait keeps it, so an abandoned task can be freed.
_waits: weakref.WeakValueDictionary[int, _Wait] = weakref.WeakValueDictionary()


class _Wait:
    def __init__(self) -> None:
        self.task = asyncio.current_task()
        self.races: set[_Race] = set()  # In which it has found that it waits for the holder.


@contextmanager
def inside(block: Block, portable: bool) -> Iterator[None]:
    """The present task is in that block. A `portable` one may go to any task that it starts."""
    key = id(asyncio.current_task())
    block.enter()
    blocks = _open.setdefault(key, {})
    blocks[block] = portable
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

    def is_stuck(self, task: object) -> bool:
        """That task holds its member up, and waits for the holder. Is it so with all the others?"""
        if id(task) in _waits:
            _waits[id(task)].races.add(self)
        if len(_waits) + 1 < self.size:
            return False
        waits = [known() for known in _waits.valuerefs()]  # Other loops' threads may change it.
        others = [(wait.task, race) for wait in waits if wait for race in tuple(wait.races)
                  if race.future is self.future and race.member is not self.member]
        return len(others) + 1 >= self.size and self.size <= 1 + len({
            race.member for other, race in others if any(path == (race,) for _, path in _awaiting(other))})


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


def _awaiting(task: object) -> Iterator[tuple[contextvars.Context, tuple[_Race, ...]]]:
    """The tasks that wait for that one, however indirectly, and the races between. No call lists them."""
    seen = set()
    paths: list[tuple[object, tuple[_Race, ...]]] = [(task, ())]
    while paths:
        future, races = paths.pop()
        if not asyncio.isfuture(future) or (future, bool(races)) in seen:
            continue
        seen.add((future, bool(races)))
        for callback, context in getattr(future, "_callbacks", None) or ():
            waiter = getattr(callback, "__self__", None)
            if getattr(waiter, "_fut_waiter", None) is future:
                yield context, races
                paths.append((waiter, races))
                continue
            held_up, size = _held_up_by(callback)
            for each in filter(asyncio.isfuture, held_up):
                paths.append((each, races if size == 1 else (*races, _Race(each, size, future))))


def _may_be_ended_by_others(task: object) -> Iterator[Block]:
    for key, blocks in list(_open.items()):
        for block, portable in list(blocks.items()):
            if key != id(task) or (portable and len(asyncio.all_tasks()) > 1 + len(list(_awaiting(task)))):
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
    for context, races in _awaiting(task):
        try:
            _native.ask_awaiter(context, check)
        except InvalidArgument:
            if not races or (len(races) == 1 and races[0].is_stuck(task)):
                raise
