"""Streams whose batches differ from the schema that they declare, which pyarrow does not check."""

import asyncio
import decimal

import numpy
import pyarrow as pa
import pytest
from fablock import aio, errors

SCHEMA = pa.schema([pa.field("id", pa.int64(), nullable=False), ("count", pa.int64()),
                    ("at", pa.timestamp("us")), ("price", pa.decimal128(10, 2)), ("name", pa.string()),
                    ("nothing", pa.null())])
GOOD = pa.record_batch([[1], [11], [5], [decimal.Decimal("1.50")], ["pen"], [None]], schema=SCHEMA)


def changed(name, values):
    return GOOD.set_column(SCHEMA.get_field_index(name), name, values)


def stream_with(batch):
    return pa.RecordBatchReader.from_batches(SCHEMA, [GOOD, batch, GOOD])


class Opaque:
    """It has only what a C or C++ caller would have."""

    def __init__(self, reader):
        self.__arrow_c_stream__ = reader.__arrow_c_stream__


OTHER_LAYOUTS = {
    "dictionary": changed("count", pa.array([11]).dictionary_encode()),
    "list": changed("count", pa.array([[11]])),
    "text": changed("count", pa.array(["11"])),
    "number for text": changed("name", pa.array([11])),
    "values for nulls": changed("nothing", pa.array([11])),
    "null": changed("id", pa.array([None], pa.int64())),
    "fewer columns": GOOD.drop_columns("name"),
    "more columns": GOOD.append_column("more", pa.array([1])),
}
OTHER_TYPES = {
    "float": changed("count", pa.array([11.0])),
    "width": changed("count", pa.array([11], pa.int8())),
    "sign": changed("count", pa.array([2**63], pa.uint64())),
    "unit": changed("at", pa.array([5], pa.timestamp("ns"))),
    "zone": changed("at", pa.array([5], pa.timestamp("us", "UTC"))),
    "scale": changed("price", pa.array([decimal.Decimal("1.5")], pa.decimal128(10, 1))),
    "name": GOOD.rename_columns({"count": "total"}),
}


@pytest.fixture
def stock(table):
    return table.dataset("stock", SCHEMA)


@pytest.mark.parametrize("fault", OTHER_LAYOUTS | OTHER_TYPES)
def test_drifting_stream_stores_garbage(stock, fault):
    for call in stock.append, stock.submit, lambda rows: asyncio.run(aio.append(stock, rows)):
        with pytest.raises(errors.InvalidArgument, match="column"):
            call(stream_with((OTHER_LAYOUTS | OTHER_TYPES)[fault]))
    stock.append(GOOD)
    assert pa.table(stock.snapshot()).to_pylist() == GOOD.to_pylist()


@pytest.mark.parametrize("fault", OTHER_LAYOUTS)
def test_the_c_interface_refuses_a_batch_of_another_layout(stock, fault):
    with pytest.raises(errors.InvalidArgument, match="does not match|cannot hold a null"):
        stock.append(Opaque(stream_with(OTHER_LAYOUTS[fault])))
    stock.append(Opaque(stream_with(GOOD)))
    assert pa.table(stock.snapshot()).to_pylist() == GOOD.to_pylist() * 3


@pytest.mark.parametrize("batch", [
    GOOD.select([1, 0, 2, 3, 4, 5]), changed("name", pa.array(["pen"], pa.large_string())),
    changed("id", pa.array([1])),
], ids=["order", "large text", "nullable"])
def test_a_batch_that_would_be_taken_by_itself_is_stored_as_given(stock, batch):
    stock.append(stream_with(batch))
    assert pa.table(stock.snapshot()).to_pylist() == GOOD.to_pylist() * 3


def test_a_snapshots_error_keeps_its_code_through_a_reader(stock):
    stock.append(pa.Table.from_batches([GOOD] * 5000))
    reader = pa.RecordBatchReader.from_stream(stock.snapshot())
    stock.drop_before(5000)
    with pytest.raises(errors.Truncated):
        stock.append(reader)


@pytest.mark.parametrize("size", [0, 1, 5000])
def test_a_reader_may_fill_one_buffer_again_and_again(table, size):
    def refilled():
        buffer = numpy.zeros(size, "int64")
        for number in range(3):
            buffer[:] = number
            yield pa.record_batch({"n": buffer})

    schema = pa.schema([("n", pa.int64())])
    numbers = table.dataset("numbers", schema)
    numbers.append(pa.RecordBatchReader.from_batches(schema, refilled()))
    numbers.submit(pa.RecordBatchReader.from_batches(schema, refilled())).wait()
    assert pa.table(numbers.snapshot())["n"].to_pylist() == ([0] * size + [1] * size + [2] * size) * 2


def test_a_batchs_date_must_be_a_whole_day(table):
    days = table.dataset("days", {"day": "date64"})
    batch = pa.table({"day": pa.array([None, -86_400_000, 5], pa.int64()).view(pa.date64())})
    with pytest.raises(errors.InvalidArgument, match="'day' cannot hold 5"):
        days.append(batch)
    days.append(batch.slice(0, 2))
    assert len(days.snapshot()) == 2
