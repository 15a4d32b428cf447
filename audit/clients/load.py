"""Clients that work until they are told to stop."""

import random
import signal
import threading
import time
from collections.abc import Callable

from audit.clients.peer import Peer, status
from audit.record import Recorder
from audit.workload import COLUMNS, LEDGERS


def repeat_until_stopped(recorder: Recorder, actions: list[Callable[[], None]], rest: float) -> None:
    stopping = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stopping.set())
    recorder.note("joined")
    while not stopping.is_set():
        for action in actions:
            action()
            time.sleep(random.uniform(0, rest))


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

    def list_waiters() -> None:
        """Only the region knows who has announced a wait, so a holder asks while the queue builds up."""
        if not (grant := peer.lock(ledgers[0])):
            return
        time.sleep(0.01)
        with peer.call("waiters", guard=grant.call) as outputs:
            report = status(peer.region)
            waiters = [w for d in report["domains"] if d["name"] == LEDGERS[0] for w in d["waiters"]]
            outputs["waiters"] = [[waiter["host"], waiter["pid"]] for waiter in waiters]
            outputs["peers"] = [[each["host"], each["pid"]] for each in report["peers"]]
            grant.guard.check()
        peer.unlock(grant)

    repeat_until_stopped(peer.recorder, [list_waiters, peer.note_life, *[use_ledger, append] * 20], 0.01)
    with peer.recorder.call("farewell"):
        while not (last := peer.lock(ledgers[-1])):
            time.sleep(0.01)
    peer.unlock(last)
