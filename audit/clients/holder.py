"""A process that holds domains, and the ways in which its life is ended."""

import json
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from enum import StrEnum
from pathlib import Path

import fablock

from audit.clients.chores import insist
from audit.clients.peer import Peer, status
from audit.record import Fields, Recorder
from audit.wire import Connection, Role, every_stripe
from audit.workload import IDLE, KEPT, LEDGERS, client_command, command, revoked_processes

REVOKED_ALREADY = 66


class Ending(StrEnum):
    OPERATOR = "revoked by an operator"
    BARE = "revoked by bare requests to the servers"  # As by a revoker that dies the moment it is complete.
    SILENCE = "silent"
    EXIT = "killed"


def await_revocation(table: fablock.Table, identity: tuple[int, int]) -> None:
    print(json.dumps([*identity, table.identity == identity]), flush=True)
    sys.stdin.read()


def stand_by(peer: Peer) -> None:
    """Holds nothing and asks for nothing."""
    await_revocation(peer.table, peer.table.identity)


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

    @contextmanager
    def ended(self, ending: Ending, recorder: Recorder) -> Iterator[int]:
        """Gives a time from before the revocation was complete, so a clock that starts there never flatters.

        The block begins as soon as a revocation that was asked for is known to be complete.
        """
        with ExitStack() as stack:
            controls = stack.enter_context(every_stripe(self.region, Role.CONTROL))
            unrevoked = time.monotonic_ns()
            self.stop()
            if ending == Ending.EXIT:
                self.process.kill()
            elif ending == Ending.BARE:
                for control in reversed(controls):
                    unrevoked = time.monotonic_ns()
                    control.revoke(self.seat, self.life)
            elif ending == Ending.OPERATOR:
                revoker = stack.enter_context(self._revoker(recorder))
                if controls:
                    unrevoked = self._watch(controls[0], revoker, unrevoked)
                else:
                    revoker.wait()
            yield unrevoked

    @contextmanager
    def _revoker(self, recorder: Recorder) -> Iterator[subprocess.Popen[bytes]]:
        words = command("revoke", "--json", "--host", self.host, "--life", self.life, self.region, self.seat)
        with recorder.call("revoke") as outputs, subprocess.Popen(words, stdout=subprocess.PIPE) as revoker:
            yield revoker
            outputs["peers"] = revoked_processes(revoker.communicate()[0].decode())
        if revoker.returncode not in (0, REVOKED_ALREADY):
            raise subprocess.CalledProcessError(revoker.returncode, words)

    def _watch(self, first_stripe: Connection, revoker: subprocess.Popen[bytes], unrevoked: int) -> int:
        """Stripe 0 lists the complete revocations. Gives when the last request was sent that found none."""
        while True:
            exited, asked = revoker.poll() is not None, time.monotonic_ns()
            if first_stripe.last_revoked_life(self.seat) >= self.life:
                return unrevoked
            if exited:
                raise RuntimeError("fablock revoke has exited, and stripe 0 does not list the life")
            unrevoked = asked
            time.sleep(0.0005)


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
