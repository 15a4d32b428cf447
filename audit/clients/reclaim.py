"""Times the reclaim of a stopped holder's domains, on one clock.

Nobody outside sees the moment at which a revocation completes. So each clock starts before the holder is
stopped, and what it shows is an upper bound.
"""

import json
import signal
import subprocess
import sys
import time
from collections.abc import Generator, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path

import fablock

from audit.clients.chores import insist
from audit.clients.peer import Peer, status
from audit.clients.snapshot import LocalServer
from audit.record import SECOND, Fields, Recorder
from audit.workload import IDLE, KEPT, LEDGERS, client_command, command, run_command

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
    with ThreadPoolExecutor(16) as pool:
        guards = list(
            pool.map(hold, [domain["name"] for domain in idle_domains(status(peer.region, "--all"))])
        )
    await_revocation(peer.table, identity)
    guards.clear()


def idle_domains(report: Fields) -> list[Fields]:
    return [domain for domain in report["domains"] if domain["name"].startswith(IDLE)]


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
    domains = [peer.table.find(name) for name in KEPT]
    for detection in (0, status(peer.region)["dead_after_ms"] * SECOND // 1000):
        with holder_in("sit", peer.region, peer.host, folder) as holder, ThreadPoolExecutor(
            len(KEPT)
        ) as pool:
            with peer.recorder.call("reclaim", detection=detection):
                holder.stop()
                if not detection:
                    holder.revoke()
                grants = list(pool.map(peer.insist, domains, [None, 1.0] * len(KEPT)))
            for grant in grants:
                peer.work(grant)
                peer.unlock(grant)
        for name in KEPT:
            peer.work(grant := insist(peer, name, 1.0))
            peer.unlock(grant)


def looks(region: str) -> Generator[tuple[int, int, list[Fields]], None, None]:
    """The idle domains that are held or dirty, again and again, with two times that enclose each look."""
    with subprocess.Popen(
        command("top", "--json", "--interval", 0.001, region), stdout=subprocess.PIPE
    ) as top:
        assert top.stdout
        try:
            before = time.monotonic_ns()
            for line in top.stdout:
                after = time.monotonic_ns()
                yield before, after, idle_domains(json.loads(line))
                before = after
        finally:
            top.kill()


def sweep(region: str, host: str, recorder: Recorder, folder: Path) -> None:
    """Watches domains that nobody asks for. It takes no seat, so it can run beside a server and not help."""
    with holder_in("hoard", region, host, folder) as holder, closing(looks(region)) as watch:
        held = len(next(watch)[2])
        with recorder.call("sweep", held=held) as outputs:
            began = time.monotonic_ns()
            holder.stop()
            holder.revoke()
            revoked = unfinished = time.monotonic_ns()
            before, after, domains = next(watch)
            while any(domain["state"] != "free" for domain in domains):
                unfinished = max(before, revoked)
                before, after, domains = next(watch)
            dirty = sum(domain["dirty"] for domain in domains)
            outputs.update(at_least=unfinished - revoked, at_most=after - began, dirty=dirty)


def snapshot(
    region: str, host: str, recorder: Recorder, folder: Path, server: LocalServer, delay: float
) -> None:
    """The same question for one moment. Nothing looks before then, so nothing slows the sweep."""
    with holder_in("hoard", region, host, folder) as holder:
        with recorder.call("snapshot", held=len(idle_domains(status(region)))) as outputs:
            began = time.monotonic_ns()
            holder.stop()
            holder.revoke()
            outputs["revoked_after"] = time.monotonic_ns() - began
            time.sleep(max(0, delay - (time.monotonic_ns() - began) / SECOND))
            stopped, report = server.snapshot()
            freed = sum(domain["state"] == "free" and domain["dirty"] for domain in idle_domains(report))
            outputs.update(after=stopped - began, freed=freed)
