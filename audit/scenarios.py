"""The load and its faults, on each back end of one machine."""

import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import asdict, dataclass
from functools import partial
from pathlib import Path

from audit.faults import mirrors, schedule
from audit.faults.busy import busy_host
from audit.faults.cluster import Cluster
from audit.faults.fleet import Fleet, Member, await_condition
from audit.faults.link import Link
from audit.faults.schedule import Fault, World, among, strike
from audit.faults.server import ROOMY_MIB, SMALL_MIB, Server, copy_disk, format_region, url
from audit.record import Recorder
from audit.workload import COLUMNS, LONGER_LEASE, SPARE_DOMAINS, STEADY_HOST, run_command

ROLES = {
    "alpha": ["c++", "c++"],
    "beta": ["c++", "c"],
    "gamma": ["c++", "python"],
    STEADY_HOST: ["c++", "command"],
}


@dataclass(frozen=True)
class Scenario:
    name: str
    dead_after_ms: int
    servers: int = 0
    init_options: tuple[str, ...] = ()
    serve_options: tuple[str, ...] = ()
    proxied: bool = True  # Only a link through a proxy can be cut, but the proxy slows the load.
    mirrored: bool = False
    streams: bool = False  # The clients mostly submit, to one hot column.
    calm: bool = False  # Only servers and connections fail, so no life may end.
    patient: bool = False  # Peers fail too, but none is revoked or silent for a lease, so survivors live on.
    busy: bool = False  # Everything runs on a few cores, beside a busy program for each.
    idle: bool = False  # There is no load.
    idle_domains: int = 64
    round_trip_ms: float = 0

    def back_end(self) -> str:
        if self.servers or self.mirrored:
            return "servers"
        return "direct" if "direct" in self.init_options else "mapped"

    def faults(self) -> list[Fault]:
        # A lone server of one stripe among several starts no steward, so there the senders serve.
        of_stewards = schedule.STEWARD_FAULTS * (self.mirrored or self.servers == 1)
        if self.calm:
            return mirrors.FAULTS + of_stewards if self.mirrored else schedule.HARMLESS_FAULTS * 4
        if self.patient:
            of_peers = [fault for fault in schedule.PEER_FAULTS if fault is not schedule.revoke_host]
            of_servers = (schedule.CUTS + schedule.HARMLESS_FAULTS) * (self.servers > 0)
            return of_peers + schedule.FAULTS_IN_CALLS + of_servers
        return (
            schedule.PEER_FAULTS
            + schedule.FAULTS_IN_CALLS
            + schedule.OFFER_FAULTS * self.streams
            + schedule.NETWORK_FAULTS * (self.servers > 0 and self.proxied)
            + mirrors.FAULTS * self.mirrored
            + of_stewards
        )


DIRECT = ("--fabric", "direct", "--hosts", ",".join(ROLES))
LONGEST_DEAD_AFTER_MS = 3_600_000

SCENARIOS = [
    Scenario("mapped", 50),
    Scenario("overlapped", 20, init_options=("--profile", "overlapped")),
    Scenario("direct", 200, init_options=DIRECT),
    Scenario("one-server", 100, servers=1),
    Scenario("three-servers", 100, servers=3),
    Scenario("memory-servers", 50, servers=2, serve_options=("--memory",)),
    Scenario("near-server", 50, servers=1, serve_options=("--memory",), proxied=False),
    Scenario("stream-mapped", 50, streams=True),
    Scenario("stream-direct", 200, init_options=DIRECT, streams=True),
    Scenario("stream-server", 100, servers=1, proxied=False, streams=True),
    Scenario("stream-stripes", 100, servers=2, streams=True),
    Scenario("busy-mapped", 50, streams=True, busy=True),
    Scenario("busy-server", 100, servers=1, proxied=False, streams=True, busy=True),
    Scenario("reconnect", 2000, servers=2, streams=True, calm=True),
    Scenario("patient-mapped", 2000, streams=True, patient=True),
    Scenario("patient-stripes", 2000, servers=2, streams=True, patient=True),
    Scenario("mirrors", 100, mirrored=True, streams=True),
    Scenario("failover", 1000, mirrored=True, streams=True, calm=True),
]

# No share of this `dead_after` fits into even a generous limit, so only prompt news passes.
IDLE_SCENARIOS = [
    Scenario("idle-mapped", LONGEST_DEAD_AFTER_MS, idle=True),
    Scenario("idle-direct", LONGEST_DEAD_AFTER_MS, init_options=DIRECT, idle=True),
    Scenario("idle-servers", LONGEST_DEAD_AFTER_MS, servers=2, idle=True),
]


def start_servers(scenario: Scenario, formatted: Path, stack: ExitStack) -> list[Server]:
    servers = []
    for stripe in range(scenario.servers):
        disk = formatted.with_name(f"stripe-{stripe}.disk")
        copy_disk(formatted, disk)
        servers.append(stack.enter_context(Server(disk, "--stripe", stripe, *scenario.serve_options)))
    return servers


def build_world(
    scenario: Scenario, folder: Path, tuning: list[str], stack: ExitStack
) -> tuple[World, dict[str, str]]:
    """A region with its domains and no clients, and the name by which each host reaches it."""
    path = folder / "region.disk"
    options = ["--stripes", max(1, scenario.servers), *scenario.init_options]
    options += ["--mirrors", 3] * scenario.mirrored
    domains, mib = scenario.idle_domains + SPARE_DOMAINS, ROOMY_MIB if scenario.streams else SMALL_MIB
    format_region(path, scenario.dead_after_ms, *options, domains=domains, mib=mib)
    cluster = Cluster(path, scenario.round_trip_ms / 1000, stack) if scenario.mirrored else None
    servers = start_servers(scenario, path, stack)
    ports = [server.port for server in servers]
    region = cluster.url if cluster else url(ports) if servers else str(path)
    links = {
        host: stack.enter_context(closing(Link(ports, scenario.round_trip_ms / 1000)))
        for host in ROLES
        if servers and scenario.proxied and (host != STEADY_HOST or scenario.round_trip_ms)
    }
    reached_by = {host: url(links[host].ports) if host in links else region for host in ROLES}

    recorder = Recorder(folder / "conductor.jsonl", "conductor", STEADY_HOST)
    stack.enter_context(recorder.noting_stalls())  # The proxies run in this process.
    proxied_hosts = list(ROLES) if cluster else list(links)
    recorder.note("scenario", back_end=scenario.back_end(), proxied_hosts=proxied_hosts, **asdict(scenario))
    fleet = stack.enter_context(Fleet([], folder, recorder, tuning + ["--streams"] * scenario.streams))
    fleet.chore("prepare", region)
    links.pop(STEADY_HOST, None)
    if cluster:
        cluster.back_up()
    dead_after, brief = scenario.dead_after_ms / 1000, scenario.calm or scenario.patient
    world = World(region, fleet, recorder, dead_after, servers, links, path, cluster, scenario.calm, brief)
    return world, reached_by


def keep_rows_waiting(world: World) -> None:
    """Two commands pass the hot column between them, and leave no gap."""
    words = "run", "--host", STEADY_HOST, "--wait", 10, world.region, COLUMNS[0], "--", "sleep", 0.12
    with ThreadPoolExecutor(2) as holders:
        list(holders.map(lambda _: run_command(*words), range(4)))


def has_offers(folder: Path, world: World) -> bool:
    """On memory a steward comes only for rows that other holders keep waiting, so this sees to that."""
    if any(re.search(rb'"offered":[1-9]', path.read_bytes()) for path in folder.glob("*.jsonl")):
        return True
    if not world.servers and not world.cluster:
        keep_rows_waiting(world)
    return False


def run_scenario(
    scenario: Scenario, folder: Path, wanted: list[str], seconds: float, tuning: list[str]
) -> None:
    """Every fault strikes once, and then again in rounds until `seconds` have passed."""
    with ExitStack() as stack:
        if scenario.busy:
            stack.enter_context(busy_host())
        world, reached_by = build_world(scenario, folder, tuning, stack)
        members = [Member(host, role, reached_by[host]) for host in ROLES for role in ROLES[host]]
        members[0].lease_ms = LONGER_LEASE * scenario.dead_after_ms
        world.fleet.members = members + [Member(STEADY_HOST, "pulse", world.region)] * scenario.calm
        faults = among(scenario.faults(), wanted)
        end = time.monotonic() + seconds
        while True:
            for fault in random.sample(faults, len(faults)):
                world.fleet.await_joined([world.some_member()])
                strike(world, fault)
            world.fleet.await_joined(world.fleet.members)
            if not scenario.calm:
                world.fleet.chore("reclaim", reached_by[STEADY_HOST])
                world.fleet.chore("sweep", world.region)
            if time.monotonic() > end:
                break
        if scenario.streams:
            await_condition(partial(has_offers, folder, world), "a row to be offered")
        world.fleet.stop()
        world.fleet.finish(world.region)
    remove_disks(folder)


def run_idle_scenario(scenario: Scenario, folder: Path, seconds: float) -> None:
    with ExitStack() as stack:
        world, reached_by = build_world(scenario, folder, [], stack)
        end = time.monotonic() + seconds
        while True:
            world.fleet.chore("idle", reached_by[STEADY_HOST])
            if time.monotonic() > end:
                break
    remove_disks(folder)


def remove_disks(folder: Path) -> None:
    for disk in [*folder.glob("stripe-*"), *folder.glob("mirror-*")]:
        if disk.suffix != ".log":
            disk.unlink()
