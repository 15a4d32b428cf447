import asyncio
import os

import pytest
from conftest import PATIENCE, is_dirty
from fablock import aio, errors


def run(main):
    return asyncio.run(asyncio.wait_for(main, PATIENCE))


def test_coroutines_take_turns_without_a_thread_each(table):
    async def add_one(domain):
        async with aio.lock(domain) as guard:
            threads.append(len(os.listdir("/proc/self/task")))
            count = guard.read(0, 1)[0]
            await asyncio.sleep(0)
            guard.write(0, bytes([count + 1]))

    async def main():
        await asyncio.gather(*(add_one(table.domain("a")) for _ in range(100)))

    threads = [len(os.listdir("/proc/self/task"))]
    run(main())
    with table.lock("a") as guard:
        assert (guard.read(0, 1)[0], guard.dirty) == (100, False)
    assert max(threads) - threads[0] < 10


@pytest.mark.parametrize("granted_meanwhile", [False, True])
def test_a_cancelled_wait_leaves_nothing_held_or_dirty(table, other, granted_meanwhile):
    async def wait():
        async with aio.lock_all(table.domains(["a", "b"])):
            pytest.fail("it was cancelled first")

    async def main():
        waiter = asyncio.ensure_future(wait())
        await asyncio.sleep(0.05)
        if granted_meanwhile:
            held.unlock()
            with pytest.raises(errors.Timeout):
                while True:
                    other.lock("b", timeout=0.1).unlock()
        waiter.cancel()
        with pytest.raises(asyncio.CancelledError):
            await waiter

    held = other.lock("b")
    run(main())
    if held.held:
        held.unlock()
    assert not is_dirty(other, "a") and not is_dirty(other, "b")


def test_an_error_is_raised_and_an_exception_in_the_block_leaves_the_domain_dirty(table):
    async def main():
        with pytest.raises(ZeroDivisionError):
            async with aio.lock(domain):
                1 / 0
        assert is_dirty(table, "a")
        table.remove("a")
        async with aio.lock(domain):
            pass

    domain = table.domain("a")
    with pytest.raises(errors.Deleted):
        run(main())


def test_the_loop_runs_during_a_flush(table, other):
    async def main():
        with other.lock("a"):
            table.column("a").submit(b"row")
            flush = asyncio.ensure_future(aio.flush(table))
            await asyncio.sleep(0.05)
            assert not flush.done()
        await flush

    run(main())
    assert len(table.column("a").read()) == 1
