"""Limits of bytes and of age, times of commit, and held snapshots."""

import asyncio
import math
import time

import fablock
import pytest
from conftest import PATIENCE, eventually
from fablock import aio, errors

SIZE = 2**14


def takes_a_lap(dataset):
    try:
        for _ in range(SIZE // 100):
            dataset.append((bytes(100),))
    except errors.ColumnFull as error:
        assert "holds a snapshot of the dataset 'events'" in str(error)
        return False
    return True


@pytest.fixture
def column(table):
    return fablock.Column(table.domain("rows", SIZE))


@pytest.fixture
def dataset(table):
    return table.dataset("events", {"body": "binary"}, SIZE)


def test_many_columns_get_their_limits_in_one_call(table, column, other):
    column.append(b"earlier")
    opened = table.columns(["new", "rows"], SIZE, bytes=4096, seconds=60)
    assert [each.retention() for each in opened] == [{"bytes": 4096, "seconds": 60}] * 2
    theirs = other.columns(["new", "rows", "plain"])
    assert [each.retention()["bytes"] for each in theirs] == [4096, 4096, None]
    with pytest.raises(errors.InvalidArgument, match="above zero"):
        table.columns(["bad"], bytes=0)


def test_a_full_column_takes_the_new_row(region, table, column, other):
    column.keep(bytes=2**40)
    assert fablock.Column(other.find("rows")).retention() == {"bytes": 2**40, "seconds": None}
    for number in range(3000):
        column.submit(b"%d" % number)
    table.flush()
    numbers = [int(row) for row in column.read()]
    most = SIZE // (24 if region.startswith("tcp:") else 64)
    assert most * 3 // 4 <= len(numbers) <= most and numbers == list(range(numbers[0], 3000))
    column.keep()
    with pytest.raises(errors.ColumnFull):
        column.append(bytes(SIZE // 2))


def test_old_rows_go_with_no_writer(column, dataset):
    column.append(b"row")
    dataset.append((b"row",))
    for either in column, dataset:
        either.keep(seconds=0.001)
    eventually(lambda: len(column.read()) == 0 and dataset.bounds() == (1, 1))


def test_rows_are_found_by_their_time(region, column, dataset):
    with pytest.raises(errors.InvalidArgument, match="call keep"):
        column.position_at(0)
    column.keep()
    dataset.keep()
    column.append(b"old")
    second = column.bounds()[1]
    dataset.append((b"old",))
    eventually(lambda: column.position_at(time.time() - 0.01) == second)
    eventually(lambda: dataset.row_at(time.time() - 0.01) == 1)
    between = time.time()
    column.append(b"new")
    dataset.append((b"new",))
    rows, events = fablock.ColumnReader(region, "rows"), fablock.DatasetReader(region, "events")
    for find, step in (rows.position_at, second), (events.row_at, 1):
        assert [find(when) for when in (-math.inf, between, math.inf)] == [0, step, 2 * step]


def test_a_hold_ends_with_its_block_its_time_or_its_holder(dataset, child):
    dataset.keep(bytes=SIZE)
    with dataset.snapshot(hold=PATIENCE):
        assert not takes_a_lap(dataset)
        with pytest.raises(fablock.Busy):
            dataset.drop_before(1)
    assert takes_a_lap(dataset)

    with dataset.snapshot(hold=0.01):
        eventually(lambda: takes_a_lap(dataset))

    holder = child("""
        held = table.dataset("events").snapshot(hold=600)
        print("holding", flush=True)
        input()
    """)
    assert holder.stdout.readline() == "holding\n"
    assert not takes_a_lap(dataset)
    holder.kill()
    eventually(lambda: takes_a_lap(dataset))


def test_asyncio_has_the_calls_that_wait(dataset):
    async def hold():
        await aio.keep(dataset, bytes=SIZE, seconds=3600)
        return await aio.snapshot(dataset, ["body"], hold=PATIENCE)

    with asyncio.run(hold()):
        assert not takes_a_lap(dataset)
    assert dataset.retention() == {"bytes": SIZE, "seconds": 3600}


def test_nonsense_is_refused(region, column, dataset):
    for limits in {"bytes": 0}, {"seconds": 0}, {"seconds": -1}, {"seconds": math.nan}:
        with pytest.raises(errors.InvalidArgument):
            column.keep(**limits)
    with pytest.raises(errors.InvalidArgument):
        dataset.snapshot(hold=-1)
    with pytest.raises(errors.InvalidArgument, match="no seat"):
        fablock.DatasetReader(region, "events").snapshot(hold=1)
    assert column.retention() == {"bytes": None, "seconds": None}
