"""One word server beside one Valkey server, on loopback."""

import itertools
import os
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager

from .runs import BUILD, EFFORT, Report, Runner, bench, run
from .tables import RATE_AND_WAITS, figure, markdown, rate_and_waits, spread

SERVER = shutil.which(os.environ.get("VALKEY_SERVER", "valkey-server"))
CONTESTANTS = (("fablock", "submit"), ("Valkey", "lock"), ("Valkey", "submit"), ("Valkey", "xadd"))
# 256 rows are in flight under Valkey's lock.
SHAPE = "--peers 8 --seconds 3"
WORKERS = "32"
OVERLOAD = "--rate 3e6"


@contextmanager
def valkey_server(folder: str, durable: bool) -> Iterator[str]:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = str(probe.getsockname()[1])
    disk = "--appendonly yes --appendfsync always --auto-aof-rewrite-percentage 0".split() if durable else []
    command = [str(SERVER), "--bind", "127.0.0.1", "--port", port, "--dir", folder, "--save", "", *disk]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as server:
        try:
            yield f"127.0.0.1:{port}"
        finally:
            server.kill()


def measure(system: str, api: str, durable: bool, flags: str, seed: int) -> Report:
    with tempfile.TemporaryDirectory(dir=BUILD if durable else "/dev/shm") as folder:
        if system == "fablock":
            where = f"--fabric tcp --directory {folder} --dead-after-ms 500 {'--durable' if durable else ''}"
            return bench("fablock", f"{where} --api {api} {SHAPE} {flags}", seed)
        with valkey_server(folder, durable) as address:
            return run(str(BUILD / "bin/fablock-valkey"), "--shards", address, "--api", api,
                       "--workers", WORKERS, "--seed", str(seed), *f"{SHAPE} {flags}".split())


def valkey(_: Runner) -> str:
    """One server on loopback, beside Valkey. It needs valkey-server, or $VALKEY_SERVER."""
    if SERVER is None:
        return "Valkey was left out: no valkey-server is on the path, and $VALKEY_SERVER names none."
    loads = {
        "Memory, uniform, overload": (False, f"{OVERLOAD} --zipf 0"),
        "Memory, Zipf 0.99, overload": (False, OVERLOAD),
        "Disk, uniform, overload": (True, f"{OVERLOAD} --zipf 0"),
        "Disk, Zipf 0.99, overload": (True, OVERLOAD),
        "Disk, uniform, 20,000/s": (True, "--rate 20000 --zipf 0"),
    }
    reports: dict[tuple[str, str, str], list[Report]] = {}
    for seed, title, (system, api) in itertools.product(EFFORT.seeds, loads, CONTESTANTS):
        reports.setdefault((title, system, api), []).append(measure(system, api, *loads[title], seed))
    rows = [
        [*names, *rate_and_waits(runs), spread(figure(runs, "cpu_us_per_append"))]
        for names, runs in reports.items()
    ]
    return markdown(["Load", "System", "Call", *RATE_AND_WAITS, "Client's time (µs an append)"], rows)
