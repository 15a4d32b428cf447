"""The job that a thread of one of the standard library's pools is running."""

from __future__ import annotations

import sys
import traceback
import weakref
from collections.abc import Callable
from types import FrameType


def _watch_executor(frame: FrameType) -> Callable[[], bool] | None:
    if frame.f_code.co_name == "_worker":
        return lambda: False  # It is running the pool's initializer.
    if (found := getattr(frame.f_locals.get("self"), "future", None)) is None:
        return None
    known = weakref.ref(found)
    return lambda: (future := known()) is not None and not future.done()


def _watch_thread_pool(frame: FrameType) -> Callable[[], bool] | None:
    def job() -> tuple[object, object]:
        names = frame.f_locals
        return names.get("job"), names.get("i")

    if frame.f_code.co_name != "worker":
        return None
    present = job()
    return lambda: job() == present


_POOLS = {"concurrent.futures.thread": _watch_executor, "multiprocessing.pool": _watch_thread_pool}


def watch_present_job() -> Callable[[], bool] | None:
    """Gives a test of whether it is still running, or None on any other thread."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        watch = _POOLS.get(frame.f_globals.get("__name__", ""))
        if watch is not None and (is_running := watch(frame)) is not None:
            return is_running
    return None
