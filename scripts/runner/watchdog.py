"""Ends a test that has passed its limit, once it has taken the stacks of the test's processes."""

import signal
import subprocess
import time
from collections.abc import Sequence
from contextlib import suppress

import psutil

NUMBER_VARIABLE = "FABLOCK_TEST_NUMBER"  # Tells which test a child of CTest is.
MOST_PROCESSES = 12


def stacks_of(process: psutil.Process) -> str:
    heading = f"--- process {process.pid}, {process.status()}: {' '.join(process.cmdline())[:200]}"
    shown = subprocess.run(["timeout", "20", "eu-stack", "-n", "40", "-p", str(process.pid)],
                           stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace")
    return f"{heading}\n{shown.stdout}"


def end(test: psutil.Process) -> str:
    """Gives the stacks."""
    family = [test, *test.children(recursive=True)]
    stacks = ""
    for process in reversed(family[:MOST_PROCESSES]):
        with suppress(psutil.NoSuchProcess):
            stacks += stacks_of(process)
    with suppress(psutil.NoSuchProcess, psutil.TimeoutExpired):
        test.send_signal(signal.SIGABRT)  # On this pytest prints its Python stacks, which name the case.
        test.wait(5)
    for process in family:
        with suppress(psutil.NoSuchProcess):
            process.kill()
    return stacks


def watch(ctest: "subprocess.Popen[bytes]", limits_s: Sequence[int]) -> dict[int, str]:
    """Once CTest has ended, gives the stacks of each test that hung, by its number."""
    parent = psutil.Process(ctest.pid)
    first_seen: dict[psutil.Process, float] = {}
    stacks: dict[int, str] = {}
    while ctest.poll() is None:
        now = time.monotonic()
        first_seen = {test: first_seen.get(test, now) for test in parent.children()}
        for test, since in first_seen.items():
            with suppress(psutil.Error):
                number = test.environ().get(NUMBER_VARIABLE) if now > since else None
                if number and now - since > limits_s[int(number)]:
                    stacks[int(number)] = end(test)
        with suppress(subprocess.TimeoutExpired):
            ctest.wait(1)
    return stacks
