"""Four processes write sales to a dataset, one is killed, and pyarrow and DuckDB find the same totals."""

import itertools
import multiprocessing
import tempfile

import duckdb
import pyarrow as pa
import pyarrow.compute as pc

import fablock

SCHEMA = pa.schema([("till", pa.int32()), ("item", pa.string()), ("cents", pa.int64())])
ITEMS = ["pen", "ink", "pad"]
SALES, BATCH = 20_000, 1000


def sell(region: str, till: int) -> None:
    """Each till's n-th sale is for n cents. Till 0 sends batches until it is killed, and the others rows."""
    with fablock.Table(region) as table:
        sales = table.dataset("sales")
        if till == 0:
            for first in itertools.count(0, BATCH):
                cents = range(first, first + BATCH)
                batch = pa.record_batch([[0] * BATCH, [ITEMS[n % 3] for n in cents], cents], SCHEMA)
                sales.submit(batch).wait()
        for n in range(SALES):
            sales.submit((till, ITEMS[n % 3], n))
        table.flush()


def main(region: str) -> None:
    fablock.format(region, peers=8, domains=4, size=2**32, dead_after=10)
    sales = fablock.Table(region).dataset("sales", SCHEMA)
    tills = [multiprocessing.get_context("spawn").Process(target=sell, args=(region, n)) for n in range(4)]
    for process in tills:
        process.start()
    while pc.sum(pc.equal(pa.table(sales.snapshot(["till"]))["till"], 0), min_count=0).as_py() < SALES:
        sales.wait(sales.bounds()[1], timeout=60)
    tills[0].kill()
    for process in tills:
        process.join()

    snapshot = sales.snapshot()
    totals = duckdb.sql("select till, count(*), sum(cents) from snapshot group by 1 order by 1").fetchall()
    grouped = pa.table(snapshot).group_by("till").aggregate([("cents", "count"), ("cents", "sum")])
    assert totals == sorted((t["till"], t["cents_count"], t["cents_sum"]) for t in grouped.to_pylist())
    whole_batches = totals[0][1] // BATCH * BATCH
    assert totals == [(till, n, sum(range(n))) for till, n in enumerate([whole_batches, SALES, SALES, SALES])]
    print(*(f"till {till}: {count} sales, {cents} cents" for till, count, cents in totals), sep="\n")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        main(f"{folder}/region")
