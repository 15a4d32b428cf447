#!/usr/bin/python3
"""Times the same calls through C++, C and Python.

Run it after scripts/build, with PYTHONPATH=build/python. It prints Markdown tables.
A call's time is that of its fastest batch, since the machine's noise is larger than the gaps to be measured.
"""

import argparse
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal

import fablock

BIN = Path(__file__).resolve().parents[2] / "build/bin"
BATCHES = 5  # In each round.
CALLS = [("lock", 0, 2000), ("append", 64, 2000), ("append", 65536, 20), ("submit", 64, 2000),
         ("submit", 65536, 20)]
THREADS_ROWS = 64_000
PATIENT = 60.0  # dead_after: a busy machine must not end the run.


def time_batch(call: str, calls: int, table: fablock.Table, row: bytes | bytearray) -> float:
    """Nanoseconds a call through Python. The call is as in time_calls.cpp."""
    column = table.column("timed")
    with table.lock("timed") as guard:
        guard.truncate()
    start = time.perf_counter_ns()
    if call != "lock":
        add = getattr(column, call)
        for _ in range(calls):
            add(row, 1.0)
    else:
        for _ in range(calls):
            with table.lock("timed", timeout=1.0):
                pass
    table.flush()
    return (time.perf_counter_ns() - start) / calls


def compare_languages(region: str, rounds: int, call: str, calls: int, row_bytes: int) -> str:
    cpp, c, frozen, mutable = list[float](), list[float](), list[float](), list[float]()
    row = b"x" * row_bytes
    command = [str(BIN / "time-calls"), region, str(BATCHES), str(calls), str(row_bytes), call]
    for _ in range(rounds):
        with fablock.Table(region) as table:
            for _ in range(2):  # To take the page faults of the new mapping.
                time_batch(call, calls, table, row)
            for _ in range(BATCHES):
                frozen.append(time_batch(call, calls, table, row))
                mutable.append(time_batch(call, calls, table, bytearray(row)))
        numbers = [float(word) for word in subprocess.check_output(command).split()]
        cpp += numbers[0::2]
        c += numbers[1::2]
    base = min(cpp)
    python = " | ".join(f"{(min(times) - base) / 1e3:+.2f}" for times in [frozen, mutable])
    return f"{base / 1e3:.2f} | {min(c) / base - 1:+.1%} | {python}"


def time_languages(region: str, rounds: int) -> None:
    print("| Profile | Call | C++, us | C | Python, us | Python with a `bytearray`, us |")
    print("|---|---|---|---|---|---|")
    profiles: list[Literal["free", "serial"]] = ["free", "serial"]
    for profile in profiles:
        for call, row_bytes, calls in CALLS:
            fablock.format(region, dead_after=PATIENT, profile=profile, overwrite=True)
            fablock.Table(region).domain("timed", size=2**21)
            title = f"{call} {row_bytes:,} bytes" if row_bytes else "lock and unlock"
            print(f"| `{profile}` | {title} | {compare_languages(region, rounds, call, calls, row_bytes)} |")


def rate_of_threads(table: fablock.Table, call: str, threads: int, shared: bool) -> float:
    """Thousands of rows a second."""
    def work(column: fablock.Column) -> None:
        add = getattr(column, call)
        for _ in range(THREADS_ROWS // threads):
            add(row)

    row = bytes(64)
    columns = [table.column(f"column{0 if shared else thread}") for thread in range(threads)]
    fablock.truncate_all(columns[:1] if shared else columns)
    start = time.perf_counter()
    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(work, columns))
    table.flush()
    return THREADS_ROWS / (time.perf_counter() - start) / 1e3


def time_threads(region: str, rounds: int) -> None:
    print("| Python, 1,000 rows/s | 1 thread | 16 on one column | 16 on a column each |")
    print("|---|---|---|---|")
    fablock.format(region, dead_after=PATIENT, overwrite=True)
    with fablock.Table(region) as table:
        for call in "append", "submit":
            rates = (
                max(rate_of_threads(table, call, *shape) for _ in range(rounds))
                for shape in [(1, True), (16, True), (16, False)]
            )
            print(f"| {call} | {' | '.join(f'{rate:.0f}' for rate in rates)} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=9)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        time_languages(f"{folder}/region", options.rounds)
        print()
        time_threads(f"{folder}/region", options.rounds)


if __name__ == "__main__":
    main()
