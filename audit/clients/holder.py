"""A process that holds domains, and the ways in which its life is ended."""

import json
import select
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, closing, contextmanager, nullcontext, suppress
from dataclasses import dataclass
from enum import StrEnum
from pathlib import Path

import fablock

from audit.clients.chores import insist
from audit.clients.peer import Peer, status
from audit.record import Fields, Recorder
from audit.wire import Connection, Role, every_stripe, leader
from audit.workload import IDLE, KEPT, LEDGERS, PATIENCE, client_command, command, revoked_processes

REVOKED_ALREADY = 66


class Ending(StrEnum):
    OPERATOR = "revoked by an operator"
    BARE = "revoked by bare requests to the servers"  # As by a revoker that dies the moment it is complete.
    SILENCE = "silent"
    CUT_OFF = "cut off"  # By whatever controls the machines. The holder is on another one.
    EXIT = "killed"


class Missed(Exception):
    """The holder was revoked before the watch had begun, so there is nothing to time."""


def await_revocation(table: fablock.Table, identity: tuple[int, int]) -> None:
    print(json.dumps([*identity, table.identity == identity]), flush=True)
    sys.stdin.read()


def stand_by(peer: Peer) -> None:
    """Holds nothing and asks for nothing."""
    await_revocation(peer.table, peer.table.identity)


def sit(peer: Peer) -> None:
    """Holds the kept domains until told to go on. Then it awaits the notice, and tries its dead guards."""
    identity = peer.table.identity
    grants = [insist(peer, name, 1.0) for name in KEPT]
    # With guards of two lives, the dead ones would refuse the others' writes. Such a holder is replaced.
    if peer.table.identity == identity:
        for grant in grants:
            peer.work(grant)
    called, descriptor = threading.Event(), grants[1].guard.loss_fileno()
    grants[0].guard.on_loss(lambda _: called.set())
    await_revocation(peer.table, identity)
    with peer.call("listen", guard=grants[0].call) as outputs:
        outputs["heard"] = called.wait(PATIENCE / 3)
    with peer.call("listen", guard=grants[1].call) as outputs:
        outputs["heard"] = bool(select.select([descriptor], [], [], PATIENCE / 3)[0])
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
    with ThreadPoolExecutor(64) as pool:
        guards = list(
            pool.map(hold, [domain["name"] for domain in idle_domains(status(peer.region, "--all"))])
        )
    await_revocation(peer.table, identity)
    guards.clear()


def idle_domains(report: Fields) -> list[Fields]:
    return [domain for domain in report["domains"] if domain["name"].startswith(IDLE)]


@dataclass
class Holder:
    region: str
    host: str
    seat: int
    life: int

    @contextmanager
    def ended(self, ending: Ending, recorder: Recorder) -> Iterator[int]:
        """Gives a time from before the revocation was complete, so a clock that starts there never flatters.

        The block begins as soon as the revocation is known to be complete.
        """
        with closing(leader(self.region, Role.CONTROL)) as first_stripe:
            asked = time.monotonic_ns()
            if self.is_revoked(first_stripe):
                raise Missed
            yield self.watch(first_stripe, asked)

    def is_revoked(self, first_stripe: Connection) -> bool:
        """Stripe 0 lists the complete revocations."""
        return first_stripe.last_revoked_life(self.seat) >= self.life

    def watch(self, first_stripe: Connection, unrevoked: int, due: Callable[[], bool] = lambda: False) -> int:
        """Waits for the revocation. Gives when the last request was sent that found none."""
        while True:
            overdue, asked = due(), time.monotonic_ns()
            if self.is_revoked(first_stripe):
                return unrevoked
            if overdue:
                raise RuntimeError("fablock revoke has exited, and stripe 0 does not list the life")
            unrevoked = asked
            time.sleep(0.0005)


@dataclass
class LocalHolder(Holder):
    process: subprocess.Popen[bytes]

    def stop(self) -> None:
        self.process.send_signal(signal.SIGSTOP)

    @contextmanager
    def ended(self, ending: Ending, recorder: Recorder) -> Iterator[int]:
        """Where nobody asks for the revocation, the block begins at once."""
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
                    unrevoked = self.watch(controls[0], unrevoked, lambda: revoker.poll() is not None)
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


@contextmanager
def holder_in(role: str, region: str, host: str, folder: Path) -> Iterator[LocalHolder]:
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
                yield LocalHolder(region, host, seat, life, process)
                return
            finally:
                process.send_signal(signal.SIGCONT)


def hold_until_cut_off(role: str, region: str, host: str, folder: Path) -> None:
    """After a long cut the server has dropped the connection, which is as good a sign."""
    with holder_in(role, region, host, folder) as holder:
        with closing(leader(region, Role.CONTROL)) as first_stripe, suppress(ConnectionError):
            while not holder.is_revoked(first_stripe):
                time.sleep(0.2)


def victim(role: str, region: str, host: str, folder: Path, ending: Ending) -> AbstractContextManager[Holder]:
    if ending == Ending.CUT_OFF:
        return nullcontext(distant_holder(role, region))
    return holder_in(role, region, host, folder)


def distant_holder(role: str, region: str) -> Holder:
    """Waits until one life holds every domain of that role."""
    everything = idle_domains(status(region, "--all"))
    names = {domain["name"] for domain in everything} if role == "hoard" else set(KEPT)
    while True:
        holders = [
            (domain["holder"]["host"], domain["holder"]["seat"], domain["holder"]["life"])
            for domain in status(region)["domains"]
            if domain["name"] in names and domain["state"] == "held"
        ]
        if len(holders) == len(names) and len(set(holders)) == 1:
            return Holder(region, *holders[0])
        time.sleep(0.3)
