import asyncio
import contextlib

import fablock
import pytest
from conftest import PATIENCE
from fablock import aio, errors


@pytest.fixture(params=["column", "dataset"])
def target(request):
    """Opens the column or the dataset in a table, and makes a row for it."""
    def open_in(table):
        return table.column("x", 2**20) if request.param == "column" else table.dataset("x", {"n": "int64"})

    open_in.row = (lambda n: b"%d" % n) if request.param == "column" else (lambda n: (n,))
    return open_in


def count(rows):
    return len(rows.read() if isinstance(rows, fablock.Column) else rows.snapshot())


def test_an_opening_goes_on_from_the_last_and_shuts_it_out(table, other, target):
    first = target(table).source("kafka/7")
    assert (first.name, first.offset) == ("kafka/7", 0)
    first.submit(target.row(1), offset=10)
    first.append(target.row(2), offset=20)
    second = target(other).source("kafka/7")
    assert first.offset == second.offset == 20
    with pytest.raises(fablock.SourceClosed, match="opened again"):
        first.append(target.row(3), offset=30)
    with pytest.raises(errors.InvalidArgument, match="must rise"):
        second.submit(target.row(3), offset=20)
    second.submit(target.row(3), offset=21).wait(PATIENCE)
    assert target(table).sources() == {"kafka/7": 21}
    target(table).remove_source("kafka/7")
    assert target(other).sources() == {}
    assert count(target(table)) == 3


def test_a_failed_call_may_be_made_again_but_not_skipped(table, other, target):
    source = target(table).source("a")
    with other.lock("x"), pytest.raises(fablock.Timeout):
        source.append(target.row(1), offset=1, timeout=0)
    source.append(target.row(1), offset=1)
    with pytest.raises((TypeError, errors.InvalidArgument)):
        source.submit(object(), offset=2)
    with pytest.raises(fablock.SourceClosed, match="offset 2 failed"):
        source.submit(target.row(3), offset=3)
    assert target(table).source("a").offset == 1


@pytest.mark.parametrize("argument", ["timeout", "receipts", "tag"])
def test_an_argument_of_the_wrong_type_counts_as_a_failed_call(table, target, argument):
    source = target(table).source("a")
    source.submit(target.row(1), 1, timeout=PATIENCE, receipts=table.receipts(), tag=7)
    with pytest.raises(TypeError, match=argument):
        source.submit(target.row(2), 2, **{argument: "text"})
    with pytest.raises(fablock.SourceClosed):
        source.submit(target.row(3), 3)


def test_no_row_lands_behind_one_that_did_not_fit(table):
    column = table.column("x", 4096)
    source = column.source("a")
    source.submit_many([bytes(1000), bytes(2000)], offset=1)
    source.submit(bytes(3000), offset=2)
    with contextlib.suppress(fablock.SourceClosed):
        source.submit(b"small", offset=3)
    with pytest.raises(errors.ColumnFull):
        table.flush(PATIENCE)
    assert (source.offset, count(column)) == (1, 2)


def test_asyncio_has_every_call(table, target):
    async def main():
        rows = target(table)
        source = await aio.source(rows, "a")
        submission = await aio.submit(source, target.row(1), offset=1)
        await asyncio.gather(*(aio.append(source, target.row(n), offset=n) for n in (2, 3)))
        await submission
        assert await aio.sources(rows) == {"a": 3}
        await aio.remove_source(rows, "a")
        with pytest.raises(fablock.SourceClosed):
            await aio.append(source, target.row(4), offset=4)
        with pytest.raises(errors.NotFound):
            await aio.remove_source(rows, "a")
        with pytest.raises(errors.InvalidArgument, match="needs an offset"):
            await aio.append(source, target.row(4))
        with pytest.raises(errors.InvalidArgument, match="only a source"):
            await aio.append(rows, target.row(4), offset=4)

    asyncio.run(main())
    with pytest.raises(fablock.SourceClosed):
        table.flush(PATIENCE)
