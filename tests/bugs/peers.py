"""Peers in interpreters of their own, which run what a test tells them to. So any call may hang."""
import contextlib
import json
import sys
import textwrap
import time

from scene import PATIENCE, eventually

STUCK = 5  # Seconds that an open bug's test waits for what should happen at once.
CONTAINER = "unshare", "--pid", "--fork", "--kill-child", "--mount-proc"

OBEYING = """
import fablock, json, os, sys, threading, time
for order in sys.stdin:
    source, began = json.loads(order), time.monotonic()
    try:
        code = compile(source, "order", "eval")
    except SyntaxError:
        code = compile(source, "order", "exec")
    try:
        outcome, value = "done", eval(code)
    except fablock.Error as error:
        outcome, value = type(error).__name__, str(error)
    print(json.dumps([outcome, value, began, time.monotonic()], default=repr), flush=True)
"""


class Peer:
    """Its `table` is opened with the options, if there is a region. `inside` is a command to run it under."""

    def __init__(self, scene, region=None, *, inside=(), **options):
        self.process = scene.start(*inside, sys.executable, "-c", OBEYING, stderr=None)
        self.value = self.began = self.ended = None  # Of its last order.
        self.run(f"table = fablock.Table({str(region)!r}, **{options})" if region else "pass")

    def begin(self, code):
        with contextlib.suppress(BrokenPipeError):  # The outcome tells of its death.
            self.process.say(json.dumps(textwrap.dedent(code)))
        return self

    def outcome(self, seconds=PATIENCE):
        """Of what it began: "done", the name of an error, "hung" or "dead"."""
        if (line := self.process.hear(seconds)) is None:
            return "hung" if self.process.poll() is None else "dead"
        outcome, self.value, self.began, self.ended = json.loads(line)
        return outcome

    def attempt(self, code, seconds=PATIENCE):
        return self.begin(code).outcome(seconds)

    def run(self, code):
        """It must succeed. Gives an expression's value."""
        outcome = self.attempt(code)
        assert outcome == "done", (outcome, self.value, code)
        return self.value

    def try_turn(self, name, seconds=STUCK):
        """The outcome of locking and unlocking."""
        return self.attempt(f"table.lock({name!r}, {seconds}).unlock()")

    def can_lock(self, name, seconds=STUCK):
        return self.try_turn(name, seconds) == "done"

    def holding(self, name):
        self.run(f"guard = table.lock({name!r})")
        return self

    @property
    def seat(self):
        return self.run("table.identity.seat")


def outcomes(peers, seconds=PATIENCE):
    """Of what they all began."""
    deadline = time.monotonic() + seconds
    return [peer.outcome(max(0, deadline - time.monotonic())) for peer in peers]


def pause_in_a_creation(creator, prober):
    def holds_the_catalogue():
        creator.process.pause()
        if prober.attempt("table.domain('probe', 4096, 0.3); table.remove('probe', 0.3)") == "Timeout":
            return True
        creator.process.resume()

    creator.begin("while True: table.domain('passing', 4096); table.remove('passing')")
    eventually(holds_the_catalogue)


def kill_among_transactions(writer, first, second, after):
    """It writes one count to both domains again and again, and dies `after` seconds past the count 5."""
    writer.run(f"first, second = table.lock({first!r}), table.lock({second!r})")
    writer.begin("""
        for count in range(1 << 62):
            fill = count.to_bytes(8, "little") * 200
            fablock.Transaction().write(first, 0, fill).write(second, 0, fill).commit()
            if count == 5:
                print("counting", flush=True)
    """).process.expect("counting")
    time.sleep(after)
    writer.process.end()
