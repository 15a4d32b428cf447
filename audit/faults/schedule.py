"""The faults. Each is a context manager, so that one can be in force while another strikes.

Each gives the hosts whose surviving peers it may hold up. checks/lives.py says which faults may end a life.
"""

import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path

import fablock

from audit.faults.cluster import Cluster
from audit.faults.fleet import Fleet, Member, await_condition
from audit.faults.link import Link
from audit.faults.server import Server, copy_disk
from audit.record import Recorder
from audit.workload import BURST_PERIOD, COLUMNS, STEADY_HOST, revoked_processes, run_command, state

Hosts = list[str]
OUT_OF_REACH = (fablock.errors.Unavailable, fablock.errors.Timeout)  # By a fault from outside.
BRIEF_FAULT = 0.1  # Where no life may end, this stands for `dead_after` in the length of a fault.


@dataclass
class World:
    region: str
    fleet: Fleet
    recorder: Recorder
    dead_after: float
    servers: list[Server] = field(default_factory=list)
    links: dict[str, Link] = field(default_factory=dict)
    empty_disk: Path | None = None
    cluster: Cluster | None = None
    calm: bool = False  # No fault strikes a peer.
    brief: bool = False  # No fault is meant to outlast a lease.
    host: str = STEADY_HOST  # Where chores run.

    def some_member(self) -> Member:
        return random.choice(self.fleet.members)

    def hosts(self) -> Hosts:
        return sorted({member.host for member in self.fleet.members})

    def some_host(self) -> list[Member]:
        return self.fleet.of_host(self.some_member().host)


Fault = Callable[[World], AbstractContextManager[Hosts]]


def pausing(world: World, members: list[Member]) -> Iterator[Hosts]:
    world.fleet.send(members, signal.SIGSTOP)
    yield [members[0].host]
    world.fleet.send(members, signal.SIGCONT)


def cutting(
    world: World, *directions: str, reset: bool = False, only_port: int | None = None
) -> Iterator[Hosts]:
    host, link = random.choice(list(world.links.items()))
    link.cut(*directions, only_port=only_port)
    if reset:
        time.sleep(0.02)
        link.reset()
    yield [host]
    link.heal()


@contextmanager
def kill_peer(world: World) -> Iterator[Hosts]:
    world.fleet.kill([world.some_member()])
    yield []


@contextmanager
def kill_host(world: World) -> Iterator[Hosts]:
    with world.fleet.no_restarts():
        world.fleet.kill(world.some_host())
        yield []


@contextmanager
def kill_every_peer(world: World) -> Iterator[Hosts]:
    world.fleet.kill(world.fleet.members)
    yield []


@contextmanager
def pause_peer(world: World) -> Iterator[Hosts]:
    yield from pausing(world, [world.some_member()])


@contextmanager
def pause_host(world: World) -> Iterator[Hosts]:
    yield from pausing(world, world.some_host())


@contextmanager
def ambush(world: World) -> Iterator[Hosts]:
    """A client stops itself inside a transaction, a growth or a commit. It is killed, or left a while."""
    fleet = world.fleet
    victim = random.choice([member for member in fleet.members if member.role == "c++"])
    fleet.await_joined([victim])
    pid = fleet.signal_only(victim, signal.SIGUSR1)
    if pid:
        await_condition(lambda: state(pid) in "TZX", "a client to stop itself")
    if random.random() < 0.5:
        fleet.kill([victim])
    yield [victim.host]
    fleet.send([victim], signal.SIGCONT)


@contextmanager
def back_up_live(world: World) -> Iterator[Hosts]:
    """It is no fault, but it takes every lock, and a fault may strike meanwhile."""
    with ThreadPoolExecutor(1) as pool:
        done = pool.submit(world.fleet.chore, "backup", world.region, world.host)
        yield []
        done.result()


def tail(reader: fablock.ColumnReader) -> int:
    while True:
        with suppress(fablock.errors.Truncated):
            return int(reader.read().next)


def revoke(world: World, host: str, *whom: object, for_good: bool = False) -> None:
    """Records the columns' tails as well, as they are when the command has returned."""
    with world.recorder.call("revoke", for_good=for_good, peers=[]) as outputs, suppress(*OUT_OF_REACH):
        readers = [fablock.ColumnReader(world.region, name) for name in COLUMNS]
        done = run_command("revoke", "--json", "--host", host, *whom, "--wait", 1, world.region)
        outputs["peers"] = revoked_processes(done.stdout)
        outputs["tails"] = {name: tail(reader) for name, reader in zip(COLUMNS, readers)}


@contextmanager
def revoke_host(world: World) -> Iterator[Hosts]:
    host = world.some_member().host
    revoke(world, host, "--of-host", host)
    yield [host]


@contextmanager
def revoke_sender(world: World) -> Iterator[Hosts]:
    """A peer sends rows while the others stand still. It is stopped and revoked, and never runs again."""
    fleet = world.fleet
    victim = random.choice([member for member in fleet.members if member.role == "c++"])
    others = [member for member in fleet.members if member is not victim]
    fleet.await_joined([victim])
    with fleet.no_restarts():
        time.sleep(BURST_PERIOD - time.time() % BURST_PERIOD + random.uniform(0, 0.001))
        fleet.send(others, signal.SIGSTOP)
        fleet.send([victim], signal.SIGSTOP)
        wake = threading.Timer(random.uniform(0, world.dead_after), fleet.send, [others, signal.SIGCONT])
        wake.start()
        if process := victim.process:
            pid = process.pid
            await_condition(lambda: state(pid) in "TZX", "the sender to stop")
            revoke(world, victim.host, "--pid", pid, for_good=True)
        fleet.kill([victim])
        wake.join()
    yield world.hosts()


@contextmanager
def cut_link(world: World) -> Iterator[Hosts]:
    yield from cutting(world, "up", "down")


@contextmanager
def cut_requests(world: World) -> Iterator[Hosts]:
    yield from cutting(world, "up")


@contextmanager
def cut_replies(world: World) -> Iterator[Hosts]:
    yield from cutting(world, "down")


@contextmanager
def cut_one_stripe(world: World) -> Iterator[Hosts]:
    yield from cutting(world, "up", "down", only_port=world.servers[-1].port)


@contextmanager
def reset_link(world: World) -> Iterator[Hosts]:
    """Either replies are lost, or requests arrive long after their connection has ended."""
    yield from cutting(world, random.choice(["up", "down"]), reset=True)


@contextmanager
def drop_connections(world: World) -> Iterator[Hosts]:
    for link in world.links.values():
        link.reset()
    yield []


@contextmanager
def pause_server(world: World) -> Iterator[Hosts]:
    server = random.choice(world.servers)
    server.send(signal.SIGSTOP)
    yield world.hosts()
    server.send(signal.SIGCONT)


@contextmanager
def kill_server(world: World) -> Iterator[Hosts]:
    server = random.choice(world.servers)
    server.stop()
    yield world.hosts()
    server.start()


def signal_stewards(world: World, number: signal.Signals) -> None:
    for server in world.cluster.mirrors if world.cluster else world.servers:
        server.signal_stewards(number)


@contextmanager
def kill_stewards(world: World) -> Iterator[Hosts]:
    """Their servers start them again."""
    signal_stewards(world, signal.SIGKILL)
    yield world.hosts()


@contextmanager
def pause_stewards(world: World) -> Iterator[Hosts]:
    signal_stewards(world, signal.SIGSTOP)
    yield world.hosts()
    signal_stewards(world, signal.SIGCONT)


def back_up(server: Server) -> Path:
    server.stop()
    copy_disk(server.disk, backup := server.disk.with_suffix(".old"))
    server.start()
    return backup


def overwriting_disk(world: World, server: Server, content: Path) -> Iterator[Hosts]:
    """The true content comes back afterwards, so anything that was confirmed meanwhile shows as lost.

    Only a peer that saw later state can tell such a disk from the true one, so no other is let near it.
    """
    world.fleet.kill(world.fleet.members)
    world.fleet.await_joined(world.fleet.members)
    with world.fleet.no_restarts():
        world.fleet.kill([member for member in world.fleet.members if member.role == "command"])
        server.stop()
        copy_disk(server.disk, truth := server.disk.with_suffix(".true"))
        copy_disk(content, server.disk)
        server.start()
        yield world.hosts()
        server.stop()
    copy_disk(truth, server.disk)
    server.start()


@contextmanager
def copied_disk(world: World) -> Iterator[Hosts]:
    """The server is started on a backup, and new processes come and go meanwhile."""
    server = random.choice(world.servers)
    backup = back_up(server)
    time.sleep(world.dead_after)
    server.stop()
    world.fleet.kill(world.fleet.members)
    server.start(backup)
    time.sleep(0.2)
    yield world.hosts()
    server.stop()
    server.start()


@contextmanager
def old_disk(world: World) -> Iterator[Hosts]:
    server = random.choice(world.servers)
    yield from overwriting_disk(world, server, back_up(server))


@contextmanager
def empty_disk(world: World) -> Iterator[Hosts]:
    assert world.empty_disk
    yield from overwriting_disk(world, random.choice(world.servers), world.empty_disk)


PEER_FAULTS: list[Fault] = [kill_peer, pause_peer, kill_host, pause_host, revoke_host, kill_every_peer]
FAULTS_IN_CALLS: list[Fault] = [ambush, ambush, ambush, back_up_live]
OFFER_FAULTS: list[Fault] = [revoke_sender] * 4
STEWARD_FAULTS: list[Fault] = [kill_stewards, pause_stewards]
HARMLESS_FAULTS: list[Fault] = [drop_connections, pause_server, kill_server]
CUTS: list[Fault] = [cut_link, cut_requests, cut_replies, cut_one_stripe, reset_link]
NETWORK_FAULTS: list[Fault] = [*CUTS, pause_server, kill_server, copied_disk, old_disk, empty_disk]


def among(faults: list[Fault], wanted: list[str]) -> list[Fault]:
    return [fault for fault in faults if fault.__name__ in wanted]


def strike(world: World, fault: Fault, *, second_fault: bool = True) -> None:
    """A fault lasts from well under to well over the time in which a peer is declared dead."""
    with world.recorder.call("fault", kind=fault.__name__) as outputs, fault(world) as hosts:
        outputs["hosts"] = hosts
        time.sleep(random.uniform(0.3, 2.5) * (BRIEF_FAULT if world.brief else world.dead_after))
        if second_fault and not world.calm and random.random() < 0.4:
            strike(world, random.choice([kill_peer, pause_peer]), second_fault=False)
    time.sleep(random.uniform(0, 0.2))
