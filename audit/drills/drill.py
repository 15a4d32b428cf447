"""What every drill starts from."""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import fablock

from audit.faults.server import format_region
from audit.record import Recorder, error_name
from audit.workload import PATIENCE, run_command

NEVER_DEAD_MS = 600_000  # No pause of a busy machine is this long.


def outcome(action: Callable[[], object]) -> object:
    """What the action gives, or the name of its error."""
    try:
        return action()
    except fablock.Error as error:
        return error_name(error)


def eventually(
    action: Callable[[], object],
    patience: float = PATIENCE / 3,
    passing: tuple[str, ...] = ("revoked", "unavailable", "refused", "timeout"),
) -> object:
    """Repeats an action while the peer is rejoining or the server is away."""
    deadline = time.monotonic() + patience
    while (result := outcome(action)) in passing:
        if time.monotonic() > deadline:
            break
        time.sleep(0.02)
    return result


def refusal(table: fablock.Table) -> object:
    """Locks until the peer has found out that its server is wrong, or is granted the lock after all."""
    return eventually(lambda: visit(table), passing=("revoked", "unavailable", "timeout"))


def visit(table: fablock.Table, name: str = "job", timeout: float = 1.0) -> tuple[int, bool]:
    """Locks and unlocks, and gives the grant's epoch and dirty notice."""
    with table.lock(name, timeout) as guard:
        return guard.epoch, guard.dirty


def visit_as_newcomer(region: object, *options: object) -> subprocess.CompletedProcess[str]:
    return run_command("run", *options, region, "job", "--", "sh", "-c", "echo $FABLOCK_EPOCH $FABLOCK_DIRTY")


def start_script(region: Path | str, script: str) -> subprocess.Popen[str]:
    prelude = "import ctypes, fablock, signal, sys\ntable = fablock.Table(sys.argv[1])\n"
    words = [sys.executable, "-B", "-c", prelude + script, str(region)]
    return subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


@dataclass
class Drill:
    promise: str
    folder: Path
    recorder: Recorder

    def region(self, name: str, dead_after_ms: int, *options: object) -> Path:
        path = self.folder / f"{name}.disk"
        format_region(path, dead_after_ms, *options)
        return path

    def expect(self, step: str, result: object, *expected: object) -> None:
        """Records a step, with the results that the manual allows."""
        self.recorder.note("drill", promise=self.promise, step=step, result=result, expected=expected)


def stop_run(front: int, keeper: int) -> list[int]:
    """Stops the processes of a `fablock run`, and gives them from the keeper up. Each would continue its
    child, and so is stopped before it."""
    def fields(pid: int) -> list[str]:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()

    processes = [keeper, int(fields(keeper)[1]), front]
    for pid in reversed(processes):
        os.kill(pid, signal.SIGSTOP)
        while fields(pid)[0] not in "TZ":
            time.sleep(0.001)
    return processes
