"""Times the reclaim of a stopped holder's domains, on one clock.

Nobody outside sees the moment at which a revocation completes. So each clock starts before the holder is
stopped, and what it shows is an upper bound.
"""

import json
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import fablock

from audit.clients.chores import insist
from audit.clients.peer import Peer, status
from audit.record import SECOND, Fields, Recorder
from audit.workload import IDLE, KEPT, LEDGERS, client_command, run_command

REVOKED_ALREADY = 66


def await_revocation(table: fablock.Table, identity: tuple[int, int]) -> None:
    print(json.dumps([*identity, table.identity == identity]), flush=True)
    sys.stdin.read()


def sit(peer: Peer) -> None:
    """Holds the kept domains until it is told to go on, and then tries its dead guards."""
    identity = peer.table.identity
    grants = [insist(peer, name, 1.0) for name in KEPT]
    for grant in grants:
        peer.work(grant)
    await_revocation(peer.table, identity)
    for grant in grants:
        peer.stamp(grant, 3)
    peer.unlock(insist(peer, LEDGERS[-1], 1.0))
    for grant in grants:
        peer.stamp(grant, 3)
        peer.read(grant)
        peer.check(grant)
        peer.unlock(grant)


def hoard(peer: Peer) -> None:
    """Holds every idle domain. Each is made clean first, so that only this life can leave it dirty."""

    def hold(name: str) -> fablock.Guard:
        with peer.table.lock(name) as guard:
            guard.mark_clean()
        return peer.table.lock(name)

    identity = peer.table.identity
    with ThreadPoolExecutor(4) as pool:
        guards = list(pool.map(hold, [domain["name"] for domain in idle_domains(peer.region)]))
    await_revocation(peer.table, identity)
    guards.clear()


def idle_domains(region: str) -> list[Fields]:
    return [domain for domain in status(region, "--all")["domains"] if domain["name"].startswith(IDLE)]


@dataclass
class Holder:
    process: subprocess.Popen[bytes]
    region: str
    host: str
    seat: int
    life: int

    def stop(self) -> None:
        self.process.send_signal(signal.SIGSTOP)

    def revoke(self) -> None:
        done = run_command("revoke", "--host", self.host, "--life", self.life, self.region, self.seat)
        if done.returncode != REVOKED_ALREADY:
            done.check_returncode()


@contextmanager
def holder_in(role: str, region: str, host: str, folder: Path) -> Iterator[Holder]:
    """Starts a holder, again if need be, until one has all its domains in a single life."""
    while True:
        words = client_command(role, region, host, folder)
        with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            assert process.stdout
            seat, life, intact = json.loads(process.stdout.readline() or "[0, 0, false]")
            if not intact:
                process.kill()
                continue
            try:
                yield Holder(process, region, host, seat, life)
                return
            finally:
                process.send_signal(signal.SIGCONT)


def reclaim(peer: Peer, folder: Path) -> None:
    """Takes the domains of a holder that an operator revokes, and then of one that the others must detect."""
    for detection in (0, status(peer.region)["dead_after_ms"] * SECOND // 1000):
        with holder_in("sit", peer.region, peer.host, folder) as holder, ThreadPoolExecutor(
            len(KEPT)
        ) as pool:
            with peer.recorder.call("reclaim", detection=detection):
                holder.stop()
                if not detection:
                    holder.revoke()
                grants = list(pool.map(partial(insist, peer), KEPT, [None, 1.0] * len(KEPT)))
            for grant in grants:
                peer.work(grant)
                peer.unlock(grant)
        for name in KEPT:
            peer.work(grant := insist(peer, name, 1.0))
            peer.unlock(grant)


def sweep(region: str, host: str, recorder: Recorder, folder: Path) -> None:
    """Watches domains that nobody asks for. It takes no seat, so it can run beside a server and not help."""
    with holder_in("hoard", region, host, folder) as holder, recorder.call("sweep") as outputs:
        holder.stop()
        holder.revoke()
        revoked = unfinished = time.monotonic_ns()
        while True:
            began = time.monotonic_ns()
            domains = idle_domains(region)
            if domains and all(domain["state"] == "free" for domain in domains):
                break
            unfinished = began
        outputs.update(
            at_least=unfinished - revoked, held=len(domains), dirty=sum(domain["dirty"] for domain in domains)
        )
