"""Datasets with no Arrow library. tests/arrow has the rest."""

import asyncio
import datetime
import decimal

import fablock
import pytest
from conftest import PATIENCE
from fablock import aio, errors

SCHEMA = {"id": "int64 not null", "name": "string"}


@pytest.fixture
def events(table):
    return table.dataset("events", SCHEMA, size=1 << 20)


def test_the_schema_is_stored_and_a_mismatch_names_its_column(events, other, region):
    assert other.dataset("events").schema == fablock.DatasetReader(region, "events").schema == SCHEMA
    with pytest.raises(errors.InvalidArgument, match="'name' of the dataset 'events' is string, not binary"):
        other.dataset("events", {**SCHEMA, "name": "binary"})
    with pytest.raises(errors.NotFound):
        other.dataset("others")


def test_rows_are_numbered_and_one_snapshot_is_anothers_append(events, table):
    events.append((1, "a"))
    events.submit([2, None])
    events.submit({"id": 3}).wait(PATIENCE)
    events.drop_before(1)
    snapshot = events.snapshot()
    assert (snapshot.start, snapshot.stop, len(snapshot)) == (1, 3, 2)
    events.append(snapshot)
    assert events.bounds() == (1, 5)
    assert events.snapshot(["name"], start=2, stop=4).schema == {"name": "string"}
    with pytest.raises(errors.Truncated):
        events.snapshot(start=0)


@pytest.mark.parametrize("kind, value, fault", [
    ("int64", 2**64, str(2**64)),
    ("int64", [1], "a value of type list"),
    ("int64", datetime.date.min, "a value of type date"),
    ("date32", datetime.datetime.min, "a value of type datetime"),
    ("timestamp[s]", datetime.datetime.max, "9999-12-31 23:59:59.999999 exactly"),
    ("timestamp[ns]", datetime.datetime.min, "0001-01-01 00:00:00 exactly"),
    ("timestamp[s, tz=UTC]", datetime.datetime.min, "a time with no zone"),
    ("string", decimal.Decimal(1), "a value of type Decimal"),
    ("decimal128(5, 1)", decimal.Decimal("NaN"), "'NaN'"),
])
def test_a_value_that_would_change_is_refused(table, kind, value, fault):
    with pytest.raises(errors.InvalidArgument) as refusal:
        table.dataset("x", {"v": kind}).append((value,))
    assert str(refusal.value) == f"column 'v', of type {kind}, cannot hold {fault}"


def test_what_is_not_a_row_is_refused(events):
    for row, fault in [((1,), "1 values"), ({"id": 1, "age": 2}, "'age'"), ({"name": "a"}, "'id'")]:
        with pytest.raises(errors.InvalidArgument, match=fault):
            events.append(row)
    with pytest.raises(TypeError, match="not bytes"):
        events.submit(b"row")
    assert events.bounds() == (0, 0)


def test_a_wait_ends_with_another_process_s_row(events, child):
    with pytest.raises(fablock.Timeout):
        events.wait(0, timeout=0.001)
    child("table.dataset('events').append((1, 'a'))")
    events.wait(0, timeout=PATIENCE)
    assert events.bounds() == (0, 1)


def test_asyncio_waits_appends_and_drops_and_a_wait_can_be_cancelled(events, other):
    async def main():
        waiting = asyncio.create_task(aio.wait(events, 0))
        never = asyncio.create_task(aio.wait(events, 1))
        await asyncio.sleep(0.01)
        assert not waiting.done()
        await aio.append(other.dataset("events"), (1, "a"))
        await asyncio.wait_for(waiting, PATIENCE)
        never.cancel()
        with pytest.raises(asyncio.CancelledError):
            await never
        await aio.drop_before(events, 1)

    asyncio.run(main())
    assert events.bounds() == (1, 1)


def test_a_dataset_that_is_tied_to_a_guard_refuses_changes_after_its_unlock(events, table):
    with table.lock("leader") as guard:
        tied = events.under(guard)
        tied.append((1, "a"))
    for change in (lambda: tied.append((2, "b")), lambda: tied.submit((2, "b")), lambda: tied.drop_before(1)):
        with pytest.raises(errors.NotHeld):
            change()
    assert events.bounds() == (0, 1)


def test_rows_under_a_guard_do_not_land_after_it(table):
    events = table.dataset("events", {"id": "int64"})
    with table.lock("leader") as guard:
        events.append((1,), under=guard)
        events.submit((2,), under=guard).wait()
    for call, rows in (events.append, (3,)), (events.submit, (3,)), (events.submit_many, [(3,)]):
        with pytest.raises(errors.Error):
            call(rows, under=guard)
    with pytest.raises(errors.InvalidArgument, match="'id'"):
        events.submit_many([(4,), ("five",)])
    assert events.bounds() == (0, 2)
