"""The job that a ThreadPoolExecutor's thread is running."""

from __future__ import annotations

import sys
import traceback
import weakref
from collections.abc import Callable


def watch_present_job() -> Callable[[], bool] | None:
    """Gives a test of whether it is still running, or None on any other thread."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_globals.get("__name__") != "concurrent.futures.thread":
            continue
        if frame.f_code.co_name == "_worker":
            return lambda: False  # It is running the pool's initializer.
        if (found := getattr(frame.f_locals.get("self"), "future", None)) is not None:
            known = weakref.ref(found)
            return lambda: (future := known()) is not None and not future.done()
    return None
