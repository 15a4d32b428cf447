"""The waits of fablock for asyncio. None of them ties up a thread."""

from __future__ import annotations

import asyncio
import functools
import itertools
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager, suppress
from typing import Any

from fablock import _native
from fablock._native import Column, Dataset, DatasetReader, Domain, Errand, Guard, Peer, Receipt, Submission
from fablock.errors import Error, Timeout
from fablock.table import Table

_LOOK_FOR_ROOM_EVERY = 0.002


class _Listener:
    """Hands one table's receipts to one loop's futures, for as long as there are any."""

    every: dict[tuple[asyncio.AbstractEventLoop, int], _Listener] = {}

    def __init__(self, loop: asyncio.AbstractEventLoop, peer: Peer) -> None:
        self._key = loop, peer.key
        self._receipts = peer.receipts()
        self._tags = itertools.count()
        self._futures: dict[int, asyncio.Future[None]] = {}
        loop.add_reader(self._receipts, self._take)
        self.every[self._key] = self

    async def wait(self, submission: Submission) -> None:
        loop, tag = self._key[0], next(self._tags)
        self._futures[tag] = loop.create_future()
        try:
            submission._report_to(self._receipts, tag)
            await self._futures[tag]
        finally:
            del self._futures[tag]
            if not self._futures:
                del self.every[self._key]
                loop.remove_reader(self._receipts)

    def _take(self) -> None:
        for tag, _ in self._receipts.take():
            future = self._futures.get(tag)
            if future is not None and not future.done():
                future.set_result(None)


async def receipt(submission: Submission) -> Receipt:
    """What `await submission` does. Cancelling it leaves the rows on their way."""
    if not submission.done() and (peer := submission._peer()):
        loop = asyncio.get_running_loop()
        listener = _Listener.every.get((loop, peer.key)) or _Listener(loop, peer)
        del peer  # The table may be closed meanwhile.
        await listener.wait(submission)
    return submission.wait()


async def submit(column: Column | Dataset, row: Any, *, under: Guard | None = None) -> Submission:
    """Column.submit() or Dataset.submit(), which lets the loop run while the queue is full."""
    if isinstance(column, Dataset):  # A stream can be read only once.
        try_submit = (column.under(under) if under else column)._prepare(row).try_submit
    else:
        try_submit = functools.partial(column.submit, row, timeout=0, under=under)
    while True:
        try:
            return try_submit()
        except Timeout:
            await asyncio.sleep(_LOOK_FOR_ROOM_EVERY)


async def append(column: Column | Dataset, row: Any, *, under: Guard | None = None) -> Receipt:
    """Submits the row and waits for its receipt. If it is cancelled, the row may still be committed."""
    return await (await submit(column, row, under=under))


async def _result_of(errand: Errand) -> list[Guard]:
    loop, ended = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(errand, ended.set)
    try:
        await ended.wait()
        return errand.take()
    except asyncio.CancelledError:
        errand.cancel()
        await ended.wait()
        raise
    finally:
        loop.remove_reader(errand)
        errand.cancel()
        errand.discard()


@asynccontextmanager
async def lock_all(domains: Iterable[Domain]) -> AsyncIterator[tuple[Guard, ...]]:
    """Holds all the domains for an `async with` block. Cancelling the wait leaves none held or dirty."""
    guards = tuple(await _result_of(_native.start_locking(list(domains))))
    try:
        yield guards
    except BaseException:
        with suppress(Error):  # It must not hide the block's own exception.
            await _result_of(_native.start_unlocking(guards, True))
        raise
    await _result_of(_native.start_unlocking(guards, False))


@asynccontextmanager
async def lock(domain: Domain) -> AsyncIterator[Guard]:
    """The same for one."""
    async with lock_all([domain]) as (guard,):
        yield guard


async def flush(table: Table) -> None:
    """Table.flush()."""
    await _result_of(_native.start_flushing(table._peer))


async def wait(dataset: Dataset | DatasetReader, row: int) -> None:
    """Dataset.wait()."""
    await _result_of(_native.start_waiting(dataset, row))


async def drop_before(dataset: Dataset, row: int) -> None:
    """Dataset.drop_before(). If it is cancelled, the rows are all dropped or all kept."""
    await _result_of(_native.start_dropping(dataset, row))
