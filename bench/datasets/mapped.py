"""Sums a column with pyarrow and DuckDB, from a dataset on `direct` and from a mapped Arrow file.

    scripts/setup-arrow && PYTHONPATH=build/python build-arrow/bin/python bench/datasets/mapped.py
"""

import statistics
import tempfile
import timeit
from collections.abc import Callable
from typing import Any

import duckdb
import numpy
import pyarrow as pa
import pyarrow.compute as pc

import fablock

ROWS, SINGLE_ROWS, BATCH = 8_000_000, 200_000, 65_536


def report(what: str, size: int, body: Callable[[], object]) -> None:
    print(f"{what:52}{size / statistics.median(timeit.repeat(body, number=1, repeat=5)) / 1e9:6.2f} GB/s")


def time_sums(source: str, events: Any, batches: Callable[[], Any]) -> None:
    def with_pyarrow() -> None:
        assert sum(pc.sum(batch["at"]).as_py() for batch in batches()) == ROWS * (ROWS - 1) // 2

    def with_duckdb() -> None:
        assert duckdb.from_arrow(batches()).sum('"at"').fetchall() == [(ROWS * (ROWS - 1) // 2,)]

    report(f"sum from {source}, pyarrow", events["at"].nbytes, with_pyarrow)
    report(f"sum from {source}, DuckDB", events["at"].nbytes, with_duckdb)


def main(folder: str) -> None:
    numbers = numpy.arange(ROWS)
    pages = pa.array(["/", "/basket", "/products/pens"]).take(numbers % 3)
    events = pa.table({"at": numbers, "user": (numbers % 100_003).astype("int32"), "amount": numbers / 4,
                       "page": pages, "paid": numbers % 3 == 0})
    fablock.format(f"{folder}/region", peers=2, domains=8, dead_after=60, backend="direct")
    table = fablock.Table(f"{folder}/region")
    names = iter(["a", "b", "c", "d", "e"])

    def write_file() -> None:
        with pa.ipc.new_file(f"{folder}/events.arrow", events.schema) as file:
            file.write_table(events, BATCH)

    def read_file() -> Any:
        return pa.ipc.open_file(pa.memory_map(f"{folder}/events.arrow")).read_all().select(["at"]).to_reader()

    def write_dataset() -> None:
        table.dataset(next(names), events.schema, 2**30).append(events)

    def read_dataset() -> Any:
        return pa.RecordBatchReader.from_stream(table.dataset("a").snapshot(["at"]))

    report("write a new Arrow file", events.nbytes, write_file)
    report("append to a new dataset", events.nbytes, write_dataset)
    time_sums("the mapped file", events, read_file)
    time_sums("the dataset", events, read_dataset)

    singly = table.dataset("singly", events.schema, 2**30)
    for name in "append", "submit":
        call = getattr(singly, name)
        seconds = timeit.timeit(lambda: call((1, 2, 0.5, "/basket", True)), number=SINGLE_ROWS)
        print(f"{name + ' one row':52}{seconds / SINGLE_ROWS * 1e6:6.2f} us")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir="/dev/shm") as temporary:
        main(temporary)
