"""Holds fablock to its promises, using only its public interfaces. docs/audit.md is the manual."""

import argparse
import gc
import os
import shutil
import signal
import socket
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, wait
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from pathlib import Path

from audit.drills.catalogue import DRILLS, run_drills
from audit.machines import Machine
from audit.promises import among_idlers, drilled, under_load
from audit.record import History
from audit.report import Report
from audit.scenarios import IDLE_SCENARIOS, SCENARIOS, Scenario, run_idle_scenario, run_scenario

PARTS = [scenario.name for scenario in SCENARIOS + IDLE_SCENARIOS] + ["drills"]
FAULTS = sorted({fault.__name__ for scenario in SCENARIOS for fault in scenario.faults()})
# Scenarios at one time. Most of their time goes on waiting, but on a small machine a busy one takes every
# core, and so would strike the peers of a calm one.
SIDE_BY_SIDE = 3 if len(os.sched_getaffinity(0)) > 4 else 1
LOAD_CLIENTS = ["c++", "c", "python", "command", "pulse"]


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/audit", description=__doc__)
    parser.add_argument("--build", help="use the programs in this folder as they are; must come first")
    parser.add_argument("--only", nargs="+", choices=PARTS, default=PARTS)
    parser.add_argument(
        "--faults",
        nargs="*",
        choices=FAULTS,
        default=FAULTS,
        metavar="FAULT",
        help=f"none, or some of: {', '.join(FAULTS)}",
    )
    parser.add_argument(
        "--seconds", type=float, default=0, help="repeat the faults for this long in each part"
    )
    parser.add_argument("--dead-after-ms", type=int, help="a small value revokes healthy peers all the time")
    parser.add_argument("--idle-domains", type=int, default=64, help="how many the survivors must sweep")
    parser.add_argument("--round-trip-ms", type=float, default=0, help="delay between peers and servers")
    # It catches a missed 250 ms or a slow failover. It is off because a busy machine misses them for no fault
    # of the product. Turn it on with a dozen idle cores. See journal/audit.md.
    parser.add_argument("--quiet-machine", action="store_true", help="also judge the limits in real time")
    parser.add_argument("--threads", type=int, default=2, help="in each C++ client")
    parser.add_argument("--rest-ms", type=int, default=20, help="between a C++ client's bursts of calls")
    parser.add_argument("--records", type=Path, help="keep the records in this folder")
    parser.add_argument(
        "--host", default=socket.gethostname(), help="this machine's label in the steps below"
    )

    steps = parser.add_subparsers(
        dest="step", title="steps of an audit across machines, which need --records"
    )
    for name, purpose in [
        ("prepare", "create the domains"),
        ("load", "run clients for --seconds"),
        ("reclaim", "time the taking of a revoked holder's domains"),
        ("sweep", "time the sweep of those that nobody asks for"),
        ("hold-kept", "hold domains for `reclaim --cut-off`, until this machine has been cut off"),
        ("hold-idle", "the same for `sweep --cut-off` and `snapshot --cut-off`"),
        ("idle", "reclaim and sweep among idle and paused peers; needs a long dead_after and no load"),
        ("snapshot", "freeze the server, which runs here, to see how far a sweep has come"),
        ("finish", "read everything, once the load has stopped"),
    ]:
        step = steps.add_parser(name, help=purpose)
        step.add_argument("region")
        if name == "prepare":
            step.add_argument("--hosts", nargs="+", required=True, help="those that will run `load`")
            step.add_argument("--calm", action="store_true", help="no peer is struck, so no life may end")
        if name == "load":
            step.add_argument("--busy", action="store_true", help="beside a busy program for each core")
            step.add_argument("--streams", action="store_true", help="mostly submit, to one hot column")
            step.add_argument(
                "--clients",
                nargs="+",
                choices=LOAD_CLIENTS,
                default=["c++", *LOAD_CLIENTS],
            )
        if name in ("reclaim", "sweep", "snapshot"):
            step.add_argument("--cut-off", action="store_true", help="the holder is on another machine")
        if name == "snapshot":
            step.add_argument("pid", help="the process that serves every stripe")
            step.add_argument("file", help="the file that it serves")
            step.add_argument("--after-ms", type=int, default=240, help="from the stop, or the revocation")
    steps.add_parser("check", help="judge every machine's records, gathered in one folder")
    parser.set_defaults(cut_off=False)
    given = parser.parse_args()
    if given.step and not given.records:
        parser.error(f"{given.step} needs --records")
    return given


def scratch_space() -> str | None:
    """Killing a server tells nothing about its disk, and waiting for one leaves less time for calls."""
    return "/dev/shm" if shutil.disk_usage("/dev/shm").free > 4 << 30 else None


def chosen(scenarios: list[Scenario], given: argparse.Namespace) -> list[Scenario]:
    return [
        replace(
            scenario,
            dead_after_ms=given.dead_after_ms or scenario.dead_after_ms,
            idle_domains=given.idle_domains,
            round_trip_ms=given.round_trip_ms,
        )
        for scenario in scenarios
        if scenario.name in given.only
    ]


def attempt(run: Callable[[Scenario, Path], None], scenario: Scenario, records: Path) -> str | None:
    """Gives what went wrong, if the scenario did not reach its end."""
    (folder := records / scenario.name).mkdir()
    try:
        run(scenario, folder)
    except (TimeoutError, RuntimeError) as error:
        return f"{scenario.name}: {error}"
    return None


def audit_this_machine(given: argparse.Namespace, records: Path, tuning: list[str], report: Report) -> None:
    loaded = partial(run_scenario, wanted=given.faults, seconds=given.seconds, tuning=tuning)
    idle = partial(run_idle_scenario, seconds=given.seconds)
    scenarios = chosen(SCENARIOS + IDLE_SCENARIOS, given)
    with ExitStack() as stack:
        pool = ProcessPoolExecutor(1 if given.quiet_machine else SIDE_BY_SIDE)
        stack.callback(pool.shutdown, cancel_futures=True)
        runs = [pool.submit(attempt, idle if each.idle else loaded, each, records) for each in scenarios]
        if given.quiet_machine:
            wait(runs)
        for scenario, run in zip(scenarios, runs):
            if failure := run.result():
                report.fail(failure)
            history = History(records / scenario.name)
            report.judge(scenario.name, history, among_idlers() if scenario.idle else under_load(history))
            del history
            gc.collect()
    if "drills" in given.only:
        run_drills(records / "drills")
        report.judge("drills", History(records / "drills"), [drilled(name) for name in DRILLS])


def take_step(given: argparse.Namespace, machine: Machine, tuning: list[str]) -> None:
    if given.step == "prepare":
        machine.prepare(given.hosts, given.calm)
    elif given.step == "load":
        tuning = tuning + ["--streams"] * given.streams
        machine.load(given.clients, given.faults, given.seconds, tuning, given.busy)
    elif given.step == "finish":
        machine.finish()
    else:
        options = ["--cut-off"] * given.cut_off
        if given.step == "snapshot":
            options += ["--snapshot", given.pid, given.file, str(given.after_ms / 1000)]
        machine.chore(given.step, *options)


def main() -> int:
    given = parse()
    gc.disable()  # Searching millions of calls for garbage would take most of the time.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))  # So that the clients are stopped.
    tuning = ["--threads", str(given.threads), "--rest-ms", str(given.rest_ms)]
    records = Path(given.records or tempfile.mkdtemp(prefix="fablock-audit-", dir=scratch_space())).resolve()
    records.mkdir(parents=True, exist_ok=True)
    os.environ["XDG_STATE_HOME"] = str(records / "state")  # A restore leaves a note there.
    report = Report(given.quiet_machine)
    if given.step == "check":
        history = History(records)
        interfaces = {client.interface for client in history.clients}
        idle = "idle" in interfaces and interfaces.isdisjoint(LOAD_CLIENTS)
        report.judge("machines", history, among_idlers() if idle else under_load(history))
    elif given.step:
        take_step(given, Machine(given.region, given.host, records), tuning)
    else:
        audit_this_machine(given, records, tuning, report)

    if not report.conclude(complete=given.only == PARTS and not given.step):
        print(f"The audit failed. Its records are in {records}")
        return 1
    if not given.records:
        shutil.rmtree(records)
    return 0


sys.exit(main())
