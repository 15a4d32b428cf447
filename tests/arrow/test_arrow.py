"""Datasets against pyarrow, DuckDB and pandas. `scripts/test arrow` installs them, and runs this."""

import asyncio
import datetime
import decimal
import random
import subprocess
import sys
from pathlib import Path

import duckdb
import fablock
import numpy
import pandas
import pyarrow as pa
import pytest
from fablock import aio, errors

UTC = datetime.timezone.utc


def integers(bits, signed):
    return lambda chance: chance.getrandbits(bits) - (2**(bits - 1) if signed else 0)


def decimals(precision, scale):
    return lambda chance: decimal.Decimal(f"{chance.randrange(1 - 10**precision, 10**precision)}e{-scale}")


def moments(zone=None):
    start = datetime.datetime(1900, 1, 1, tzinfo=zone)
    return lambda chance: start + datetime.timedelta(seconds=chance.getrandbits(32))


def days(chance):
    return datetime.date.fromordinal(chance.randrange(1, 10**6))


def words(chance):
    return "".join(chance.choices("aé€𝄞", k=chance.randrange(6)))


def blobs(chance):
    return chance.randbytes(chance.randrange(6))


MAKERS = {
    **{pa.type_for_alias(f"{'' if signed else 'u'}int{bits}"): integers(bits, signed)
       for bits in (8, 16, 32, 64) for signed in (False, True)},
    **{kind: lambda chance: chance.randrange(-999, 999) / 4
       for kind in (pa.float16(), pa.float32(), pa.float64())},
    **{pa.timestamp(unit): moments() for unit in ("s", "ms", "us", "ns")},
    pa.timestamp("us", "UTC"): moments(UTC),
    pa.date32(): days, pa.date64(): days,
    pa.decimal32(9, 2): decimals(9, 2), pa.decimal64(18, 3): decimals(18, 3),
    pa.decimal128(38, 10): decimals(38, 10), pa.decimal256(76, 0): decimals(76, 0),
    pa.string(): words, pa.large_string(): words, pa.binary(): blobs, pa.large_binary(): blobs,
    pa.binary(3): lambda chance: chance.randbytes(3),
    pa.bool_(): lambda chance: chance.random() < 0.5,
    pa.null(): lambda chance: None,
}
SCHEMA = pa.schema([(str(kind), kind) for kind in MAKERS])


@pytest.fixture(scope="module")
def rows():
    """Stretches with no nulls, with some, and with nothing else."""
    chance = random.Random(1)
    shares = [(0, 0.3, 1, 0)[row // 700 % 4] for row in range(6000)]
    return [[None if chance.random() < share else make(chance) for make in MAKERS.values()]
            for share in shares]


@pytest.fixture(scope="module")
def source(rows):
    return pa.table(list(zip(*rows)), SCHEMA)


@pytest.fixture
def shape():
    return dict(peers=2, domains=8, size=2**26)


def read(snapshot):
    found = pa.table(snapshot)
    found.validate(full=True)
    return found


@pytest.mark.parametrize("size", [2**21, 2**24])  # The smaller one's log takes only the shortest batches.
def test_every_type_comes_back_from_any_mix_of_rows_slices_and_chunks(table, rows, source, size):
    events = table.dataset("events", SCHEMA, size)
    assert pa.schema(events) == SCHEMA
    chance = random.Random(2)
    while (done := events.bounds()[1]) < len(rows):
        part = source.slice(done, chance.choice([1, 1, 1, 2, 9, 65, 513, 777]))
        cut = chance.randrange(len(part))
        form = chance.choice([
            part.to_batches()[0], pa.concat_tables([part[:cut], part[:0], part[cut:]]), part.to_reader(7),
            part.select(SCHEMA.names[::-1]), source.to_struct_array().chunk(0).slice(done, len(part)),
            rows[done]])
        events.append(form) if chance.random() < 0.5 else events.submit(form).wait()
    assert read(events.snapshot()) == source
    for _ in range(50):
        start, stop = sorted(chance.sample(range(len(rows)), 2))
        columns = chance.sample(SCHEMA.names, 3)
        assert read(events.snapshot(columns, start, stop)) == source.select(columns)[start:stop]


def test_every_type_comes_back_from_plain_values_once_they_are_packed(table, rows, source):
    events = table.dataset("events", SCHEMA)
    for row in rows:
        events.submit(row)
    table.flush()
    assert read(events.snapshot()) == source


def test_duckdb_and_pandas_read_and_write_directly(table):
    events = table.dataset("events", {"n": "int64", "word": "string", "at": "timestamp[ns]"})
    moment = pandas.Timestamp("2020-01-02 03:04:05.123456789")
    events.append(duckdb.sql("select range n, 'w' || n % 3 word, null::timestamp_ns \"at\" from range(5000)"))
    events.append(pandas.DataFrame({"n": [1], "word": ["w1"], "at": [moment]}))
    events.append((numpy.int32(2), "w2", moment))
    snapshot = events.snapshot()
    joined = "select count(*), sum(a.n) from snapshot a join snapshot b using (n) where a.word = 'w0'"
    assert duckdb.sql(joined).fetchall() == [(1667, sum(range(0, 5000, 3)))]
    assert list(pandas.DataFrame.from_arrow(snapshot)["at"][5000:]) == [moment, moment]


@pytest.mark.parametrize("kind, name", [
    (pa.list_(pa.int8()), "list"), (pa.struct([("a", pa.int8())]), "struct"), (pa.time64("us"), "time"),
    (pa.map_(pa.int8(), pa.int8()), "map"), (pa.dictionary(pa.int8(), pa.time64("us")), "time"),
    (pa.duration("s"), "duration"), (pa.list_view(pa.int8()), "list_view"),
    (pa.uuid(), "extension<arrow.uuid>"),
])
def test_another_type_is_refused_by_name(table, kind, name):
    schema = pa.schema([("odd", kind)])
    with pytest.raises(errors.InvalidArgument, match=f"column 'odd' has the type {name}, which"):
        table.dataset("events", schema)
    with pytest.raises(errors.InvalidArgument, match=f"column 'odd' has the type {name}, which"):
        table.dataset("events", {"odd": "int8"}).append(schema.empty_table())


def test_a_batch_that_does_not_match_or_a_stream_that_fails_leaves_nothing(table):
    events = table.dataset("events", {"n": "int64 not null"})
    good = pa.record_batch({"n": range(1000)})

    def failing():
        yield good
        raise OSError("the source went away")

    for rows, fault in [
        (pa.table({"n": [1.5]}), "'n' is int64 in the dataset, not float64"), (pa.table({"m": [1]}), "'n'"),
        (pa.table({"n": [1], "m": [1]}), "'m'"), (pa.array([1]), "not a single array"),
        (pa.Table.from_batches([good, pa.record_batch({"n": [1, None]})]), "'n' cannot hold a null"),
        (pa.RecordBatchReader.from_batches(good.schema, failing()), "the source went away"),
    ]:
        with pytest.raises(errors.InvalidArgument, match=fault):
            events.append(rows)
    assert events.bounds() == (0, 0)


def test_a_reader_that_retention_overtakes_gets_an_error_and_no_wrong_total(table):
    events = table.dataset("events", {"n": "int64"})
    events.append(pa.table({"n": range(500_000)}))
    snapshot = events.snapshot()
    batches = pa.RecordBatchReader.from_stream(snapshot)
    batches.read_next_batch()
    events.drop_before(500_000)
    with pytest.raises(OSError, match="truncated"):
        batches.read_all()
    with pytest.raises(duckdb.Error, match="truncated"):
        duckdb.sql("select sum(n) from snapshot").fetchall()


def test_a_stream_that_waits_for_room_in_asyncio_is_read_only_once(table):
    events = table.dataset("events", {"n": "int64"})
    large = pa.table({"n": range(300_000)})

    async def main():
        async with aio.lock(events.domain):
            await aio.submit(events, large)
            second = asyncio.create_task(aio.append(events, large.to_reader()))
            await asyncio.sleep(0.02)
        await second

    asyncio.run(main())
    assert read(events.snapshot()) == pa.concat_tables([large, large])


@pytest.mark.parametrize("call", [lambda into, rows: into.append(rows),
                                  lambda into, rows: into.submit(rows).wait()])
def test_a_stream_is_bound_to_the_guards_from_before_it_was_read(tmp_path, call):
    region = tmp_path / "fenced"
    fablock.format(region, peers=4, domains=4, size=2**26, dead_after=600)
    schema = pa.schema([("a", pa.int64())])
    with fablock.Table(region) as lead, fablock.Table(region) as data:
        dataset, guard = data.dataset("events", schema), lead.lock("leader")

        def batches():
            command = Path(fablock.__file__).parents[2] / "bin" / "fablock"
            subprocess.run([command, "revoke", region, str(lead.identity.seat)], check=True)
            with pytest.raises(fablock.Revoked):
                guard.unlock()
            yield pa.record_batch([[1]], schema)

        with pytest.raises(fablock.Revoked):
            call(dataset, pa.RecordBatchReader.from_batches(schema, batches()))
        assert len(dataset.snapshot()) == 0
        data.forget_losses()


def test_failed_stream_retry_stores_nothing(table):
    batch = pa.record_batch({"n": [1, 2]})
    events, other = table.dataset("events", batch.schema), table.dataset("other", {"text": "string"})

    def breaking():
        yield batch
        raise ConnectionResetError("the source went away")

    broken = pa.RecordBatchReader.from_batches(batch.schema, breaking())
    for message in "went away", "open it anew":
        with pytest.raises(errors.InvalidArgument, match=message):
            events.append(broken)
    misdirected = pa.RecordBatchReader.from_batches(batch.schema, [batch])
    with pytest.raises(errors.InvalidArgument):
        other.append(misdirected)
    events.append(misdirected)
    assert len(events.snapshot()) == 2


def test_failed_query_retry_stores_nothing(table):
    batches = [pa.record_batch({"n": values}) for values in ([1, 2], [3, None], [5, 6])]
    query = duckdb.from_arrow(pa.RecordBatchReader.from_batches(batches[0].schema, batches))
    for name, kind, message in ("strict", "int64 not null", "null"), ("lax", "int64", "open it anew"):
        with pytest.raises(errors.InvalidArgument, match=message):
            table.dataset(name, {"n": kind}).append(query)


def test_batch_overflows_decimal_column(table):
    prices = table.dataset("prices", {"price": "decimal128(4, 2)"})
    values = pa.array([None, decimal.Decimal("99.99"), decimal.Decimal("123456.78")])
    batch = pa.table({"price": values.cast(pa.decimal128(4, 2), safe=False)})
    with pytest.raises(errors.InvalidArgument, match="'price' cannot hold 123456.78"):
        prices.append(batch)
    prices.append(batch.slice(0, 2))
    assert len(prices.snapshot()) == 2


def test_the_example_is_short_and_finds_the_right_totals():
    example = Path(__file__).parents[2] / "examples/ingest.py"
    assert len(example.read_text().splitlines()) < 60
    printed = subprocess.check_output([sys.executable, example], text=True, timeout=300)
    assert printed.endswith("till 3: 20000 sales, 199990000 cents\n")
