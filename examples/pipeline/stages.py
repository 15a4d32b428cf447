"""The two stages of a pipeline. Kill either at any moment and start it again: each sale is counted once.

    stages.py ingest REGION FILE    copies one partition of the upstream log into the dataset `sales`
    stages.py roll-up REGION        follows `sales`, and adds what each shop has sold to the dataset `totals`

Neither has any state of its own, or any code for recovery. stages.cpp is the same in C++.
"""

import codecs
import contextlib
import itertools
import re
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import fablock

SALE = re.compile(rb"\s*([-+]?\d+)\s+([-+]?\d+)\s+([-+]?\d+)\s*")  # Its number, its shop and its cents.
BURST = 2000
MOST_LAG = 10_000  # Far fewer rows than `sales` keeps, so none is dropped before it has been rolled up.


def sale_in(line: bytes) -> tuple[int, ...]:
    match = SALE.fullmatch(line.removeprefix(codecs.BOM_UTF8))
    if not match:
        sys.exit(f"not a sale: {line!r}")
    return tuple(map(int, match.groups()))


def lines_of(log: BinaryIO, offset: int) -> Iterator[tuple[bytes, int]]:
    """The whole lines from there on that are not blank, each with the place where it ends."""
    with open(log.fileno(), "rb", closefd=False) as fresh:  # An older buffer may have another log's bytes.
        fresh.seek(offset)
        while (line := fresh.readline()).endswith(b"\n"):
            offset += len(line)
            if line.strip():
                yield line, offset


def first_sale(log: BinaryIO) -> int | None:
    return next((sale_in(line)[0] for line, _ in lines_of(log, 0)), None)


def keep_if_new(partition: Path, logs: dict[int, BinaryIO]) -> None:
    """An open file can still be read after the next rotation. It counts once it has a sale, since until then
    its writer may go on with the one before."""
    present = partition.open("rb")
    if (first := first_sale(present)) is None or logs.setdefault(first, present) is not present:
        present.close()


def copy_oldest(table: fablock.Table, partition: Path, logs: dict[int, BinaryIO]) -> None:
    """Returns once that log has been rotated. The offset is a place in the log that starts with its sale."""
    first, log = next(iter(logs.items()))
    sales, totals = table.dataset("sales"), table.dataset("totals")
    source = sales.source(f"{partition.name}@{first}")
    offset = source.offset
    while True:
        with contextlib.suppress(FileNotFoundError):
            keep_if_new(partition, logs)
        lines = list(itertools.islice(lines_of(log, offset), BURST))
        if first_sale(log) != first or (len(logs) > 1 and not lines):
            logs.pop(first).close()
            return
        if not lines or sales.bounds()[1] - totals.sources().get("roll-up", 0) > MOST_LAG:
            time.sleep(0.01)
            continue
        for line, offset in lines:
            source.submit(sale_in(line), offset=offset)
        table.flush()


def ingest(table: fablock.Table, partition: Path) -> None:
    logs: dict[int, BinaryIO] = {}  # By their first sales, oldest first.
    while True:
        keep_if_new(partition, logs)
        while logs:
            copy_oldest(table, partition, logs)
        time.sleep(0.01)


def roll_up(table: fablock.Table) -> None:
    """The offset is the number of the next row of `sales`."""
    import pyarrow  # Only this stage needs it.

    source = table.dataset("totals").source("roll-up")
    follower = table.follow({"sales": source.offset})
    while True:
        new = follower.read()["sales"]
        assert isinstance(new, fablock.Snapshot)
        sums = pyarrow.table(new).group_by("shop").aggregate([("cents", "count"), ("cents", "sum")])
        rows = pyarrow.table({"shop": sums["shop"], "sales": sums["cents_count"], "cents": sums["cents_sum"]})
        source.append(rows, offset=new.stop)


if __name__ == "__main__":
    if len(sys.argv) == 4 and sys.argv[1] == "ingest":
        ingest(fablock.Table(sys.argv[2]), Path(sys.argv[3]))
    if len(sys.argv) == 3 and sys.argv[1] == "roll-up":
        roll_up(fablock.Table(sys.argv[2]))
    sys.exit(__doc__)
