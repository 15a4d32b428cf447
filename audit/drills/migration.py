"""A region that the released programs wrote."""

import os
import random
import signal
import subprocess
import tarfile
import time
from contextlib import closing
from pathlib import Path

import fablock

from audit.drills.drill import NEVER_DEAD_MS, Drill, outcome, visit
from audit.faults.server import Server, url
from audit.workload import PATIENCE, command, run_command

# Written by the released programs. tests/cli/regions/make says what is in it.
VERSION_1 = Path(__file__).parents[2] / "tests/cli/regions/v1.tar.gz"
ITS_ROWS = {"clean": "first\nsecond\n", "dirty": "kept\n", "owned": "before\n"}
ITS_EPOCHS = {"clean": 2, "dirty": 2, "owned": 5}
VERSION_AT = (2 << 20) + 8  # Word 1 of the header, behind the file's control plane.
INTERRUPTIONS = 12


def unpack(drill: Drill, name: str) -> Path:
    with tarfile.open(VERSION_1) as archive:
        archive.extract("region", drill.folder / name)
    return drill.folder / name / "region"


def open_version_1(drill: Drill, region: str) -> None:
    def contents() -> dict[str, str]:
        return {name: run_command("cat", region, name).stdout for name in ITS_ROWS}

    drill.expect(f"{region}: the rows, before any peer", contents(), ITS_ROWS)
    with fablock.Table(region, lease=NEVER_DEAD_MS / 1000) as table:
        for name, old_epoch in ITS_EPOCHS.items():
            epoch, dirty = visit(table, name, PATIENCE)
            drill.expect(f"{name}: higher, dirty", [epoch > old_epoch, dirty], [True, name != "clean"])
            table.column(name).submit(b"new\n").wait(PATIENCE)
        drill.expect("a deleted domain", outcome(lambda: table.find("deleted").name), "not_found")
    drill.expect("the rows afterwards", contents(), {name: rows + "new\n" for name, rows in ITS_ROWS.items()})
    drill.expect("fablock check", run_command("check", region).returncode, 0)


def version_1_opens_whole(drill: Drill) -> None:
    open_version_1(drill, str(unpack(drill, "old-mapped")))
    with closing(Server(unpack(drill, "old-served"))) as server:
        drill.expect("a server starts on it", server.start(), True)
        open_version_1(drill, url([server.port]))


def version_of(region: Path) -> bytes:
    with region.open("rb", buffering=0) as file:
        return os.pread(file.fileno(), 8, VERSION_AT)


def interruptions_lose_nothing(drill: Drill) -> None:
    """Two peers open it at once. As soon as the migration begins one is killed, and the other stopped."""
    for trial in range(INTERRUPTIONS):
        region = unpack(drill, f"old-interrupted-{trial}")
        version, words = version_of(region), command("run", region, "new", "--", "true")
        killed, stopped = (subprocess.Popen(words, stderr=subprocess.DEVNULL) for _ in range(2))
        while version_of(region) == version and None in (killed.poll(), stopped.poll()):
            pass
        killed.kill()
        stopped.send_signal(signal.SIGSTOP)
        with subprocess.Popen(words, stderr=subprocess.DEVNULL):
            time.sleep(random.uniform(0, 0.2))
            stopped.send_signal(signal.SIGCONT)
        for process in (killed, stopped):
            process.wait(PATIENCE)
        open_version_1(drill, str(region))
