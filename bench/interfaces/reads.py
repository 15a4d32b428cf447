#!/usr/bin/python3
"""Times reading a column through C++, C, Python and the command, on the direct back end.

Run it after scripts/build, with PYTHONPATH=build/python. It prints a Markdown table of processor times, each
that of the fastest batch.
"""

import argparse
import resource
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator

from measure import BATCHES, BIN, PATIENT

import fablock


def processor_seconds() -> float:
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    return time.process_time() + children.ru_utime + children.ru_stime


def fastest(calls: int, call: Callable[[], object]) -> float:
    def batch() -> float:
        start = processor_seconds()
        for _ in range(calls):
            call()
        return (processor_seconds() - start) / calls

    return min(batch() for _ in range(BATCHES))


def time_reads(region: str, count: int, size: int) -> dict[str, float]:
    """Seconds to read a column of `count` rows in each way."""
    table = fablock.Table(region)
    name = f"{count}x{size}"
    column = table.column(name, count * (size + 64))
    for _ in range(count):
        column.submit(b"x" * size)
    table.flush()
    head, tail = column.bounds()

    def pieces() -> Iterator[fablock.Rows]:
        start = head
        while start < tail:
            rows = column.read(start, 2**20)
            start = rows.next
            yield rows

    def expect(found: int, wanted: int) -> None:
        if found != wanted:
            raise SystemExit(f"{name}: read {found} of {wanted}")

    def cat(*flags: str) -> None:
        subprocess.run([BIN / "fablock", "cat", *flags, region, name], stdout=subprocess.DEVNULL, check=True)

    calls = 1000 if count == 1 else 1
    cpp, c = map(float, subprocess.check_output([BIN / "time-reads", region, name, str(calls)]).split())
    return {
        "C++": cpp / 1e9,
        "C": c / 1e9,
        "Python": fastest(calls, lambda: expect(sum(map(len, pieces())), count)),
        "Python, iterating over the rows": fastest(
            calls, lambda: expect(sum(sum(map(len, rows)) for rows in pieces()), count * size)),
        "Python, all in one call": fastest(calls, lambda: expect(len(column.read()), count)),
        "`fablock cat`": fastest(1, cat),
        "`fablock cat --json`": fastest(1, lambda: cat("--json")),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mib", type=int, default=64, help="of rows in each column")
    total = parser.parse_args().mib * 2**20
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        region = f"{folder}/region"
        fablock.format(region, dead_after=PATIENT, backend="direct")
        one = time_reads(region, 1, 64)
        many = [time_reads(region, total // size, size) for size in (64, 1024, 65536)]
    print("| Through | One row, us | Rows of 64 B, GB/s | Of 1 KiB | Of 64 KiB |")
    print("|---|---|---|---|---|")
    for way, seconds in one.items():
        speeds = " | ".join(f"{total / times[way] / 1e9:.2f}" for times in many)
        print(f"| {way} | {seconds * 1e6:,.1f} | {speeds} |")


if __name__ == "__main__":
    main()
