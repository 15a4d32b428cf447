"""Runs the compactor examples while their leaders are killed and paused."""

import os
import queue
import random
import re
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import fablock
import pytest

EXAMPLES = Path(__file__).parents[2] / "examples"
COMMANDS = {"compactor.cpp": [os.environ["FABLOCK_COMPACTOR"]],
            "compactor.py": [sys.executable, "-B", str(EXAMPLES / "compactor.py")]}
CANDIDATES, FAULTS, LEASE_MS = 3, 12, 150
PATIENCE = 60  # Seconds. It only turns a hang into a failure.


class Candidates:
    def __init__(self, command, stack):
        self.command, self.stack = command, stack
        self.running = set()
        self.elected = queue.SimpleQueue()
        self.epoch = 0

    def start(self):
        process = self.stack.enter_context(subprocess.Popen(self.command, stdout=subprocess.PIPE))
        listener = threading.Thread(target=self.listen, args=[process])
        listener.start()
        self.stack.callback(listener.join)
        self.stack.callback(process.kill)
        self.running.add(process)

    def listen(self, process):
        for line in process.stdout:
            self.elected.put((int(line.split()[-1]), process))

    def next_leader(self):
        while True:
            epoch, process = self.elected.get(timeout=PATIENCE)
            if epoch > self.epoch and process in self.running:
                self.epoch = epoch
                return process


class Ledger:
    """Appends events, and holds each summary that it sees to the sum of those before its cursor."""

    def __init__(self, table):
        self.events, self.totals = table.column("events"), table.column("totals")
        self.random = random.Random(0)
        self.appended = []
        self.cursor = 0

    def feed_for(self, seconds):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            key, amount = b"k%d" % self.random.randrange(8), self.random.randrange(1, 1000)
            self.appended.append((self.events.append(b"%s %d" % (key, amount)).position, key, amount))
            time.sleep(0.0005)

    def check(self):
        try:
            summaries = self.totals.read()
        except fablock.errors.Truncated:
            return
        if summaries:
            cursor, *words = bytes(summaries[-1]).split()
            assert int(cursor) >= self.cursor, "a replaced leader's summary has landed"
            self.cursor, expected = int(cursor), Counter()
            for position, key, amount in self.appended:
                expected[key] += amount if position < self.cursor else 0
            assert dict(zip(words[::2], map(int, words[1::2]))) == +expected

    def drain(self):
        deadline = time.monotonic() + PATIENCE
        while self.cursor <= self.appended[-1][0] or len(set(self.events.bounds())) > 1:
            assert time.monotonic() < deadline, "the events were never compacted"
            self.check()
            time.sleep(0.01)


def serve(path, stack):
    command = ["fablock", "serve", path, "--listen", "127.0.0.1:0", "--memory", "--threads", "2"]
    server = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
    stack.callback(server.kill)
    return re.search(r"tcp://[\d.:]+\d", server.stdout.readline())[0]


@pytest.mark.parametrize("served", [False, True], ids=["mapped", "tcp"])
@pytest.mark.parametrize("example", COMMANDS)
def test_no_kill_or_pause_loses_or_repeats_an_event(example, served, tmp_path):
    with ExitStack() as stack:
        region = str(tmp_path / "region")
        fablock.format(region, peers=8, domains=8, size=2**28)
        region = serve(region, stack) if served else region
        ledger = Ledger(stack.enter_context(fablock.Table(region, lease=600)))
        candidates = Candidates([*COMMANDS[example], region, str(LEASE_MS)], stack)
        for _ in range(CANDIDATES):
            candidates.start()
        leader = candidates.next_leader()
        for fault in range(FAULTS):
            ledger.feed_for(ledger.random.uniform(0.005, 0.04))
            victim = leader
            victim.send_signal(signal.SIGSTOP if fault % 2 else signal.SIGKILL)
            candidates.running.remove(victim)
            if fault % 2 == 0:
                candidates.start()
            leader = candidates.next_leader()
            if fault % 2:
                waking = threading.Timer(0.03, victim.send_signal, [signal.SIGCONT])
                waking.start()
                ledger.feed_for(0.05)  # It may have to wait for a column that the victim held.
                waking.join()
                candidates.running.add(victim)
            ledger.check()
        ledger.feed_for(0.02)
        ledger.drain()
        leader.terminate()
        assert leader.wait(PATIENCE) == 0
        subprocess.run(["fablock", "check", region], check=True)


@pytest.mark.parametrize("example", COMMANDS)
def test_it_is_short_and_has_no_recovery_code(example):
    text = (EXAMPLES / example).read_text()
    assert len(text.splitlines()) < 80 and "dirty" not in text and "settle" not in text
