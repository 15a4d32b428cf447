"""Flushes every table as the process ends, so that no queued row is dropped in silence."""

from __future__ import annotations

import atexit
import multiprocessing
import threading
import warnings
from multiprocessing import util

from fablock import _native

_FLUSHER = "fablock-flush"


@atexit.register
def _flush() -> None:
    """The interpreter need not destroy what is still in use. The library itself flushes what comes later."""
    for error in _native.flush_every_table():
        warnings.warn(f"fablock: {error}", RuntimeWarning, stacklevel=1)


def _other_threads() -> list[threading.Thread]:
    """Those that the process waits for. The main one counts as ended once it has begun to wait."""
    return [thread for thread in threading.enumerate()
            if thread.is_alive() and not thread.daemon and thread is not threading.current_thread()
            and thread.name != _FLUSHER]


def _flush_after_threads() -> None:
    while others := _other_threads():
        others[0].join()
    _flush()


def _end_worker() -> None:
    """A worker leaves by os._exit(), which runs no exit handler. It waits for its threads only after this."""
    if multiprocessing.parent_process() is None:
        return
    if _other_threads() or threading.current_thread() is not threading.main_thread():
        threading.Thread(target=_flush_after_threads, name=_FLUSHER, daemon=False).start()
    else:
        _flush()


def _register_finalizer(_: object = None) -> None:
    util.Finalize(None, _end_worker, exitpriority=-1000)  # After the program's own, which may submit.


_register_finalizer()
util.register_after_fork(_register_finalizer, _register_finalizer)  # A new worker forgets its parent's.
if util.is_exiting():  # A worker's thread is importing this, and the finalizers may have run already.
    _end_worker()
