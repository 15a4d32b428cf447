"""The faults of a mirrored stripe. Each waits until all three mirrors are in service, and ends likewise."""

import os
import random
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import count

from audit.faults.cluster import Cluster
from audit.faults.schedule import Fault, Hosts, World
from audit.faults.server import Server, copy_disk
from audit.workload import LIMIT_WHEN_BUSY, PATIENCE, STEADY_HOST, run_command

UNAVAILABLE = 69  # The command found no leader for 3 s.


@contextmanager
def striking(world: World, *, leader: bool = True) -> Iterator[tuple[Cluster, Server]]:
    cluster = world.cluster
    assert cluster
    index = (cluster.await_health() + (0 if leader else random.choice([1, 2]))) % 3
    yield cluster, cluster.mirrors[index]
    cluster.await_health()


def outage(world: World) -> Iterator[Hosts]:
    """One mirror stays away until a newcomer has joined, locked and unlocked without it."""
    options, limit = ["--host", STEADY_HOST, "--wait", PATIENCE / 3], time.monotonic_ns() + LIMIT_WHEN_BUSY
    with world.recorder.call("probe") as outputs:
        for tries in count(1):
            done = run_command("run", *options, world.region, "probe", "--", "true")
            outputs.update(status=done.returncode, said=done.stderr, tries=tries)
            if done.returncode != UNAVAILABLE or time.monotonic_ns() > limit:
                break
    yield world.hosts()


def dying(world: World, *, leader: bool) -> Iterator[Hosts]:
    with striking(world, leader=leader) as (_, mirror):
        mirror.stop()
        yield from outage(world)
        mirror.launch()


@contextmanager
def kill_leader(world: World) -> Iterator[Hosts]:
    yield from dying(world, leader=True)


@contextmanager
def kill_follower(world: World) -> Iterator[Hosts]:
    yield from dying(world, leader=False)


@contextmanager
def pause_leader(world: World) -> Iterator[Hosts]:
    with striking(world) as (_, leader):
        leader.pause()
        yield from outage(world)
        leader.send(signal.SIGCONT)


@contextmanager
def cut_off_leader(world: World) -> Iterator[Hosts]:
    """From everyone, or only from the other mirrors, so that peers can still ask it."""
    with striking(world) as (cluster, leader):
        for mirror, link in zip(cluster.mirrors, cluster.links):
            if mirror is not leader:
                link.cut_mirrors(cluster.mirrors.index(leader))
            elif random.random() < 0.5:
                link.cut("up", "down")
            else:
                link.cut_mirrors(*range(len(cluster.mirrors)))
        yield from outage(world)
        for link in cluster.links:
            link.heal()


def returning(world: World, spoil: Callable[[Cluster, Server], None]) -> Iterator[Hosts]:
    """The leader stops, and comes back as soon as its file has been spoilt."""
    with striking(world) as (cluster, leader):
        leader.stop()
        spoil(cluster, leader)
        leader.launch()
        yield from outage(world)


@contextmanager
def old_leader(world: World) -> Iterator[Hosts]:
    """Its file is as it was before the load."""
    yield from returning(world, lambda cluster, leader: copy_disk(cluster.backup_of(leader), leader.disk))


@contextmanager
def empty_leader(world: World) -> Iterator[Hosts]:
    yield from returning(world, lambda _, leader: leader.disk.unlink())


@contextmanager
def zeroed_leader(world: World) -> Iterator[Hosts]:
    """As a loss of power leaves a copy that was never synced."""

    def zero(_: Cluster, leader: Server) -> None:
        size = leader.disk.stat().st_size
        os.truncate(leader.disk, 0)
        os.truncate(leader.disk, size)

    yield from returning(world, zero)


@contextmanager
def move_leader(world: World) -> Iterator[Hosts]:
    with striking(world) as (cluster, leader), cluster.moved(leader, with_file=random.random() < 0.5):
        yield from outage(world)


@contextmanager
def old_majority(world: World) -> Iterator[Hosts]:
    """A follower falls behind, and the leader forgets. Only the third, which is slow to return, knows all."""
    with striking(world) as (cluster, leader):
        behind, informed = random.sample([each for each in cluster.mirrors if each is not leader], 2)
        behind.pause()
        yield from outage(world)
        informed.pause()
        leader.stop()
        copy_disk(cluster.backup_of(leader), leader.disk)
        leader.launch()
        behind.send(signal.SIGCONT)
        time.sleep(max(0.6, 1.2 * world.dead_after))
        informed.send(signal.SIGCONT)


@contextmanager
def kill_every_mirror(world: World) -> Iterator[Hosts]:
    with striking(world) as (cluster, _):
        for mirror in cluster.mirrors:
            mirror.send(signal.SIGKILL)
        yield world.hosts()
        for mirror in random.sample(cluster.mirrors, 3):
            mirror.stop()
            mirror.launch()


FAULTS: list[Fault] = [
    kill_leader,
    kill_follower,
    pause_leader,
    cut_off_leader,
    old_leader,
    empty_leader,
    zeroed_leader,
    move_leader,
    old_majority,
    kill_every_mirror,
]
