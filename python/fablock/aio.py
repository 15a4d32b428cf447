"""The waits of fablock for asyncio. None of them ties up a thread.

Each is made for the task that calls it, even if wait_for() or gather() runs it in another. So the functions
note their caller at once, and give a coroutine that does the rest.
"""

from __future__ import annotations

import asyncio
import functools
import sys
import traceback
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable, Sequence
from contextlib import AbstractAsyncContextManager, AsyncExitStack, asynccontextmanager, suppress
from typing import Any, TypeVar, Union, overload

from fablock import _native
from fablock._listener import Listener, listening
from fablock._native import (
    Bell, Block, Caller, Column, Consumer, Dataset, DatasetReader, DatasetSource, Domain, Errand, FlushMark,
    Follower, Guard, Receipt, Receipts, Rows, Snapshot, Source, Submission,
)
from fablock._tasks import ExitStackInUse, inside, require_free_to_wait, waiting
from fablock.errors import Error, InvalidArgument, Pending, Timeout
from fablock.table import Table, _listed

R = TypeVar("R")
T = TypeVar("T")
_Check = Callable[[], object]  # It refuses a wait for the present caller's own lock.
_Target = Union[Column, Dataset, Source, DatasetSource]
_Place = Callable[[], Submission]  # It takes the rows' place in the queue, and never waits.

_LOOK_AGAIN_EVERY = 0.002
_LOOK_FOR_A_STOP_EVERY = 0.05
_LOOK_FOR_A_DEADLOCK_EVERY = 0.25

_being_read: set[int] = set()  # Followers' descriptors. A loop has one reader for each.


def _stopped() -> bool:
    return any(stop.requested() for stop in _native.stops.get())


async def _until_set(event: asyncio.Event, or_seconds: float | None) -> None:
    """Before Python 3.12, wait_for() can swallow a cancellation."""
    timer = None if or_seconds is None else asyncio.get_running_loop().call_later(or_seconds, event.set)
    try:
        await event.wait()
    finally:
        event.clear()
        if timer is not None:
            timer.cancel()


async def _until(
    done: Callable[[], bool], event: asyncio.Event, check: _Check | None, stoppable: bool = False
) -> None:
    """The lock's holder may begin to await this task at any time, so `check` is asked again and again."""
    with waiting():
        while True:
            period = _LOOK_FOR_A_DEADLOCK_EVERY if check is not None and _native.has_pins() else None
            await _until_set(event, _LOOK_FOR_A_STOP_EVERY if stoppable and _native.stops.get() else period)
            if done() or (stoppable and _stopped()):
                return
            if check is not None:
                require_free_to_wait(check)


async def _until_done(submission: Submission, listener: Listener[Receipts], check: _Check) -> None:
    """Or until a Stop is requested."""
    if not submission.done() and not _stopped():
        await _until(submission.done, listener.expect(submission._report_to), check, stoppable=True)


async def receipt(submission: Submission) -> Receipt:
    """What `await submission` does. Cancelling it leaves the rows on their way."""
    if submission.done():
        return submission.wait()
    try:
        require_free_to_wait(submission._check_await)
        with listening(submission._peer, submission._peer.receipts) as listener:
            await _until_done(submission, listener, submission._check_await)
    except (Error, OSError) as error:
        raise Pending(f"the submission is on its way, but cannot be awaited: {error}") from error
    return submission.wait()


def _cancel_later(task: asyncio.Task[Any], cancellation: BaseException) -> None:
    """Has a cancellation come again at the task's next wait, unless it has left its timeout by then."""
    def again() -> None:
        if sys.version_info >= (3, 11):
            if not task.cancelling():
                return
            task.uncancel()
        task.cancel(*cancellation.args[:1])  # AnyIO knows its own by their message.

    task.get_loop().call_soon(again)


def _placing(column: _Target, row: Any, under: Guard | None, offset: int | None) -> _Place:
    if not isinstance(column, (Source, DatasetSource)):
        if offset is not None:
            raise InvalidArgument("only a source takes an offset")
        return functools.partial(column._place, Caller(), row, under)
    if offset is not None:
        column._expect(offset)  # Already, in case the call is refused, or cancelled before it starts.
    if offset is None or under is not None:
        raise InvalidArgument("a source needs an offset, and is tied only by opening it through under()")
    return functools.partial(column._place, Caller(), row, offset)


async def _submit(place: _Place) -> Submission:
    submission = place()
    try:
        if not submission._has_room():
            with waiting():
                while not submission._has_room() and not _stopped():
                    require_free_to_wait(submission._check_room)
                    await asyncio.sleep(_LOOK_AGAIN_EVERY)
    except BaseException as interruption:
        task = asyncio.current_task() if isinstance(interruption, asyncio.CancelledError) else None
        try:
            submission._stop_waiting_for_room()
        except Error:
            raise interruption from None
        if isinstance(interruption, InvalidArgument):
            return submission  # Room has come after all.
        if task is None:
            raise
        _cancel_later(task, interruption)  # Too late to take the rows back, and the caller must learn that.
    submission._stop_waiting_for_room()
    return submission


def submit(
    column: _Target, row: Any, *, under: Guard | None = None, offset: int | None = None
) -> Coroutine[Any, Any, Submission]:
    """The submit() of a column, a dataset or a source, which lets the loop run while the queue is full."""
    return _submit(_placing(column, row, under, offset))


def _require_not_held(domains: list[Domain]) -> _Check:
    """Gives the check, to be repeated during the wait."""
    check = functools.partial(_native.require_not_held, domains)
    require_free_to_wait(check)
    return check


async def _append(column: _Target, place: _Place) -> Receipt:
    peer = _native.PeerName(column.domain)
    check = _require_not_held([column.domain])
    with listening(peer, peer.receipts) as listener:
        submission = await _submit(place)
        try:
            await _until_done(submission, listener, check)
        except InvalidArgument as refusal:
            try:
                submission._abandon(False)
            except Timeout:  # The row has been taken back.
                raise refusal from None
    at_any_cost = False
    while not submission.done():
        submission._abandon(at_any_cost)
        await asyncio.sleep(_LOOK_FOR_A_STOP_EVERY)  # It is being committed.
        at_any_cost = True
    return submission.wait()


def append(
    column: _Target, row: Any, *, under: Guard | None = None, offset: int | None = None
) -> Coroutine[Any, Any, Receipt]:
    """Submits the row and waits for its receipt. If it is cancelled, the row may still be committed."""
    return _append(column, _placing(column, row, under, offset))


async def _result_of(
    errand: Errand, block: Block | None = None, check: _Check | None = None
) -> tuple[Guard, ...]:
    with listening(Bell, Bell) as listener:
        ended = listener.expect(errand.start)
        try:
            await _until(errand.ended, ended, check)
            return errand.take(block)
        except (asyncio.CancelledError, InvalidArgument):
            errand.cancel()
            if not errand.ended():
                await ended.wait()
            raise
        finally:
            errand.cancel()
            errand.discard()


async def _unlock_in_errand(caller: Caller, guards: tuple[Guard, ...], dirty: bool) -> None:
    """A thread that the block has stopped waiting for may still be inside a call of one of the guards."""
    cancellation = None
    while (errand := _native.unlocking(caller, guards, dirty)) is None:
        try:
            await asyncio.sleep(_LOOK_AGAIN_EVERY)
        except asyncio.CancelledError as error:
            cancellation = error
    await _result_of(errand)
    if cancellation is not None:
        raise cancellation


async def _unlock(caller: Caller, guards: tuple[Guard, ...], dirty: bool) -> None:
    """With no memory for an errand it blocks the loop, or the locks would stay until they were collected."""
    try:
        await _unlock_in_errand(caller, guards, dirty)
    except MemoryError as error:
        traceback.clear_frames(error.__traceback__)  # An errand that was never started has the guards.
        for guard in guards:
            with suppress(Error, RuntimeError):
                if not guard.shared:
                    guard.mark_dirty()
                guard.unlock()
        raise


@asynccontextmanager
async def _holding(
    caller: Caller, block: Block, domains: list[Domain], shared: bool, stack: ExitStackInUse | None
) -> AsyncIterator[tuple[Guard, ...]]:
    check = _require_not_held(domains)
    with inside(block, stack), listening(Bell, Bell):  # The unlock must not need a new descriptor.
        errand = _native.sharing(caller, domains[0]) if shared else _native.locking(caller, domains)
        guards = await _result_of(errand, block, check)
        try:
            yield guards
        except BaseException:
            with suppress(Error):  # It must not hide the block's own exception.
                await _unlock(caller, guards, True)
            raise
        await _unlock(caller, guards, False)


class _Locking(AbstractAsyncContextManager[T]):
    """As a decorator it locks anew for each call."""

    _held: AbstractAsyncContextManager[tuple[Guard, ...]] | None = None

    def __init__(
        self, domains: list[Domain], choose: Callable[[tuple[Guard, ...]], T], shared: bool = False
    ) -> None:
        self._domains, self._choose, self._shared = domains, choose, shared
        block = Block()
        with suppress(RuntimeError):  # With no loop the caller is the thread.
            asyncio.get_running_loop()
            block.enter()  # Already, since another task may enter it for this one.
        self._hold = functools.partial(_holding, Caller(), block, domains, shared)

    async def __aenter__(self) -> T:
        if self._held is not None:
            raise RuntimeError("the result of aio.lock() can be entered only once")
        is_stacked = sys._getframe(1).f_code is AsyncExitStack.enter_async_context.__code__
        self._held = self._hold(ExitStackInUse(sys._getframe(1).f_locals["self"]) if is_stacked else None)
        return self._choose(await self._held.__aenter__())

    async def __aexit__(self, *exception: Any) -> bool | None:
        return None if self._held is None else await self._held.__aexit__(*exception)

    def __call__(self, function: Callable[..., Awaitable[R]]) -> Callable[..., Coroutine[Any, Any, R]]:
        @functools.wraps(function)
        async def locked(*arguments: Any, **options: Any) -> R:
            async with _Locking(self._domains, self._choose, self._shared):
                return await function(*arguments, **options)

        return locked


def lock_all(domains: Iterable[Domain]) -> _Locking[tuple[Guard, ...]]:
    """Holds all the domains for an `async with` block. Cancelling the wait leaves none held or dirty."""
    return _Locking(list(domains), tuple)


def lock(domain: Domain, *, shared: bool = False) -> _Locking[Guard]:
    """The same for one. A shared guard only reads, and a task may have only one for each domain."""
    return _Locking([domain], lambda guards: guards[0], shared)


async def _flush(caller: Caller, table: Table, since: FlushMark | None) -> None:
    peer = table._peer
    check = functools.partial(_native.check_flush, peer)
    require_free_to_wait(check)
    await _result_of(_native.flushing(caller, peer), check=check)
    peer.report_losses(caller, since)  # Not in the errand, whose result a cancellation would drop.


def flush(table: Table, *, since: FlushMark | None = None) -> Coroutine[Any, Any, None]:
    """Table.flush()."""
    return _flush(Caller(), table, since)


async def wait(dataset: Dataset | DatasetReader, row: int) -> None:
    """Dataset.wait()."""
    await _result_of(_native.waiting(Caller(), dataset, row))


async def _with_lock_of(column: Column | Dataset | Consumer, errand: Errand) -> None:
    """Runs an errand that takes that column's lock."""
    await _result_of(errand, check=_require_not_held([column.domain]))


async def _add_column(caller: Caller, dataset: Dataset, name: str, type: str) -> None:
    await _with_lock_of(dataset, _native.adding_column(caller, dataset, name, type))


def add_column(dataset: Dataset, name: str, type: str) -> Coroutine[Any, Any, None]:
    """Dataset.add_column(). If it is cancelled, the column may still have been added."""
    return _add_column(Caller(), dataset, name, type)


async def _drop_before(caller: Caller, dataset: Dataset, row: int) -> None:
    await _with_lock_of(dataset, _native.dropping(caller, dataset, row))


def drop_before(dataset: Dataset, row: int) -> Coroutine[Any, Any, None]:
    """Dataset.drop_before(). If it is cancelled, the rows are all dropped or all kept."""
    return _drop_before(Caller(), dataset, row)


async def _value_of(errand: Errand, locks: Column | Dataset | None = None) -> Any:
    await (_result_of(errand) if locks is None else _with_lock_of(locks, errand))
    return errand.value()


@overload
def source(column: Column, name: str) -> Coroutine[Any, Any, Source]: ...
@overload
def source(column: Dataset, name: str) -> Coroutine[Any, Any, DatasetSource]: ...


def source(column: Column | Dataset, name: str) -> Coroutine[Any, Any, Source | DatasetSource]:
    """Column.source() or Dataset.source(). If it is cancelled, earlier openings may have been shut out."""
    return _value_of(_native.opening_source(Caller(), column, name), locks=column)


def sources(column: Column | Dataset) -> Coroutine[Any, Any, dict[str, int]]:
    """Column.sources() or Dataset.sources()."""
    return _value_of(_native.listing_sources(Caller(), column))


def remove_source(column: Column | Dataset, name: str) -> Coroutine[Any, Any, None]:
    """Column.remove_source() or Dataset.remove_source(). If it is cancelled, the source may be gone."""
    return _with_lock_of(column, _native.removing_source(Caller(), column, name))


async def _keep(caller: Caller, column: Column | Dataset, size: int | None, seconds: float | None) -> None:
    await _with_lock_of(column, _native.keeping(caller, column, size, seconds))


def keep(
    column: Column | Dataset, *, bytes: int | None = None, seconds: float | None = None
) -> Coroutine[Any, Any, None]:
    """Column.keep() or Dataset.keep(). If it is cancelled, the limits are the old ones or the new."""
    return _keep(Caller(), column, bytes, seconds)


def snapshot(
    dataset: Dataset | DatasetReader, columns: Sequence[str] | None = None, start: int | None = None,
    stop: int | None = None, *, hold: float | None = None,
) -> Coroutine[Any, Any, Snapshot]:
    """Dataset.snapshot(), which with `hold` waits for the dataset's lock."""
    locks = dataset if hold is not None and isinstance(dataset, Dataset) else None
    return _value_of(_native.taking_snapshot(Caller(), dataset, columns, start, stop, hold), locks)


def consumer(table: Table, name: str, columns: Iterable[str]) -> Coroutine[Any, Any, Consumer]:
    """Table.consumer(). If it is cancelled, earlier openings may have been shut out."""
    return _value_of(_native.opening_consumer(Caller(), table._peer, name, _listed(columns)))


def commit(consumer: Consumer, cursors: dict[str, int] | None = None) -> Coroutine[Any, Any, None]:
    """Consumer.commit() of what has been read before this call. If it is cancelled, it may have landed."""
    return _with_lock_of(consumer, _native.committing(Caller(), consumer, cursors))


async def read(follower: Follower | Consumer) -> dict[str, Rows | Snapshot]:
    """Follower.read() or Consumer.read(), for one task at a time. A cancellation loses no row."""
    loop, descriptor, ready = asyncio.get_running_loop(), follower.fileno(), asyncio.Event()
    if descriptor in _being_read:
        raise InvalidArgument("another task is reading this follower")
    _being_read.add(descriptor)
    loop.add_reader(descriptor, ready.set)
    try:
        await asyncio.sleep(0)  # Or a busy follower would starve the other tasks.
        # Once a Stop is requested, a read that would wait raises Cancelled at once.
        while not (news := follower.read(timeout=None if _stopped() else 0)):
            await _until_set(ready, _LOOK_FOR_A_STOP_EVERY if _native.stops.get() else None)
        return news
    finally:
        loop.remove_reader(descriptor)
        _being_read.remove(descriptor)
