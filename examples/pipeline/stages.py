"""The two stages of a pipeline. Kill either at any moment and start it again: each sale is counted once.

    stages.py ingest REGION FILE    copies one partition of the upstream log into the dataset `sales`
    stages.py roll-up REGION        follows `sales`, and adds what each shop has sold to the dataset `totals`

Neither has any state of its own, or any code for recovery. stages.cpp is the same in C++.
"""

import itertools
import sys
import time
from pathlib import Path

import fablock

BURST = 2000
MOST_LAG = 10_000  # Far fewer rows than `sales` keeps, so none is dropped before it has been rolled up.


def ingest(table: fablock.Table, partition: str) -> None:
    """Each line is a sale's number, its shop and its cents. The offset is a place in the file."""
    sales, totals = table.dataset("sales"), table.dataset("totals")
    source = sales.source(Path(partition).name)
    offset = source.offset
    with open(partition, "rb") as log:
        while True:
            log.seek(offset)
            lines = list(itertools.takewhile(lambda line: line.endswith(b"\n"), itertools.islice(log, BURST)))
            if not lines or sales.bounds()[1] - totals.sources().get("roll-up", 0) > MOST_LAG:
                time.sleep(0.01)
                continue
            for line in lines:
                offset += len(line)
                source.submit(tuple(map(int, line.split())), offset=offset)
            table.flush()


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
        ingest(fablock.Table(sys.argv[2]), sys.argv[3])
    if len(sys.argv) == 3 and sys.argv[1] == "roll-up":
        roll_up(fablock.Table(sys.argv[2]))
    sys.exit(__doc__)
