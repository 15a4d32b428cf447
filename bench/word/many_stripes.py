#!/usr/bin/env python3
"""Shows what a machine pays for its stripes. Three servers, with four cores each, idle and then take rows.

It prints a line for each number of stripes. The figures are for one server with its stewards, but a row's
processor time is that of all three. It needs 16 cores or more.
"""
import argparse
import json
import os
import secrets
import socket
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

MIRRORS, CORES_OF_A_SERVER = 3, 4
IDLE_S, WARM_UP_S = 2, 1


def reserve_port(stack: ExitStack) -> int:
    held = stack.enter_context(socket.socket())
    held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    held.bind(("127.0.0.1", 0))
    return int(held.getsockname()[1])


def on_cores(cores: list[int], *command: object) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]


class Servers:
    def __init__(self, fablock: Path, folder: Path, url: str, stack: ExitStack) -> None:
        self.files = [folder / f"mirror{number}" for number in range(MIRRORS)]
        self.processes = []
        cores = sorted(os.sched_getaffinity(0))
        self.other_cores = cores[MIRRORS * CORES_OF_A_SERVER:]
        for number, file in enumerate(self.files):
            own = cores[number * CORES_OF_A_SERVER:][:CORES_OF_A_SERVER]
            command = on_cores(own, fablock, "serve", file, "--mirror", number, "--cluster", url)
            log = stack.enter_context(open(f"{file}.log", "w"))
            self.processes.append(stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log)))
            stack.callback(self.processes[-1].kill)

    def family(self) -> list[Path]:
        parents = [Path(f"/proc/{process.pid}") for process in self.processes]
        lists = [file for parent in parents for file in parent.glob("task/*/children")]
        return parents + [Path("/proc", child) for file in lists for child in file.read_text().split()]

    def processor_s(self) -> float:
        fields = [(process / "stat").read_text().rpartition(")")[2].split() for process in self.family()]
        return sum(int(its[11]) + int(its[12]) for its in fields) / os.sysconf("SC_CLK_TCK")

    def size(self) -> str:
        lines = [line for process in self.family() for line in (process / "status").read_text().splitlines()]
        kib = sum(int(line.split()[1]) for line in lines if line.startswith("RssAnon"))
        threads = sum(int(line.split()[1]) for line in lines if line.startswith("Threads"))
        disk = sum(file.stat().st_blocks for file in self.files) * 512
        return f"{threads // MIRRORS} threads, {kib // MIRRORS >> 10} MiB, {disk // MIRRORS >> 20} on disk"

    def cores_used(self, seconds: float) -> float:
        before = self.processor_s()
        time.sleep(seconds)
        return (self.processor_s() - before) / seconds


def await_rows(fablock: Path, url: str, size: int) -> None:
    """Each peer adds 8 bytes to the first column as it comes to the start."""
    while len(subprocess.run([fablock, "cat", url, "column/0"], capture_output=True).stdout) < size:
        time.sleep(0.3)


def measure(options: argparse.Namespace, stripes: int, stack: ExitStack) -> str:
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.folder)))
    (folder / "secret").touch(0o600)
    (folder / "secret").write_text(secrets.token_hex(32))
    os.environ.update(FABLOCK_SECRET_FILE=str(folder / "secret"), XDG_STATE_HOME=str(folder))
    groups = range(stripes if options.port_for_each else 1)
    addresses = [[f"127.0.0.1:{reserve_port(stack)}" for _ in range(MIRRORS)] for _ in groups]
    url = "tcp://" + ",".join(map("+".join, addresses))
    fablock = options.bin / "fablock"
    shape = f"--stripes {stripes} --peers {options.peers} --domains {options.columns + 2}"
    subprocess.run([fablock, "init", folder / "mirror0", "--mirrors", "3", "--profile", "free",
                    "--dead-after-ms", "5000", "--size", options.size, *shape.split()], check=True)

    began = time.monotonic()
    servers = Servers(fablock, folder, url, stack)
    while subprocess.run([fablock, "ls", url], capture_output=True).returncode != 0:
        time.sleep(0.05)
    started_s = time.monotonic() - began
    time.sleep(IDLE_S + 1)
    idle = f"{servers.cores_used(IDLE_S) / MIRRORS:.3f} cores, {servers.size()}"

    flags = (f"--api submit --json --dead-after-ms 5000 --peers {options.peers} --domains {options.columns} "
             f"--rate {options.rate} --seconds {options.seconds} --warm-up {WARM_UP_S}")
    bench = on_cores(servers.other_cores, options.bin / "fablock-bench", "--fabric", url, *flags.split())
    subprocess.run([*bench, "--prepare"], check=True, stdout=subprocess.DEVNULL)
    time.sleep(options.rest)
    ready = servers.size()
    bench += ["--part", "0/1"]
    with subprocess.Popen(bench, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as load:
        await_rows(fablock, url, 8 * options.peers)
        time.sleep(WARM_UP_S + 1.5)
        row_us = servers.cores_used(options.seconds - 2.5) / options.rate * 1e6
        loaded = servers.size()
        report = json.loads(load.communicate()[0].splitlines()[-1])
    return (f"{stripes} stripes: start {started_s:.2f} s; idle {idle}; ready {ready}; loaded {loaded}; "
            f"{row_us:.2f} us a row, {report['appends_per_s']:.0f}/s, "
            f"p50 {report['commit_p50_us'] / 1000:.1f} ms, p99 {report['commit_p99_us'] / 1000:.1f}, "
            f"{report['violations']} violations")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stripes", type=int, nargs="+")
    parser.add_argument("--bin", type=Path, default=Path("build/bin"))
    parser.add_argument("--folder", default="/var/tmp", help="on a real disk")
    parser.add_argument("--port-for-each", action="store_true", help="as releases before 0.6 need")
    parser.add_argument("--size", default="1T")
    parser.add_argument("--peers", type=int, default=32)
    parser.add_argument("--columns", type=int, default=16384)
    parser.add_argument("--rate", type=int, default=500_000)
    parser.add_argument("--seconds", type=float, default=7)
    parser.add_argument("--rest", type=float, default=5, help="seconds before the load")
    options = parser.parse_args()
    for stripes in options.stripes:
        with ExitStack() as stack:
            print(measure(options, stripes, stack), flush=True)


if __name__ == "__main__":
    main()
