"""Clients that work until they are told to stop."""

import random
import signal
import threading
import time
from collections.abc import Callable

from audit.clients.peer import Peer, status
from audit.record import SECOND, Fields, Recorder
from audit.workload import BEAT, COLUMNS, LEDGERS


def repeat_until_stopped(recorder: Recorder, actions: list[Callable[[], None]], rest: float) -> None:
    stopping = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stopping.set())
    recorder.note("joined")
    while not stopping.is_set():
        for action in actions:
            action()
            time.sleep(random.uniform(0, rest))


def processes(peers: list[Fields]) -> list[list[object]]:
    return [[peer["host"], peer["pid"]] for peer in peers]


def python_load(peer: Peer) -> None:
    ledgers = [peer.table.find(name) for name in LEDGERS]
    columns = [peer.table.column(name) for name in COLUMNS]

    def use_ledger() -> None:
        if grant := peer.lock(random.choice(ledgers)):
            peer.work(grant)
            if random.random() < 0.2:
                peer.unlock_by_exception(grant)
            else:
                peer.unlock(grant, clean=random.random() < 0.5)

    def append() -> None:
        peer.append(random.sample(columns, random.randint(1, 3)))

    def peek() -> None:
        peer.peek(random.choice(ledgers))

    def take_census() -> None:
        with peer.call("census") as outputs:
            report = status(peer.region)
            outputs["peers"] = processes(report["peers"])
            leaders = [each for each in report.get("mirrors", []) if each["role"] == "leader"]
            outputs["terms"] = [[each["stripe"], each["term"]] for each in leaders]

    def list_waiters() -> None:
        """Only the region knows who has announced a wait, so a holder asks while the queue builds up."""
        time.sleep(BEAT / SECOND)  # So that those whom the census did not find count no longer.
        if not (grant := peer.lock(ledgers[0])):
            return
        time.sleep(0.01)
        with peer.call("waiters", guard=grant.call) as outputs:
            report = status(peer.region)
            shown = [domain for domain in report["domains"] if domain["name"] == LEDGERS[0]]
            outputs["waiters"] = processes([waiter for domain in shown for waiter in domain["waiters"]])
            outputs["peers"] = processes(report["peers"])
            outputs["holders"] = [[d["epoch"], *processes([d["holder"]])[0]] for d in shown if d["holder"]]
            grant.guard.check()
        peer.unlock(grant)

    actions = [take_census, list_waiters, take_census, peer.note_life, *[use_ledger, append, peek] * 15]
    repeat_until_stopped(peer.recorder, actions, 0.01)
    with peer.recorder.call("farewell"):
        while not (last := peer.lock(ledgers[-1])):
            time.sleep(0.01)
    peer.unlock(last)
