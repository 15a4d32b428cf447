"""The load and its faults, on each back end of one machine."""

import random
import time
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path

from audit.faults import schedule
from audit.faults.fleet import Fleet, Member
from audit.faults.link import Link
from audit.faults.schedule import Fault, World, strike
from audit.faults.server import Server, copy_disk, format_region, url
from audit.record import Recorder
from audit.workload import SPARE_DOMAINS, STEADY_HOST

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
    idle_domains: int = 64
    round_trip_ms: float = 0

    def back_end(self) -> str:
        return "servers" if self.servers else "direct" if "direct" in self.init_options else "mapped"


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
]

# No share of this `dead_after` fits into even a generous limit, so only prompt news passes.
IDLE_SCENARIOS = [
    Scenario("idle-mapped", LONGEST_DEAD_AFTER_MS),
    Scenario("idle-direct", LONGEST_DEAD_AFTER_MS, init_options=DIRECT),
    Scenario("idle-servers", LONGEST_DEAD_AFTER_MS, servers=2),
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
    format_region(path, scenario.dead_after_ms, *options, domains=scenario.idle_domains + SPARE_DOMAINS)
    servers = start_servers(scenario, path, stack)
    ports = [server.port for server in servers]
    region = url(ports) if servers else str(path)
    links = {
        host: stack.enter_context(closing(Link(ports, scenario.round_trip_ms / 1000)))
        for host in ROLES
        if servers and scenario.proxied and (host != STEADY_HOST or scenario.round_trip_ms)
    }
    reached_by = {host: url(links[host].ports) if host in links else region for host in ROLES}

    recorder = Recorder(folder / "conductor.jsonl", "conductor", STEADY_HOST)
    recorder.note("scenario", back_end=scenario.back_end())
    fleet = stack.enter_context(Fleet([], folder, recorder, tuning))
    fleet.chore("prepare", region)
    links.pop(STEADY_HOST, None)
    return World(region, fleet, recorder, scenario.dead_after_ms / 1000, servers, links, path), reached_by


def among(faults: list[Fault], wanted: list[str]) -> list[Fault]:
    return [fault for fault in faults if fault.__name__ in wanted]


def run_scenario(
    scenario: Scenario, folder: Path, wanted: list[str], seconds: float, tuning: list[str]
) -> None:
    """Every fault strikes once, and then again in rounds until `seconds` have passed."""
    with ExitStack() as stack:
        world, reached_by = build_world(scenario, folder, tuning, stack)
        world.fleet.members = [Member(host, role, reached_by[host]) for host in ROLES for role in ROLES[host]]
        faults = among(schedule.PEER_FAULTS + (schedule.NETWORK_FAULTS if world.links else []), wanted)
        end = time.monotonic() + seconds
        while True:
            for fault in random.sample(faults, len(faults)):
                world.fleet.await_joined([world.some_member()])
                strike(world, fault)
            world.fleet.await_joined(world.fleet.members)
            world.fleet.chore("reclaim", reached_by[STEADY_HOST])
            world.fleet.chore("sweep", world.region)
            if time.monotonic() > end:
                break
        world.fleet.stop()
        world.fleet.chore("finish", world.region)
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
    for disk in folder.glob("stripe-*"):
        if disk.suffix != ".log":
            disk.unlink()


def run_load(
    region: str,
    host: str,
    roles: list[str],
    folder: Path,
    wanted: list[str],
    seconds: float,
    tuning: list[str],
) -> None:
    """One machine's share of an audit across several. Faults beyond its own peers must come from outside."""
    recorder = Recorder(folder / f"conductor-{time.time_ns()}.jsonl", "conductor", host)
    with Fleet([Member(host, role, region) for role in roles], folder, recorder, tuning) as fleet:
        world = World(region, fleet, recorder, dead_after=0.2)
        faults = among([schedule.kill_peer, schedule.pause_peer, schedule.pause_host], wanted)
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            time.sleep(random.uniform(0, 6))
            if faults:
                strike(world, random.choice(faults))
        fleet.stop()


def run_chore(role: str, region: str, host: str, folder: Path, *options: str) -> None:
    recorder = Recorder(folder / f"conductor-{time.time_ns()}.jsonl", "conductor", host)
    with Fleet([], folder, recorder, []) as fleet:
        fleet.chore(role, region, host, *options)
