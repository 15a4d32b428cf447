"""What asyncio's contexts do not say about tasks: who starts one, and who waits for it."""

from __future__ import annotations

import asyncio
import contextvars
import functools
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

from fablock import _native
from fablock._native import Block
from fablock.errors import InvalidArgument

# By the id of the task that entered them. One that it could hand on has the tasks that it has started since.
_open: dict[int, dict[Block, weakref.WeakSet[asyncio.Future[Any]] | None]] = {}


class _Factory:
    """Marks the tasks that no task starts, such as a server's handlers, and leaves the rest to `inner`."""

    def __init__(self, inner: Callable[..., asyncio.Future[Any]] | None) -> None:
        self._inner = inner or (lambda loop, work, **options: asyncio.Task(work, loop=loop, **options))

    def __call__(self, loop: asyncio.AbstractEventLoop, work: Any, **options: Any) -> asyncio.Future[Any]:
        starter = asyncio.current_task(loop)
        blocks = _open.get(id(starter), {})
        if not loop.is_running() or (starter is not None and not blocks):
            return self._inner(loop, work, **options)
        given, copy = options.get("context"), contextvars.copy_context()
        context = copy if given is None else given
        if starter is None or not _native.is_in_a_block(context):
            _native.add_stray(context)
        task = copy.run(self._inner, loop, work, **options)
        for started in blocks.values():
            if started is not None:
                started.add(task)
        return task


@contextmanager
def inside(block: Block, portable: bool) -> Iterator[None]:
    """The present task is in that block. A `portable` one may go to any task that it starts."""
    loop, key = asyncio.get_running_loop(), id(asyncio.current_task())
    if not isinstance(loop.get_task_factory(), _Factory):
        loop.set_task_factory(_Factory(loop.get_task_factory()))
    block.enter()
    blocks = _open.setdefault(key, {})
    blocks[block] = weakref.WeakSet() if portable else None
    try:
        yield
    finally:
        del blocks[block]
        if not blocks:
            del _open[key]
        block.leave()


def _held_up_by(callback: Callable[..., Any]) -> list[object]:
    """Among these are the futures that cannot end before asyncio has called that."""
    if isinstance(callback, functools.partial):  # wait_for()
        return list(callback.args) if _is_asyncios(callback.func) else []
    if not _is_asyncios(callback):
        return []
    known = [getattr(getattr(callback, "__self__", None), "_on_completed_fut", None)]  # A TaskGroup
    for cell in getattr(callback, "__closure__", None) or ():  # gather(), shield() and wait()
        with suppress(ValueError):
            known.append(cell.cell_contents)
    return [] if any(each is asyncio.FIRST_COMPLETED for each in known) else known


def _is_asyncios(function: object) -> bool:
    return getattr(function, "__module__", None) in ("asyncio.tasks", "asyncio.taskgroups")


def _contexts_awaiting(task: object) -> Iterator[contextvars.Context]:
    """Those of the tasks that wait for that one, however indirectly. No public call lists them."""
    seen, futures = set(), [task]
    while futures:
        future = futures.pop()
        if not asyncio.isfuture(future) or future in seen:
            continue
        seen.add(future)
        for callback, context in getattr(future, "_callbacks", None) or ():
            waiter = getattr(callback, "__self__", None)
            if getattr(waiter, "_fut_waiter", None) is future:
                yield context
                futures.append(waiter)
            else:
                futures += _held_up_by(callback)


def _may_be_ended_by_others(task: object) -> Iterator[Block]:
    for key, blocks in list(_open.items()):
        for block, started in list(blocks.items()):
            if key != id(task) or not all(each.done() for each in started or ()):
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
    for context in filter(_native.is_in_blocks_of, _contexts_awaiting(task)):
        with suppress(RuntimeError):  # It is the present one.
            context.run(check)
