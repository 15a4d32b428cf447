"""Restores that are killed, and the file that a loss of power leaves."""

import base64
import json
import random
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path

import fablock

from audit.drills.drill import NEVER_DEAD_MS, Drill, visit, visit_as_newcomer
from audit.drills.servers import REFUSED
from audit.faults.server import Server, url
from audit.workload import PATIENCE, command, run_command

NAMES = [f"rows/{index}" for index in range(4)]
KILLS = 6
PAGE = 4096
BAD_REGION = 65

Row = tuple[str, int, bytes]  # Its column, position and content.


@dataclass
class Past:
    """All that was confirmed."""

    rows: set[Row] = field(default_factory=set)
    epoch: int = 0

    def extend(self, table: fablock.Table) -> None:
        for name in NAMES * 10:
            row = random.randbytes(random.randint(1, 600))
            self.rows.add((name, table.column(name).append(row, PATIENCE).position, row))
            self.epoch = visit(table, timeout=PATIENCE)[0]


def rows_in(region: str) -> set[Row]:
    return {
        (name, row["position"], base64.b64decode(row["base64"]))
        for name in NAMES
        for line in run_command("cat", "--json", "--skip-damaged", region, name).stdout.splitlines()
        if "base64" in (row := json.loads(line))
    }


def time_restore(region: str) -> float:
    began = time.monotonic()
    run_command("restore", region, check=True)
    return time.monotonic() - began


def interrupt_restores(drill: Drill, region: str, past: Past, usual_time: float, *options: str) -> None:
    """Between two of them, a newcomer is refused or gets a new epoch."""
    refused = REFUSED if region.startswith("tcp://") else BAD_REGION
    for _ in range(KILLS):
        with subprocess.Popen(command("restore", *options, region), stdout=subprocess.DEVNULL) as restore:
            time.sleep(random.uniform(0, usual_time))
            restore.kill()
        newcomer = visit_as_newcomer(region)
        drill.expect(f"{region}: a newcomer, who said {newcomer.stderr!r}", newcomer.returncode, 0, refused)
        if newcomer.returncode == 0:
            epoch = int(newcomer.stdout.split()[0])
            drill.expect(f"{region}: a new epoch after a killed restore", epoch > past.epoch, True)
            past.epoch = epoch


def restore_through_kills(drill: Drill, region: str, past: Past, usual_time: float, *options: str) -> None:
    interrupt_restores(drill, region, past, usual_time, *options)
    run_command("restore", *options, region, check=True)


def expect_a_fresh_start(drill: Drill, region: str, past: Past) -> None:
    with fablock.Table(region) as table:
        epoch, dirty = visit(table, timeout=PATIENCE)
        drill.expect(f"{region}: a new epoch, and dirty", [epoch > past.epoch, dirty], [True, True])
        for name in NAMES:
            last = max(position for column, position, _ in past.rows if column == name)
            position = table.column(name).append(b"row", PATIENCE).position
            drill.expect(f"{region}: a new position in {name}", position > last, True)


def kill_restores(drill: Drill, region: str) -> None:
    past = Past()
    with fablock.Table(region) as table:
        past.extend(table)
    restore_through_kills(drill, region, past, time_restore(region))
    drill.expect(f"{region}: every row, at its position", rows_in(region) == past.rows, True)
    drill.expect(f"{region}: faults", json.loads(run_command("check", "--json", region).stdout)["faults"], [])
    expect_a_fresh_start(drill, region, past)


def killed_restores_lose_nothing(drill: Drill) -> None:
    kill_restores(drill, str(drill.region("killed-restores", NEVER_DEAD_MS)))
    with Server(drill.region("killed-restores-served", NEVER_DEAD_MS)) as server:
        kill_restores(drill, url([server.port]))


def lose_power(path: Path, synced: bytes, latest: bytes) -> None:
    """Each page is as at the last sync or as at the end. A new inode stands for the machine's new boot id."""
    with (mixed := path.with_suffix(".mixed")).open("wb") as file:
        file.truncate(len(latest))
        for start in range(0, len(latest), PAGE):
            end = start + PAGE
            if (page := random.choice([synced, latest])[start:end]).strip(b"\0"):
                file.seek(start)
                file.write(page)
    mixed.replace(path)


def power_loss_repeats_nothing(drill: Drill) -> None:
    """A file that is opened by path may lose what came after its last peer closed it, and no more."""
    region, past = str(path := drill.region("powerless", NEVER_DEAD_MS)), Past()
    usual_time = time_restore(region)
    with fablock.Table(region) as table:
        past.extend(table)
    synced, safe = path.read_bytes(), set(past.rows)
    with fablock.Table(region) as table:
        past.extend(table)
        latest = path.read_bytes()
    lose_power(path, synced, latest)
    drill.expect("a newcomer after a power loss", visit_as_newcomer(region).returncode, BAD_REGION)
    interrupt_restores(drill, region, past, usual_time)
    mixed = path.read_bytes()
    if (first := run_command("restore", region)).returncode != 0:
        refusal = ["--accept-loss" in first.stderr, path.read_bytes() == mixed]
        drill.expect("a refused restore names the option, and changes nothing", refusal, [True, True])
        restore_through_kills(drill, region, past, usual_time, "--accept-loss")
    left = rows_in(region)
    drill.expect("the synced rows, and none made up", [safe <= left, left <= past.rows], [True, True])
    expect_a_fresh_start(drill, region, past)
