"""Measures what idle and waiting peers cost, by path and through a word server on loopback.

It needs build/bin on PATH and build/python on PYTHONPATH. The time is the scheduler's, for all of a peer's
threads and processes.
"""

import re
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

SETTLING_S, MEASURING_S = 3, 8


def nanoseconds_run(pid: int) -> int:
    tasks = list(Path(f"/proc/{pid}/task").iterdir())
    children = [int(child) for task in tasks for child in (task / "children").read_text().split()]
    own = sum(int((task / "schedstat").read_text().split()[0]) for task in tasks)
    return own + sum(map(nanoseconds_run, children))


def start(stack: ExitStack, *command: str) -> subprocess.Popen[str]:
    process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
    stack.callback(process.terminate)
    time.sleep(0.4)
    return process


def start_peers(stack: ExitStack, region: str) -> dict[str, int]:
    def python(lease: float | None, then: str) -> list[str]:
        code = f"import fablock, time; t = fablock.Table({region!r}, lease={lease}); {then}"
        return [sys.executable, "-c", code]

    commands = {
        "`fablock run`, holding": ["fablock", "run", region, "leader", "--", "sleep", "600"],
        "`fablock run`, waiting": ["fablock", "run", region, "leader", "--", "true"],
        "an idle peer": python(None, "time.sleep(600)"),
        "a standby with a 10 s lease": python(10, "t.lock('leader')"),
    }
    return {name: start(stack, *command).pid for name, command in commands.items()}


def main() -> None:
    with ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory())
        peers: dict[str, int] = {}
        for way in ("path", "tcp"):
            region = f"{folder}/{way}"
            subprocess.run(["fablock", "init", region], check=True, stdout=subprocess.DEVNULL)
            if way == "tcp":
                server = start(stack, "fablock", "serve", region, "--listen", "127.0.0.1:0", "--memory")
                assert server.stdout
                region = re.findall(r"tcp://[\d.:]+\d", server.stdout.readline())[0]
            peers |= {f"{way}, {name}": pid for name, pid in start_peers(stack, region).items()}
        time.sleep(SETTLING_S)
        before = {name: nanoseconds_run(pid) for name, pid in peers.items()}
        time.sleep(MEASURING_S)
        for name, pid in peers.items():
            print(f"{name}: {(nanoseconds_run(pid) - before[name]) / MEASURING_S / 1e9:.3%} of a core")


if __name__ == "__main__":
    main()
