"""These tests need build/python on PYTHONPATH and build/bin on PATH, as ctest arranges."""

import re
import subprocess
import sys
import textwrap
import time

import fablock
import pytest

PATIENCE = 60  # Seconds. It only turns a hang into a failure.


def is_dirty(table, name):
    with table.lock(name, timeout=PATIENCE) as guard:
        return guard.dirty


def eventually(holds):
    give_up = time.monotonic() + PATIENCE
    while not holds():
        assert time.monotonic() < give_up
        time.sleep(0.02)


def expect_blame(region, holder, wait):
    """The wait times out and names the holder. Only a server that stands still at the deadline is named
    instead, and then the next wait is judged. tests/leader/timeout_message_test.cpp has the exact rule."""
    def names_the_holder():
        with pytest.raises(fablock.Timeout) as timeout:
            wait()
        silent = str(timeout.value) == f"the word server at {region.removeprefix('tcp://')} does not answer"
        assert silent or holder in str(timeout.value)
        return not silent

    eventually(names_the_holder)


@pytest.fixture
def dead_after():
    return 600


@pytest.fixture
def server():
    """Starts a word server for a file, and gives its URL. Its process is `server.process`."""
    def start(path):
        command = ["fablock", "serve", path, "--listen", "127.0.0.1:0", "--memory", "--threads", "2"]
        start.process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        return re.search(r"tcp://[\d.:]+\d", start.process.stdout.readline())[0]

    start.process = None
    yield start
    if start.process:
        start.process.kill()
        start.process.communicate()


@pytest.fixture(params=["mapped", "tcp"])
def region(request, tmp_path, dead_after, server):
    path = str(tmp_path / "region")
    fablock.format(path, peers=8, domains=64, size=2**28, dead_after=dead_after, profile="free")
    return path if request.param == "mapped" else server(path)


@pytest.fixture
def table(region):
    with fablock.Table(region) as opened:
        yield opened


@pytest.fixture
def other(region):
    """It stands for another process."""
    with fablock.Table(region, independent=True) as opened:
        yield opened


@pytest.fixture
def revoke(region):
    return lambda table: subprocess.run(["fablock", "revoke", region, str(table.identity.seat)], check=True)


@pytest.fixture
def child(region):
    """Starts another interpreter, which opens `table` and runs the code."""
    children = []

    def start(code):
        opening = f"""
            import fablock, os, signal, sys, threading, time
            signal.signal(signal.SIGINT, signal.default_int_handler)
            table = fablock.Table({region!r})
        """
        children.append(subprocess.Popen(
            [sys.executable, "-W", "ignore::DeprecationWarning",  # Python 3.12 warns of every fork.
             "-c", textwrap.dedent(opening) + textwrap.dedent(code)],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
        return children[-1]

    yield start
    for process in children:
        with process:
            process.kill()
