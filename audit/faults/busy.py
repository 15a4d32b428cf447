"""Neighbours that use every core."""

import os
import random
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

SPIN = "while kill -0 $PPID; do :; done"  # It ends with the audit, however that ends.


@contextmanager
def busy_cores() -> Iterator[None]:
    """Runs one busy program for each core that this process may use."""
    with ExitStack() as stack:
        for _ in os.sched_getaffinity(0):
            words = ["sh", "-c", SPIN]
            spinner = subprocess.Popen(words, stderr=subprocess.DEVNULL, start_new_session=True)
            stack.callback(stack.enter_context(spinner).kill)
        yield


@contextmanager
def busy_host(cores: int = 3) -> Iterator[None]:
    """Confines the processes started meanwhile to a few cores, and keeps those busy."""
    allowed = os.sched_getaffinity(0)
    os.sched_setaffinity(0, random.sample(sorted(allowed), min(cores, len(allowed))))
    try:
        with busy_cores():
            yield
    finally:
        os.sched_setaffinity(0, allowed)
