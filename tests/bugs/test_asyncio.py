"""Each asyncio task is a caller of its own, and an await costs no descriptor of its own."""
import asyncio
import contextlib
import contextvars
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.pool import ThreadPool

import fablock
import pytest
from fablock import aio

from known import promised
from scene import PATIENCE, eventually
from servers import Server
from tasks import outcome, run

LARGE = bytes(1 << 20)  # Four fill a column's queue.


@pytest.fixture
def region(scene):
    return scene.region("--profile", "free")


@pytest.fixture
def table(region):
    with fablock.Table(region) as opened:
        yield opened


@pytest.fixture
def other(region):
    with fablock.Table(region, independent=True) as opened:
        yield opened


async def started(coroutine):
    task = asyncio.ensure_future(coroutine)
    await asyncio.sleep(0)
    return task


async def cancel(task):
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        return await task


def descriptors():
    return len(os.listdir("/proc/self/fd"))


@pytest.mark.parametrize("how", ["itself", "in-a-task", "on-a-thread"])
def test_deposed_leader_drops_rows(scene, region, table, other, how):
    events = table.dataset("events", {"n": "int64"})

    async def drop():
        await aio.drop_before(events, 1)

    async def lead():
        async with contextlib.AsyncExitStack() as stack:
            await asyncio.wait_for(stack.enter_async_context(aio.lock(table.domain("leader"))), PATIENCE)
            scene.fablock("revoke", region, table.identity.seat)
            other.dataset("events").append((1,))
            for _ in range(3):
                await outcome(drop() if how == "itself" else asyncio.ensure_future(drop())
                              if how == "in-a-task" else asyncio.to_thread(events.drop_before, 1))

    assert run(outcome(lead())) is fablock.Revoked
    promised(other.dataset("events").bounds() == (0, 1), "the new leader's row was dropped")


def test_a_blocking_guard_fences_every_task_of_its_thread(scene, region, table):
    column = table.column("events")

    async def append():
        return [await outcome(aio.append(column, b"late")) for _ in range(3)]

    with pytest.raises(fablock.Revoked), table.lock("leader"):
        scene.fablock("revoke", region, table.identity.seat)
        assert run(append()) == [fablock.Revoked] * 3
    with contextlib.suppress(fablock.Revoked):
        table.flush()
    assert len(column.read()) == 0


def test_a_guard_that_outlives_its_task_fences_every_task_of_its_thread(scene, region, table):
    column = table.column("events")

    async def take_office(stack):
        await stack.enter_async_context(aio.lock(table.domain("leader")))

    async def lead():
        async with contextlib.AsyncExitStack() as stack:
            await asyncio.wait([asyncio.ensure_future(take_office(stack))])
            scene.fablock("revoke", region, table.identity.seat)
            for _ in range(3):
                assert await outcome(aio.append(column, b"late")) is fablock.Revoked

    assert run(outcome(lead())) is fablock.Revoked
    with contextlib.suppress(fablock.Revoked):
        table.flush()
    assert len(column.read()) == 0


def test_awaited_locker_leaves_leader_unfenced(scene, region, table, other):
    column, blocker = table.column("events"), other.lock("events")

    async def take_office(stack):
        await stack.enter_async_context(aio.lock(table.domain("leader")))

    async def lead(stack):
        await asyncio.ensure_future(take_office(stack))
        submission = column.submit(b"late")
        scene.fablock("revoke", region, table.identity.seat)
        blocker.unlock()
        promised(await outcome(submission) is fablock.Revoked, "the deposed leader's row landed")

    async def main():
        stack = contextlib.AsyncExitStack()
        await lead(stack)
        await outcome(stack.aclose())

    run(main())
    with contextlib.suppress(fablock.Revoked):
        table.flush()


def test_aio_guard_fails_other_tasks(scene, region, table, other):
    column, revoked = table.column("clicks").independent(), asyncio.Event()

    async def work():
        await revoked.wait()
        return [await outcome(aio.append(column, b"click")) for _ in range(3)]

    async def main():
        worker = await started(work())
        with pytest.raises(fablock.Revoked):
            async with aio.lock(table.domain("leader")) as guard:
                guard.write(0, b"x")
                scene.fablock("revoke", region, table.identity.seat)
                revoked.set()
                outcomes = await worker
        return outcomes

    promised(fablock.Revoked not in run(main()), "a task's independent rows were refused")


def test_flush_confirms_lost_rows(table):
    column = table.column("small", 4096)

    async def main():
        await aio.append(column, bytes(3000))
        await outcome(aio.append(column, bytes(3000)))
        neighbours = await asyncio.ensure_future(outcome_of_own_flush())
        cancelled = await started(aio.flush(table))
        await cancel(cancelled)
        return [neighbours, *[await outcome(asyncio.wait_for(aio.flush(table), PATIENCE)) for _ in range(2)]]

    async def outcome_of_own_flush():
        return await outcome(aio.flush(table))

    neighbours, first, second = run(main())
    assert neighbours is fablock.errors.ColumnFull and second is None
    promised(first is fablock.errors.ColumnFull, "a task's flush succeeded, though its row was refused")


def test_to_thread_flush_confirms_lost_row(table):
    column, flushed = table.column("small", 4096), asyncio.Event()
    column.append(bytes(3000))

    async def flush():
        return await outcome(asyncio.to_thread(table.flush))

    async def store():
        await aio.submit(column, bytes(3000))
        await flushed.wait()
        return [await flush(), await flush(), await outcome(aio.flush(table)), await flush()]

    async def main():
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
        storing = await started(store())
        while await flush() is None:
            pass
        flushed.set()
        return await storing

    first, *later = run(main())
    promised(first is fablock.errors.ColumnFull, "a task's flush succeeded, though its row was refused")
    assert later == [fablock.errors.ColumnFull, fablock.errors.ColumnFull, None]


def test_threaded_submit_hides_lost_row(table):
    """A task hears of each lost row at its own flush, whichever thread it had submit the row."""
    column = table.column("small", 4096)
    column.append(bytes(3000))

    async def flush():
        return await outcome(aio.flush(table))

    async def main():
        await asyncio.to_thread(column.submit, bytes(3000))
        assert await asyncio.ensure_future(flush()) is fablock.errors.ColumnFull
        return await flush()

    promised(run(main()) is fablock.errors.ColumnFull, "a task's flush succeeded, though its row was refused")


def test_timed_out_threaded_flush_eats_loss(table, other):
    """A flush whose answer its task never got has told it nothing."""
    column = table.column("small", 4096)
    column.append(bytes(3000))

    async def main():
        with other.lock("small"):
            column.submit(bytes(3000))
            flushing = await started(asyncio.to_thread(flush))
            assert begun.wait(PATIENCE)  # A job that has not begun would be cancelled.
            with pytest.raises(asyncio.TimeoutError):
                await asyncio.wait_for(flushing, 0.1)
        await asyncio.to_thread(flushed.wait)
        return await outcome(asyncio.to_thread(table.flush))

    def flush():
        begun.set()
        with contextlib.suppress(fablock.Error):
            table.flush()
        flushed.set()

    begun, flushed = threading.Event(), threading.Event()
    promised(run(main()) is fablock.errors.ColumnFull, "a task's flush succeeded, though its row was refused")


@pytest.mark.parametrize("helper_submits", [False, True])
def test_helpers_flush_misses_reported_loss(table, helper_submits):
    column = table.column("small", 4096)
    column.append(bytes(3000))

    async def helper(submits):
        if submits:
            column.submit(b"fits")
        return await outcome(aio.flush(table))

    async def main():
        column.submit(bytes(3000))
        assert await asyncio.ensure_future(helper(False)) is fablock.errors.ColumnFull
        return await asyncio.ensure_future(helper(helper_submits))

    promised(run(main()) is fablock.errors.ColumnFull, "the helper's flush succeeded")


def test_wait_for_helper_hides_lost_row(table):
    column = table.column("small", 4096)
    column.append(bytes(3000))

    async def store():
        await aio.submit(column, bytes(3000))

    async def flush():
        return await outcome(aio.flush(table))

    async def main():
        await asyncio.ensure_future(store())
        assert await asyncio.ensure_future(flush()) is fablock.errors.ColumnFull
        return await flush()

    promised(run(main()) is fablock.errors.ColumnFull, "a task's flush succeeded, though its row was refused")


def test_child_flush_eats_parents_loss(table):
    column = table.column("small", 4096)
    column.append(bytes(3000))

    async def flush():
        return await outcome(asyncio.to_thread(table.flush))

    async def main():
        column.submit(bytes(3000))
        assert await asyncio.ensure_future(flush()) is fablock.errors.ColumnFull
        return await flush()

    promised(run(main()) is fablock.errors.ColumnFull, "a task's flush succeeded, though its row was refused")


def test_timed_out_threaded_flush_silences_close(region):
    table = fablock.Table(region)
    table.column("small", 4096).submit(bytes(5000))
    with ThreadPoolExecutor(1) as pool:
        pool.submit(table.flush)  # Nobody looks at its answer.
    with pytest.warns(RuntimeWarning, match="1 submission was"):
        table.close()


def test_thread_pool_flush_eats_loss(table):
    column = table.column("small", 4096)

    def store(size):
        column.submit(bytes(size))
        table.flush()

    with ThreadPool(1) as pool:
        def succeeds(job, *arguments):
            result = pool.apply_async(job, arguments)
            result.wait(PATIENCE)
            return result.successful()

        assert [succeeds(store, size) for size in (5000, 1)] == [False, True]
        assert succeeds(column.submit, bytes(5000))
        promised(not any(succeeds(table.flush) for _ in range(2)), "a flush succeeded past a lost row")


def test_a_pools_thread_hides_no_loss_from_its_next_user(table):
    column = table.column("small", 4096)
    column.append(bytes(3000))
    with ThreadPoolExecutor(1) as pool:
        pool.submit(column.submit, bytes(3000)).result()
        errors = [type(pool.submit(table.flush).exception()) for _ in range(2)]
    promised(errors == [fablock.errors.ColumnFull] * 2, errors)


def test_a_marked_flush_tells_its_sender(table):
    column = table.column("small", 4096)
    column.append(bytes(3000))

    def store():
        mark = table.flush_mark()
        column.submit(bytes(3000))
        table.flush(since=mark)

    with ThreadPoolExecutor(1) as pool:
        assert isinstance(pool.submit(store).exception(), fablock.errors.ColumnFull)
        promised(pool.submit(table.flush).exception() is None, "a later job was told of it too")


def test_one_loss_fails_a_pools_flushes_for_good(table):
    column = table.column("small", 4096)
    column.append(bytes(3000))
    with ThreadPoolExecutor(1) as pool:
        eventually(column.submit(bytes(3000)).done)
        table.forget_losses()  # No flush has reported it yet.
        assert isinstance(pool.submit(table.flush).exception(), fablock.errors.ColumnFull)
        table.forget_losses()
        pool.submit(table.flush).result()


@pytest.mark.parametrize("run_job", [lambda job, size: job(size),
                                     lambda job, size: contextvars.copy_context().run(job, size)])
def test_pool_worker_flush_fails_for_ever(table, run_job):
    column = table.column("small", 4096)

    def store(size):
        column.submit(bytes(size))
        table.flush()

    with ThreadPoolExecutor(1) as pool:
        failed = [pool.submit(run_job, store, size).exception() is not None for size in (3000, 3000, 1, 1)]
        promised(failed == [False, True, False, False], failed)
        pool.submit(run_job, column.submit, bytes(3000)).result()
        assert all(pool.submit(run_job, store, 1).exception() for _ in range(2)), "another job hid a loss"


@pytest.mark.parametrize("how", ["append", "receipts"])
def test_refused_append_poisons_every_flush(table, how):
    column, receipts = table.column("small", 4096), table.receipts()
    column.append(bytes(3000))

    async def lose():
        if how == "append":
            return await outcome(aio.append(column, bytes(3000)))
        column.submit(bytes(3000), receipts=receipts)
        return type(receipts.take(PATIENCE)[0][1])

    async def store():
        await aio.submit(column, b"fits")
        return await outcome(aio.flush(table))

    assert run(lose()) is fablock.errors.ColumnFull
    outcomes = [run(store()) for _ in range(3)]
    promised(outcomes == [fablock.errors.ColumnFull, None, None], outcomes)


def test_a_loss_that_its_task_has_heard_of_fails_no_later_task(table):
    column = table.column("small", 4096)

    async def store(size):
        await aio.submit(column, bytes(size))
        return await outcome(aio.flush(table))

    assert [run(store(size)) for size in (3000, 3000, 1)] == [None, fablock.errors.ColumnFull, None]


def test_stopped_async_append_still_lands(table, other):
    """After any error but UnknownOutcome, an append's row was not committed."""
    column, stop = table.column("events"), fablock.Stop()

    async def main():
        with other.lock("events"), stop:
            appending = await started(aio.append(column, b"row"))
            stop.request()
            return await outcome(appending)

    error = run(main())
    with contextlib.suppress(fablock.Error):
        table.flush()
    promised(error is fablock.UnknownOutcome or len(column.read()) == 0, f"it landed after {error}")


def test_stop_swallows_task_cancel(table, other):
    column = table.column("events")

    async def main(turns):
        with other.lock("events"), fablock.Stop():
            appending = await started(aio.append(column, b"row"))
        table.flush(PATIENCE)
        for _ in range(turns):  # The receipt is on its way to the task.
            await asyncio.sleep(0)
        return appending.cancel() and await cancel(appending)

    promised(not any(run(main(turns)) for turns in range(6)), "a cancelled task went on")


def test_cancelled_block_keeps_lock(scene, region):
    server, writing = Server(scene, region, "--memory").start(), threading.Event()

    async def work(table):
        async with aio.lock(table.domain("job")) as guard:
            server.process.pause()
            threading.Thread(target=write, args=(guard,)).start()
            eventually(lambda: is_in_use(guard))
            writing.set()
            await asyncio.sleep(PATIENCE)

    def write(guard):
        with contextlib.suppress(fablock.Error):
            guard.write(0, b"x")

    def is_in_use(guard):
        with contextlib.suppress(RuntimeError):
            return guard.dirty is None
        return True

    async def main(table):
        task = await started(work(table))
        await asyncio.to_thread(writing.wait, PATIENCE)
        task.cancel()
        await asyncio.sleep(0)
        server.process.resume()
        await asyncio.wait([task])
        promised(task.cancelled(), "the block ended with another error")
        with table.lock("job", PATIENCE) as guard:
            assert guard.dirty

    with fablock.Table(server.url, lease=PATIENCE) as table:
        run(main(table))


@pytest.mark.parametrize("outer", ["with", "async with"])
def test_task_waits_for_own_lock(table, outer):
    column = table.column("events")

    async def blocking_append():
        column.append(b"row", PATIENCE)

    async def main():
        async with contextlib.AsyncExitStack() as stack:
            if outer == "with":
                stack.enter_context(table.lock("events"))
            else:
                await stack.enter_async_context(aio.lock(column.domain))
            waits = [aio.lock(column.domain).__aenter__(), aio.append(column, b"row"), blocking_append()]
            errors = [await outcome(wait) for wait in waits]
            errors += [await outcome(column.submit(b"own")), await outcome(aio.flush(table))]
            neighbour = await started(wait_in_turn())
        await neighbour
        return errors

    async def wait_in_turn():
        await aio.append(column, b"another task's")

    refused = fablock.errors.InvalidArgument
    promised(run(main()) == [refused, refused, refused, fablock.Pending, refused], "it was not refused")
    assert [bytes(row) for row in column.read()] == [b"own", b"another task's"]


def test_gather_waits_for_own_lock(table):
    column = table.column("events")

    async def main():
        async with aio.lock(column.domain):
            appending = asyncio.gather(outcome(aio.append(column, b"row")))
            await asyncio.wait([appending], timeout=0.2)
        return await appending

    promised(run(main()) == [fablock.errors.InvalidArgument], "it waited")


def test_task_refused_anothers_lock(table):
    async def main():
        stack = contextlib.AsyncExitStack()
        await stack.enter_async_context(aio.lock(table.domain("job")))
        worker = asyncio.ensure_future(stack.aclose())
        try:
            async with aio.lock(table.domain("job")):
                pass
        finally:
            await worker

    promised(run(outcome(main())) is None, "it was refused")


def test_lock_decorator_works_once(table, other):
    @aio.lock(table.domain("job"))
    async def job():
        with pytest.raises(fablock.Busy):
            other.try_lock("job")

    for _ in range(2):
        run(job())


@pytest.mark.parametrize("start", ["before", "inside"])
def test_deposed_leaders_tasks_append(scene, region, table, other, start):
    """A handler's context is from where its server was started, and a task may outlive the block."""
    column, turn = table.column("events"), asyncio.Event()

    async def work():
        await turn.wait()
        for _ in range(3):
            await outcome(aio.append(column, b"late"))

    async def lead():
        listening = contextvars.copy_context()
        with contextlib.suppress(fablock.Revoked):
            async with aio.lock(table.domain("leader")):
                context = listening if start == "before" else contextvars.copy_context()
                worker = context.run(asyncio.ensure_future, work())
                scene.fablock("revoke", region, table.identity.seat)
                if start == "before":
                    turn.set()
                    await worker
        turn.set()
        await worker

    run(lead())
    promised(len(other.column("events").read()) == 0, "the deposed leader's rows landed")


def test_timed_out_awaits_use_up_descriptors(table, other):
    column = table.column("events")

    async def main():
        await cancel(await started(aio.append(column, b"row")))
        before = descriptors()
        for _ in range(200):
            await cancel(await started(aio.append(column, b"row")))
        return descriptors() - before

    with other.lock("events"):
        grown = run(main())
    promised(grown < 20, f"200 cancelled awaits keep {grown} descriptors")
    table.flush(PATIENCE)
    assert len(column.read()) == 201


def test_async_waiters_use_up_descriptors(table, other):
    async def take_turn():
        async with aio.lock(table.domain("job")):
            pass

    async def main():
        with other.lock("job"):
            before = descriptors()
            waiters = [await started(take_turn()) for _ in range(200)]
            grown = descriptors() - before
        await asyncio.gather(*waiters)
        return grown

    grown = run(main())
    promised(grown < 20, f"200 waiters take {grown} descriptors")


def test_aio_submit_reorders_rows(table, other):
    column = table.column("events", 32 << 20)
    rows = [bytes([number]) + (LARGE if number % 3 else b"") for number in range(12)]

    async def main():
        with other.lock("events"):
            tasks = [await started(aio.append(column, row)) for row in rows]
        await asyncio.gather(*tasks)

    run(main())
    order = [row[0] for row in column.read()]
    promised(order == list(range(12)), f"the rows lie in the order {order}")


def test_a_cancelled_submit_takes_nothing_or_gives_its_submission(table, other):
    column = table.column("events", 32 << 20)

    async def main():
        with other.lock("events"):
            await aio.submit(column, LARGE * 4)
            withdrawn, too_late = [await started(aio.submit(column, LARGE + name)) for name in (b"w", b"t")]
            assert await cancel(withdrawn) is None
        table.flush(PATIENCE)
        await (await cancel(too_late))

    run(main())
    assert [row[-1] for row in column.read()] == [0, ord("t")]


def test_late_cancel_escapes_anyio_scope(table, other):
    """A scope of AnyIO lets a cancellation through unless it has the scope's message."""
    column = table.column("events", 32 << 20)

    async def work():
        await aio.submit(column, LARGE)
        try:
            await asyncio.sleep(PATIENCE)
        except asyncio.CancelledError as cancellation:
            return cancellation.args

    async def main():
        with other.lock("events"):
            await aio.submit(column, LARGE * 4)
            task = await started(work())
        table.flush(PATIENCE)
        task.cancel("the scope's")
        return await task

    promised(run(main()) == ("the scope's",), "the cancellation lost its message")


def test_failed_async_append_still_lands(scene, region, table):
    with table.lock("events"):
        program = scene.python("""
            import asyncio, contextlib, resource
            from fablock import aio
            table = fablock.Table(sys.argv[1])
            column = table.column("events")

            async def main():
                files, submission = [], column.submit(b"submitted")
                resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128))
                with contextlib.suppress(OSError):
                    while True:
                        files.append(open(os.devnull))
                for wait in aio.append(column, b"refused"), submission:
                    try:
                        await wait
                    except fablock.Error as error:
                        print(type(error).__name__)

            asyncio.run(main())
            table.close()
        """, region)
        said = [program.hear(), program.hear()]
    assert program.finish()[0] == 0
    rows = [bytes(row) for row in table.column("events").read()]
    promised((said, rows) == (["System", "Pending"], [b"submitted"]), f"it said {said}, and stored {rows}")


def test_reopened_table_doubles_async_rows(scene, region):
    url = Server(scene, region, "--memory").start().url

    async def main():
        table = fablock.Table(url)
        for _ in range(20):  # The new peer is likely to get the old one's address.
            earlier = await started(outcome(table.column("events").submit(b"row")))
            table.close()
            table = fablock.Table(url)
            later = await outcome(aio.append(table.column("events"), b"row"))
            promised(isinstance(later, fablock.Receipt), f"an append raised {later}, though its row lands")
            await earlier
        with table:
            assert len(table.column("events").read()) == 40

    run(main())


@pytest.mark.parametrize("wait, error", [("lock", fablock.Cancelled), ("wait", fablock.Cancelled),
                                         ("flush", fablock.Cancelled), ("submit", fablock.Cancelled),
                                         ("append", fablock.Cancelled)])
def test_stop_misses_asyncio_waits(table, other, wait, error):
    column, events = table.column("held", 32 << 20), table.dataset("events", {"n": "int8"})
    stop = fablock.Stop()
    waits = {"lock": lambda: aio.lock(column.domain).__aenter__(), "wait": lambda: aio.wait(events, 0),
             "flush": lambda: aio.flush(table), "submit": lambda: aio.submit(column, LARGE * 4),
             "append": lambda: aio.append(column, b"row")}

    async def main():
        column.submit(b"row")
        with stop:
            task = await started(outcome(waits[wait]()))
        stop.request()
        await asyncio.wait([task], timeout=PATIENCE / 3)
        return await cancel(task)

    with other.lock("held"):
        ended = run(main())
    promised(ended is error, f"the wait ended with {ended}")
