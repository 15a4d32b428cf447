"""Runs one measuring program at a time, within a time limit, and leaves nothing behind."""

import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Report = dict[str, Any]

ROOT = Path(__file__).parents[2]
BIN = Path(os.environ.get("FABLOCK_BIN", ROOT / "build/bin"))
MEMORY = Path("/dev/shm")


class NoFigure(Exception):
    """The run did not finish, or could not be made."""


class Violation(Exception):
    """The run found a wrong answer."""


def free_ports(count: int) -> int:
    """The first of so many in a row, below those that the kernel hands out."""
    for first in range(10000 + os.getpid() % 1000 * 16, 32000, count):
        with suppress(OSError):
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
            return first
    raise NoFigure("no free ports")


@dataclass(frozen=True)
class Trial:
    seed: int
    limit_s: float
    share: float  # Of each load's length.
    disk: Path
    log: Path | None

    def output(self, command: list[str], cores: int | None = None) -> str:
        began = time.monotonic()
        with subprocess.Popen([*self.pinning(cores), *command], stdout=subprocess.PIPE,
                              stderr=subprocess.PIPE, text=True, start_new_session=True) as process:
            try:
                output, errors = process.communicate(timeout=self.limit_s)
            except BaseException as stop:
                os.killpg(process.pid, signal.SIGKILL)
                phases = [line.strip() for line in process.communicate()[1].splitlines() if " s to " in line]
                if isinstance(stop, subprocess.TimeoutExpired):
                    raise NoFigure(", ".join([f"not done in {self.limit_s:g} s", *phases])) from None
                raise
        if self.log:
            with self.log.open("a") as log:
                entry = {"command": command, "wall_s": round(time.monotonic() - began, 1), "output": output}
                print(json.dumps(entry), file=log)
        if process.returncode == 1 and '"violations"' in output:
            raise Violation(f"{json.loads(output)['violations']} violations")
        if process.returncode != 0:
            raise NoFigure((errors.splitlines() or [f"exit status {process.returncode}"])[-1][-80:])
        return output

    @staticmethod
    def pinning(cores: int | None) -> list[str]:
        allowed = sorted(os.sched_getaffinity(0))
        return ["taskset", "-c", ",".join(map(str, allowed[:cores]))] if cores else []

    def load(self, seconds: float, warm_up: float = 1) -> list[str]:
        return [f"--seed={self.seed}", f"--seconds={seconds * self.share}",
                f"--warm-up={warm_up * self.share}"]

    def in_folder(self, parent: Path, command: list[str], cores: int | None = None) -> str:
        """The command's last word is the flag that takes the folder."""
        with tempfile.TemporaryDirectory(dir=parent, prefix="fablock-targets-") as folder:
            return self.output([*command, folder], cores)

    def bench(self, flags: str, seconds: float, cores: int | None = None, warm_up: float = 1) -> Report:
        command = [str(BIN / "fablock-bench"), "--json", "--progress", *flags.split(),
                   *self.load(seconds, warm_up), "--directory"]
        parent = self.disk if "--durable" in flags else MEMORY
        report: Report = json.loads(self.in_folder(parent, command, cores))
        return report

    def scale(self, flags: str) -> Report:
        command = [str(BIN / "fablock-scale"), *flags.split(), "--seed", str(self.seed), "--directory"]
        report: Report = json.loads(self.in_folder(MEMORY, command))
        return report

    def rival(self, layout: str, flags: str, seconds: float, cores: int | None = None) -> Report:
        """Three servers for each stripe on loopback, as scripts/machines starts them."""
        system = layout.split()[0].removeprefix("--")
        if not shutil.which(os.environ.get(f"{system.upper()}_SERVER", f"{system}-server")):
            raise NoFigure(f"no {system}-server")
        with tempfile.TemporaryDirectory(dir=self.disk, prefix="fablock-targets-") as folder:
            options = [*layout.split(), "--kit", f"{folder}/kit", "--data", folder, "--servers", "127.0.0.1",
                       "--index", "0", "--hosts", "1", "--port", str(free_ports(32))]
            machines = str(ROOT / "scripts/machines")
            try:
                for step in "pack", "fresh", "serve":
                    self.output([machines, step, *options], cores)
                load = [machines, "load", *options, "--", *flags.split(), *self.load(seconds)]
                report: Report = json.loads(self.output(load, cores))
                return report
            finally:
                self.output([machines, "stop", *options])
