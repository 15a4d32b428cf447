"""What a soak's tests must bear: busy cores, a busy disk, and servers that stall now and then."""

import ctypes
import multiprocessing
import os
import random
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress

import psutil

from runner import CORES

DISK_WRITERS = 20
BYTES_OF_A_SYNC = 8 << 20
LONGEST_STALL_S = 0.25
BETWEEN_STALLS_S = 0.6
PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207


def keep_a_core_busy() -> None:
    while True:
        pass


def keep_the_disk_busy() -> None:
    block = random.randbytes(BYTES_OF_A_SYNC)
    with tempfile.TemporaryFile(dir="/var/tmp") as file:
        while True:
            os.pwrite(file.fileno(), block, 0)
            os.fdatasync(file.fileno())


def stall(process: psutil.Process, seconds: float) -> None:
    """A tracer stops it, and lets go by exiting.
    Signals would end a pause that a test had begun meanwhile."""
    def trace() -> None:
        with suppress(psutil.Error):
            for thread in process.threads():
                for request in PTRACE_SEIZE, PTRACE_INTERRUPT:
                    ctypes.CDLL(None).ptrace(request, thread.id, None, None)
        time.sleep(seconds)

    tracer = multiprocessing.get_context("fork").Process(target=trace)
    tracer.start()
    tracer.join()


def stall_servers() -> None:
    runner = psutil.Process(os.getppid())
    while True:
        time.sleep(BETWEEN_STALLS_S)
        family = runner.children(recursive=True)
        for process in random.sample(family, len(family)):
            with suppress(psutil.Error):
                if process.cmdline()[1:2] == ["serve"]:
                    stall(process, random.uniform(0, LONGEST_STALL_S))
                    break


@contextmanager
def hardship() -> Iterator[None]:
    with ExitStack() as stack:
        for work in [keep_a_core_busy] * CORES + [keep_the_disk_busy] * DISK_WRITERS + [stall_servers]:
            worker = multiprocessing.get_context("fork").Process(target=work)
            worker.start()
            stack.callback(worker.kill)
        yield
