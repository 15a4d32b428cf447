"""Runs the dictionary examples while their processes are killed and paused."""

import itertools
import os
import random
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import PIPE

import fablock
import pytest

EXAMPLES = Path(__file__).parents[2] / "examples"
COMMANDS = {"dictionary.cpp": [os.environ["FABLOCK_DICTIONARY"]],
            "dictionary.py": [sys.executable, "-B", str(EXAMPLES / "dictionary.py")]}
WORKERS, FAULTS, BATCH, KEYS = 3, 24, 100, 20_000
LEASE = 0.1


class Worker:
    """Feeds one process after another with puts and gets of its own keys, and judges each answer."""

    def __init__(self, command, number):
        self.command, self.name, self.random = command, f"w{number}-", random.Random(number)
        self.possible = {}  # A put that was not answered with "ok" may or may not have landed.
        self.values = itertools.count(1)
        self.answered = threading.Event()
        self.start()

    def start(self):
        self.process = subprocess.Popen(self.command, bufsize=0, stdin=PIPE, stdout=PIPE, stderr=PIPE)
        self.answers = open(self.process.stdout.fileno(), closefd=False)

    def stop(self):
        with self.process, self.answers:
            self.process.kill()

    def ask(self, requests):
        """A request is a key, and a value or None. False if any was not served."""
        lines = [f"put {key} {value}\n" if value else f"get {key}\n" for key, value in requests]
        try:
            self.process.stdin.write("".join(lines).encode())
        except BrokenPipeError:
            pass
        answers = [self.answers.readline().strip() for _ in requests]
        for (key, value), answer in zip(requests, answers):
            possible = self.possible.setdefault(key, {"none"})
            if answer == "" or answer.startswith("error"):
                assert answer == "" or "revoked" in answer, answer
                possible |= {str(value)} if value else set()
            else:
                assert answer in ({"ok"} if value else possible), (key, answer)
                self.possible[key] = {str(value or answer)}
        if "" in answers:
            # On a crowded machine it may be revoked while it opens the shards.
            assert self.process.wait() == -signal.SIGKILL or b"revoked" in self.process.stderr.read()
            self.stop()
            self.start()
        else:
            self.answered.set()
        return all(answer and not answer.startswith("error") for answer in answers)

    def work(self, done):
        try:
            while not done.is_set():
                limit = 1 + self.random.randrange(KEYS)
                keys = (f"{self.name}{self.random.randrange(limit)}" for _ in range(BATCH))
                self.ask([(key, self.random.choice([None, next(self.values)])) for key in keys])
            keys = list(self.possible)
            for first in range(0, len(keys), BATCH):
                while not self.ask([(key, None) for key in keys[first:first + BATCH]]):
                    pass
        finally:
            done.set()
            self.stop()


@pytest.mark.parametrize("example", COMMANDS)
def test_no_kill_or_pause_loses_or_changes_an_entry(example, tmp_path):
    region = str(tmp_path / "region")
    fablock.format(region, peers=8, domains=16, size=2**28, dead_after=LEASE)
    workers = [Worker([*COMMANDS[example], region], number) for number in range(WORKERS)]
    done, chance = threading.Event(), random.Random(0)
    with ThreadPoolExecutor(WORKERS) as threads:
        running = [threads.submit(worker.work, done) for worker in workers]
        for fault in range(FAULTS):
            victim = workers[fault % WORKERS]
            victim.answered.clear()
            while not victim.answered.wait(0.1) and not done.is_set():
                pass
            time.sleep(chance.uniform(0, 0.01))
            process = victim.process
            process.send_signal(signal.SIGKILL if fault % 4 else signal.SIGSTOP)
            time.sleep(0 if fault % 4 else 2 * LEASE)
            process.send_signal(signal.SIGCONT)
        done.set()
        for work in running:
            work.result()
    assert all(len(worker.possible) > BATCH for worker in workers)
    subprocess.run(["fablock", "check", region], check=True)


@pytest.mark.parametrize("example", COMMANDS)
def test_it_is_short_and_has_no_recovery_code(example):
    text = (EXAMPLES / example).read_text()
    assert len(text.splitlines()) < 80 and "dirty" not in text
