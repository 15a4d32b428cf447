"""The domains that the clients share, and where the programs are. The names match client/workload.hpp."""

import json
import os
import subprocess
import sys
import uuid
from pathlib import Path
from typing import Any

LEDGERS = [f"ledger/{index}" for index in range(4)]
COLUMNS = [f"column/{index}" for index in range(4)]
ACCOUNTS = ["account/0", "account/1"]
COLUMN_BYTES = 1 << 18  # Before any growth.
KEPT = [f"kept/{index}" for index in range(8)]  # Held by a peer that is about to be revoked.
IDLE = "idle/"  # The same, but nobody asks for these afterwards.
SPARE_DOMAINS = 64  # Room for all but the idle domains.
BLOCK_OFFSET = 40
BLOCK_WORDS = 24

BURST_PERIOD = 0.025  # Bursts of submits begin at each multiple of this.
LONGER_LEASE = 2  # One client's, in units of dead_after. Some pauses are shorter, and some longer.
USUAL_TIMEOUT = 2.0
PATIENCE = 60.0  # Anything slower counts as stuck, however busy the machine.
LIMIT_WHEN_BUSY = 20 * 10**9  # It stands for every limit in real time, in nanoseconds.
BEAT = 12_500_000  # The longest time between a peer's heartbeats, in nanoseconds.
START_AGAIN = 75  # A client's exit status, if it could not join or came too late.
STEADY_HOST = "steady"  # Its link is never cut, and it is never fenced.
OTHER_HOSTS = ["alpha", "beta", "gamma"]


def program(name: str) -> str:
    return str(Path(os.environ["FABLOCK_AUDIT_BUILD"], "bin", name))


def command(*words: object) -> list[str]:
    return [program("fablock"), *map(str, words)]


def run_command(*words: object, **options: Any) -> subprocess.CompletedProcess[str]:
    return subprocess.run(command(*words), capture_output=True, text=True, timeout=PATIENCE, **options)


def revoked_processes(report: str) -> list[list[object]]:
    """The host and process of each life whose revocation `fablock revoke --json` calls complete."""
    revocations = json.loads(report)["revocations"] if report else []
    return [[each["host"], each["pid"]] for each in revocations if each["complete"]]


def state(pid: int) -> str:
    """The kernel's letter for a process or thread: T if it is stopped, and Z or X if it has ended."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0]
    except (FileNotFoundError, ProcessLookupError):
        return "X"


def client_command(role: str, region: str, host: str, folder: Path) -> list[str]:
    """Starts a client with a new record in `folder`."""
    record = folder / f"{host}-{uuid.uuid4().hex[:8]}.jsonl"
    common = [region, "--record", str(record), "--host", host]
    if role in ("c++", "c"):
        return [program("fablock-audit-client"), *common, "--interface", role]
    return [sys.executable, "-B", "-m", "audit.clients", role, *common]
