"""Cancelling waits, and hearing of the loss of a lock."""

from __future__ import annotations

import atexit
import os
import threading
from collections.abc import Callable

from fablock import _native
from fablock.errors import Error


class Stop:
    """Cancels the waits inside its `with` blocks, which any number of threads may be in.

    After request() they end as at their timeouts, but raise Cancelled. A call that need not wait still
    succeeds, and an unlock is never cancelled.
    """

    def __init__(self) -> None:
        self._source = _native.StopSource()

    def request(self) -> None:
        """For any thread, or a signal handler. It cannot be taken back."""
        self._source.request()

    @property
    def requested(self) -> bool:
        return self._source.requested()

    def __enter__(self) -> Stop:
        _native.stops.set((*_native.stops.get(), self._source))
        return self

    def __exit__(self, *exception: object) -> None:
        sources = list(reversed(_native.stops.get()))
        sources.remove(self._source)
        _native.stops.set(tuple(reversed(sources)))


class _Starts:
    """Python before 3.12 can crash if it ends while a daemon thread is starting another thread."""

    def __init__(self) -> None:
        self._reset()
        atexit.register(self._close)
        os.register_at_fork(after_in_child=self._reset)

    def _reset(self) -> None:
        self._lock, self._closed = threading.RLock(), False

    def _close(self) -> None:
        self._closed = True
        with self._lock:
            pass

    def start(self, thread: threading.Thread) -> None:
        with self._lock:
            if not (self._closed and threading.current_thread().daemon):
                thread.start()


_starts = _Starts()


def _call_back(watch: _native.LossWatch, callback: Callable[[Error], object]) -> None:
    """For Guard.on_loss(). A thread of the library must never wait for the interpreter."""
    def wait() -> None:
        if cause := watch.wait():
            callback(cause)

    _starts.start(threading.Thread(target=wait, name="fablock-loss", daemon=True))
