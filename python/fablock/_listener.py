"""How an event loop hears from the library: by one descriptor for each source, however many wait."""

from __future__ import annotations

import asyncio
import itertools
import weakref
from collections.abc import Callable, Hashable, Iterator
from contextlib import contextmanager
from typing import Any, Generic, TypeVar

from fablock._native import Bell, Receipts

Source = TypeVar("Source", Bell, Receipts)

# Only its loop and its users keep a listener alive.
_listeners: weakref.WeakValueDictionary[Hashable, Listener[Any]] = weakref.WeakValueDictionary()


class Listener(Generic[Source]):
    """It lasts while it is in use or a tag is due, even one that nobody waits for any more."""

    def __init__(self, key: Hashable, source: Source) -> None:
        self._key, self._loop = key, asyncio.get_running_loop()
        self._source: Source = source
        self._descriptor = source.fileno()
        self._tags = itertools.count()
        self._due: dict[int, asyncio.Event] = {}
        self._users = 0
        self._closing = False
        self._loop.add_reader(self._descriptor, self._take)

    def expect(self, ask: Callable[[Source, int], object]) -> asyncio.Event:
        """`ask` has a tag sent to the source. The event is set once that has come."""
        tag, event = next(self._tags), asyncio.Event()
        ask(self._source, tag)
        self._due[tag] = event
        return event

    def _take(self) -> None:
        for tag in self._source._tags():
            self._due.pop(tag).set()
        self._close_soon()

    def _close_soon(self) -> None:
        """The task that has just left may be about to come back."""
        if not self._closing and not self._loop.is_closed():
            self._closing = True
            self._loop.call_soon(self._close_if_idle)

    def _close_if_idle(self) -> None:
        self._closing = False
        if not self._users and not self._due:
            _listeners.pop(self._key, None)
            self._loop.remove_reader(self._descriptor)


@contextmanager
def listening(name: Hashable, make: Callable[[], Source]) -> Iterator[Listener[Source]]:
    """The running loop's listener of that name. All that can fail for want of a descriptor comes first."""
    key = id(asyncio.get_running_loop()), name  # The listener keeps the loop, so no other gets its id.
    listener = _listeners.get(key) or _listeners.setdefault(key, Listener(key, make()))
    listener._users += 1
    try:
        yield listener
    finally:
        listener._users -= 1
        listener._close_soon()
