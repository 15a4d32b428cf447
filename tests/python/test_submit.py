import asyncio
import select

import fablock
import pytest
from conftest import PATIENCE
from fablock import aio, errors


def texts(column):
    return [bytes(row) for row in column.read()]


def test_rows_wait_for_a_holder_and_then_land_in_order(table, other):
    a, b = table.column("a"), table.column("b")
    with other.lock("a"):
        first = a.submit(bytearray(b"one"))
        a.submit_many([b"two", b"three"])
        fablock.submit_all([a, b], [b"four", b"beside"])
        assert not first.done()
        with pytest.raises(fablock.Pending):
            first.wait(0.01)
    table.flush(PATIENCE)
    assert (texts(a), texts(b)) == ([b"one", b"two", b"three", b"four"], [b"beside"])
    assert first.wait().position == a.read().positions()[0]
    assert table.append_counts.rows >= 4


def test_a_queue_of_receipts_has_each_outcome_with_its_tag(table):
    column, receipts, outcomes = table.column("a", size=4096), table.receipts(), {}
    for tag in 7, 8:
        column.submit(bytes(column.domain.size // 2), receipts=receipts, tag=tag)
    while len(outcomes) < 2 and select.select([receipts], [], [], PATIENCE)[0]:
        outcomes.update(receipts.take())
    assert (type(outcomes[7]), type(outcomes[8])) == (fablock.Receipt, errors.ColumnFull)
    assert receipts.take(0.01) == []
    with pytest.raises(errors.ColumnFull):
        table.flush()


def test_a_full_queue_pushes_back_and_takes_nothing(table, other):
    column, taken = table.column("a", size=2**26), 0
    with other.lock("a"), pytest.raises(fablock.Timeout):
        while True:
            column.submit(bytes(2**20), timeout=0.01)
            taken += 1
    table.flush(PATIENCE)
    assert len(column.read()) == taken > 0


def test_closing_says_what_was_not_committed(table):
    column = table.column("a", size=4096)
    for _ in range(2):
        column.submit(bytes(column.domain.size // 2))
    with pytest.warns(RuntimeWarning):
        table.close()


@pytest.mark.parametrize("ending", ["pass", "ctypes.pythonapi.Py_IncRef(ctypes.py_object(table))"])
def test_an_exiting_interpreter_flushes(table, child, ending):
    with table.lock("a"):
        program = child(f"""
            import ctypes
            table.column("a").submit(b"last")
            {ending}
            print(flush=True)
        """)
        program.stdout.readline()
    assert program.communicate(timeout=PATIENCE) == ("", None)
    assert texts(table.column("a")) == [b"last"]


def test_the_loop_runs_while_receipts_are_awaited(table, other):
    async def main():
        with other.lock("a"):
            appends = [asyncio.ensure_future(aio.append(column, b"%d" % row)) for row in range(100)]
            await asyncio.sleep(0.05)
            assert not any(append.done() for append in appends)
            appends.pop().cancel()
        receipts = await asyncio.wait_for(asyncio.gather(*appends), PATIENCE)
        return [*receipts, await column.submit(b"last")]

    column = table.column("a")
    positions = [receipt.position for receipt in asyncio.run(main())]
    assert positions == column.read().positions()[:99] + column.read().positions()[100:]


def test_an_awaited_failure_is_raised(table, other):
    async def main():
        column = table.column("a", size=4096)
        with other.lock("a") as guard:
            submission = column.submit(bytes(column.domain.size // 2))
            guard.append(bytes(column.domain.size // 2))
        await submission

    with pytest.raises(errors.ColumnFull):
        asyncio.run(main())
    with pytest.raises(errors.ColumnFull):
        table.flush()
