"""`report.py REGION` queries both of the pipeline's datasets with DuckDB, twice a second."""

import sys
import time

import duckdb

import fablock


def report(table: fablock.Table) -> str:
    database = duckdb.connect()
    database.register("totals", table.dataset("totals").snapshot())
    with table.dataset("sales").snapshot(hold=60) as sales:  # Retention leaves these rows alone meanwhile.
        database.register("sales", sales)
        [(kept, largest)] = database.sql("select count(*), max(cents) from sales").fetchall()
    [(count, cents)] = database.sql("select sum(sales), sum(cents) from totals").fetchall()
    return f"{count or 0} sales for {cents or 0} cents. The largest of the last {kept} was {largest or 0}."


if __name__ == "__main__":
    with fablock.Table(sys.argv[1]) as opened:
        while True:
            print(report(opened), flush=True)
            time.sleep(0.5)
