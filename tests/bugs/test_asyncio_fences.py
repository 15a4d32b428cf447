"""Which tasks an `async with aio.lock` fences, and which of their waits it refuses."""
import asyncio
import contextlib
import contextvars
import socket
import sys
import threading

import fablock
import pytest
from fablock import aio

from known import known_bug, promised, promised_outcome
from links import Link
from scene import PATIENCE
from servers import Server
from tasks import outcome, run

Refused = fablock.errors.InvalidArgument


@pytest.fixture
def region(scene):
    return scene.region("--profile", "free")


@pytest.fixture
def table(region):
    with fablock.Table(region) as opened:
        yield opened
        with contextlib.suppress(fablock.Revoked):
            opened.flush(PATIENCE)


@pytest.fixture
def depose(scene, region, table):
    return lambda: scene.fablock("revoke", region, table.identity.seat)


async def lands(column):
    """The first try may only tell of the revocation."""
    return any([isinstance(await outcome(aio.append(column, b"row")), fablock.Receipt) for _ in range(3)])


async def lands_after(turn, column):
    await turn.wait()
    return await lands(column)


class Service:
    """Each line that it gets is tried as a row."""

    def __init__(self, column, style):
        self.column, self.style, self.writers, self.stored = column, style, [], 0

    async def start(self):
        loop, service = asyncio.get_running_loop(), self

        class Direct(asyncio.Protocol):
            def connection_made(self, transport):
                self.transport = transport

            def data_received(self, data):
                for _ in range(3):
                    with contextlib.suppress(fablock.Revoked):
                        service.column.append(data, PATIENCE)
                        service.stored += 1
                self.transport.write(b"\n")

        async def handle(reader, writer):
            with contextlib.closing(writer):
                while await reader.readline():
                    self.stored += await asyncio.ensure_future(lands(self.column))
                    writer.write(b"\n")

        self.server = await (asyncio.start_server(handle, "127.0.0.1", 0) if self.style == "streams"
                             else loop.create_server(Direct, "127.0.0.1", 0))
        return self

    async def connect(self):
        """Gives a function that says whether a request stored anything."""
        reader, writer = await asyncio.open_connection(*self.server.sockets[0].getsockname())
        self.writers.append(writer)

        async def stores():
            before = self.stored
            writer.write(b"order\n")
            await reader.readline()
            return self.stored > before

        await stores()
        return stores

    def close(self):
        for each in (*self.writers, self.server):
            each.close()


async def serve_while_deposed(table, depose, style, connected):
    with contextlib.closing(await Service(table.column("orders"), style).start()) as service:
        stores = await service.connect() if connected == "first" else None
        if connected == "between terms":
            async with aio.lock(table.domain("leader")):
                pass
            stores = await service.connect()
        with pytest.raises(fablock.Revoked):
            async with aio.lock(table.domain("leader")):
                stores = stores or await service.connect()
                depose()
                late = await stores()
        assert await stores(), "the handler stayed fenced after the block"
        return late


@pytest.mark.parametrize("style, connected", [("streams", "inside"), ("streams", "between terms"),
                                              ("protocol", "inside"), ("protocol", "first")])
def test_deposed_leaders_handlers_append(table, depose, style, connected):
    promised(not run(serve_while_deposed(table, depose, style, connected)), "the deposed leader's row landed")


def test_deposed_leaders_oldest_handlers_append(table, depose):
    promised(not run(serve_while_deposed(table, depose, "streams", "first")), "its row landed")


class UnknownLoop(asyncio.SelectorEventLoop):
    """It makes its tasks by itself, as uvloop's does."""

    def create_task(self, work, **options):
        factory = self.get_task_factory()
        return factory(self, work) if factory else asyncio.Task(work, loop=self, **options)

    def run(self, main):
        with contextlib.closing(self):
            result = self.run_until_complete(asyncio.wait_for(main, PATIENCE))
            for task in asyncio.all_tasks(self):
                self.run_until_complete(task)
            return result


def test_a_block_fences_every_task_of_an_unknown_kind_of_loop(table, depose):
    promised(not UnknownLoop().run(serve_while_deposed(table, depose, "streams", "first")), "its row landed")


async def append_beside_a_lost_block(table, depose):
    """Whether a plain row and an independent one land."""
    column, held, done = table.column("clicks"), asyncio.Event(), asyncio.Event()

    async def hold():
        async with aio.lock(table.domain("leader")):
            held.set()
            await done.wait()

    holder = asyncio.ensure_future(hold())
    await held.wait()
    depose()
    landed = [await asyncio.ensure_future(lands(each)) for each in (column, column.independent())]
    done.set()
    assert await outcome(holder) is fablock.Revoked
    return landed


@pytest.mark.parametrize("running", [run, lambda main: UnknownLoop().run(main)])
def test_a_lost_block_fences_every_task_but_for_independent_rows(table, depose, running):
    promised(running(append_beside_a_lost_block(table, depose)) == [False, True], "the wrong rows landed")


@pytest.mark.parametrize("running", [run, lambda main: UnknownLoop().run(main)])
def test_a_fresh_winner_needs_its_own_table_beside_a_lost_block(region, table, depose, running):
    async def win(own):
        for _ in range(5):
            try:
                async with aio.lock(own.domain("plans")) as guard:
                    return guard.append(b"row")
            except fablock.Revoked as refusal:
                message = str(refusal)
        return message

    async def main():
        with pytest.raises(fablock.Revoked):
            async with aio.lock(table.domain("leader")):
                depose()
                outcomes = [await asyncio.ensure_future(win(each)) for each in (table, independent)]
        return outcomes

    with fablock.Table(region, independent=True) as independent:
        refusal, receipt = running(main())
    promised("'leader'" in refusal and "independent" in refusal, refusal)
    promised(isinstance(receipt, fablock.Receipt), "a row through an independent table was refused")


@pytest.mark.parametrize("helper", ["thread", "executor"])
def test_helper_thread_escapes_fence(table, depose, helper):
    column, dataset = table.column("plans"), table.dataset("steps", {"id": "int64"})

    def work():
        for change in (lambda: column.append(b"row"), lambda: dataset.append((1,))) * 3:
            with contextlib.suppress(fablock.Revoked):
                change()
        dataset.independent().append((2,))

    async def main():
        async with aio.lock(table.domain("leader")):
            depose()
            await asyncio.get_running_loop().run_in_executor(None, work)

    with pytest.raises(fablock.Revoked):
        if helper == "executor":
            run(main())
        with table.lock("leader"):
            depose()
            thread = threading.Thread(target=work)
            thread.start(), thread.join()
    promised((len(column.read()), dataset.bounds()) == (0, (0, 1)), "the deposed leader's rows landed")


def test_a_task_that_outlives_a_lost_plain_block_stays_refused(table, depose):
    column, turn = table.column("plans"), asyncio.Event()

    async def main():
        with pytest.raises(fablock.Revoked), table.lock("leader"):
            worker = asyncio.ensure_future(lands_after(turn, column))
            depose()
        turn.set()
        return await worker, await lands(column)

    promised(run(main()) == (False, True), "the wrong rows landed")


def test_the_standard_library_is_left_as_it_is():
    assert not hasattr(asyncio.BaseEventLoop.create_task, "__wrapped__")
    assert not hasattr(socket.socket.accept, "__wrapped__")


async def handled_under_a_lost_lock(table, depose, handle):
    """The handler's task is made directly, in a context from before the lock."""
    loop, listening = asyncio.get_running_loop(), contextvars.copy_context()
    request = loop.create_future()
    with pytest.raises(fablock.Revoked):
        async with aio.lock(table.domain("leader")):
            depose()
            loop.call_soon(lambda: request.set_result(asyncio.Task(handle())), context=listening)
            landed = await (await request)
    return landed


@pytest.mark.parametrize("in_a_child", [False, True])
def test_aiohttp_on_uvloop_escapes_leaders_fence(table, depose, in_a_child):
    """Its handlers' tasks are made with no help from the loop."""
    column = table.column("plans")

    async def handle():
        return await (asyncio.ensure_future(lands(column)) if in_a_child else lands(column))

    promised(not run(handled_under_a_lost_lock(table, depose, handle)), "the deposed leader's row landed")


@pytest.mark.parametrize("first", ["the server calls", "it starts a task", "nothing"])
def test_unseen_handlers_threads_escape_fence(table, depose, first):
    column = table.column("plans")

    def store():
        for _ in range(3):
            with contextlib.suppress(fablock.Revoked):
                return column.append(b"row", PATIENCE)

    async def handle():
        storing = asyncio.to_thread(store)
        return await (asyncio.ensure_future(storing) if first == "it starts a task" else storing)

    async def main():
        if first == "the server calls":
            table.column("plans")
        return await handled_under_a_lost_lock(table, depose, handle)

    promised(not UnknownLoop().run(main()), "the deposed leader's row landed")


@pytest.mark.parametrize("style", ["sock_accept", "accept", "datagram"])
def test_accept_loops_handlers_escape_fence(scene, table, depose, style):
    column, door = table.column("plans"), str(scene.folder / "door")
    kind = socket.SOCK_DGRAM if style == "datagram" else socket.SOCK_STREAM
    listener, client = (scene.enter_context(socket.socket(socket.AF_UNIX, kind)) for _ in range(2))
    listener.bind(door)
    listener.setblocking(False)
    if style != "datagram":
        listener.listen()

    async def serve(loop, knocked):
        if style == "datagram":
            await loop.sock_recv(listener, 1)
        elif style == "accept":
            await knocked.wait()
            scene.enter_context(listener.accept()[0])
        else:
            scene.enter_context((await loop.sock_accept(listener))[0])
        return await asyncio.ensure_future(lands(column))

    async def main():
        knocked = asyncio.Event()
        server = asyncio.ensure_future(serve(asyncio.get_running_loop(), knocked))
        with pytest.raises(fablock.Revoked):
            async with aio.lock(table.domain("leader")):
                depose()
                client.connect(door)
                client.send(b"!")
                knocked.set()
                await server
        return server.result()

    promised(not run(main()), "the deposed leader's row landed")


def test_threaded_lock_leaves_child_tasks_unfenced(table, depose):
    column = table.column("plans")

    async def main():
        with pytest.raises(fablock.Revoked), await asyncio.to_thread(table.lock, "leader"):
            depose()
            landed = await asyncio.ensure_future(lands(column))
        assert await asyncio.ensure_future(lands(column)), "the loop stayed fenced"
        return landed

    promised(not run(main()), "the deposed leader's row landed")


@pytest.mark.parametrize("kind", [asyncio.SelectorEventLoop, UnknownLoop])
def test_aio_lock_breaks_anyio_on_eager_loop(table, kind):
    """AnyIO looks at the code of the loop's task factory."""
    def factory(loop, work, **options):
        return asyncio.Task(work, loop=loop, **options)

    async def main():
        async with aio.lock(table.domain("leader")):
            return loop.get_task_factory()

    with contextlib.closing(kind()) as loop:
        loop.set_task_factory(factory)
        found = loop.run_until_complete(main())
    promised(getattr(found, "__code__", None) is factory.__code__, "the factory is hidden")
    assert found is factory


def test_a_block_keeps_the_loops_task_factory(table):
    made = []

    def factory(loop, work, **options):
        made.append(asyncio.Task(work, loop=loop, **options))
        return made[-1]

    async def main():
        asyncio.get_running_loop().set_task_factory(factory)
        async with aio.lock(table.domain("leader")):
            task = asyncio.ensure_future(asyncio.sleep(0))
            await task
        return task in made

    assert run(main())


@pytest.mark.parametrize("ending", ["exit", "exception", "unlock", "in-another-task"])
def test_deposed_blocks_tasks_outlive_fence(table, depose, ending):
    column, turn = table.column("plans"), asyncio.Event()

    async def work():
        await turn.wait()
        return [await lands(column), await asyncio.ensure_future(lands(column))]

    async def main():
        stack, block = contextlib.AsyncExitStack(), aio.lock(table.domain("leader"))
        with pytest.raises(KeyError if ending == "exception" else fablock.Revoked):
            async with stack:
                entering = stack.enter_async_context(block)
                guard = await (asyncio.ensure_future(entering) if ending == "in-another-task" else entering)
                worker = asyncio.ensure_future(work())
                depose()
                if ending == "exception":
                    raise KeyError
                if ending == "unlock":
                    guard.unlock()
        assert await lands(column) and await asyncio.ensure_future(lands(column)), "the leader stayed fenced"
        async with aio.lock(table.domain("another")):  # Only the lost domain would vouch for its tasks.
            turn.set()
            return await worker

    promised(run(main()) == [False, False], "the deposed leader's rows landed")


def test_a_task_that_outlives_a_sound_block_outlasts_revocations(table, depose):
    column, turn = table.column("plans"), asyncio.Event()

    async def main():
        async with aio.lock(table.domain("set-up")):
            worker = asyncio.ensure_future(lands_after(turn, column))
        depose()
        turn.set()
        return await worker

    assert run(main())


@pytest.mark.parametrize("start", ["callback", "task"])
def test_reelected_leader_can_never_append(table, depose, start):
    column, office = table.column("plans"), table.domain("leader")

    async def campaign(deposed):
        await deposed.wait()
        while (landed := await outcome(lead())) is fablock.Revoked:
            pass
        return landed

    async def lead():
        async with aio.lock(office):
            return await lands(column) and await asyncio.ensure_future(lands(column))

    async def main():
        loop, deposed = asyncio.get_running_loop(), asyncio.Event()
        successor = loop.create_future()
        with pytest.raises(fablock.Revoked):
            async with aio.lock(office):
                def begin():
                    successor.set_result(asyncio.ensure_future(campaign(deposed)))

                loop.call_soon(begin) if start == "callback" else begin()
                await successor
                depose()
        deposed.set()
        return await successor.result()

    promised(run(main()), "the new term's rows were refused")


def test_leaders_own_server_appends_after_deposal(table, depose):
    async def main():
        with pytest.raises(fablock.Revoked):
            async with aio.lock(table.domain("leader")):
                service = await Service(table.column("orders"), "streams").start()
                stores = await service.connect()
                depose()
        with contextlib.closing(service):
            return await stores()

    promised(not run(main()), "the deposed leader's row landed")


def test_reelected_task_waits_for_own_lock(table, depose):
    column, office, turn = table.column("plans"), table.domain("leader"), asyncio.Event()

    async def lead():
        async with aio.lock(column.domain), aio.lock(office):
            return await outcome(aio.append(column, b"row"))

    async def campaign():
        await turn.wait()
        while (ended := await outcome(lead())) is fablock.Revoked:
            pass
        return ended

    async def main():
        with pytest.raises(fablock.Revoked):
            async with aio.lock(office):
                successor = asyncio.ensure_future(campaign())
                depose()
        turn.set()
        return await successor

    promised(run(main()) is Refused, "it was not refused")


def test_reelected_by_blocking_lock_stays_fenced(table, depose):
    column, office, turn = table.column("plans"), table.domain("leader"), asyncio.Event()

    async def campaign():
        await turn.wait()
        while True:
            with contextlib.suppress(fablock.Revoked), office.lock(PATIENCE):
                return await lands(column)
            await asyncio.sleep(0)

    async def main():
        with pytest.raises(fablock.Revoked):
            async with aio.lock(office):
                successor = asyncio.ensure_future(campaign())
                depose()
        turn.set()
        return await successor

    promised(run(main()), "the new term's rows were refused")


def test_older_tasks_lock_refused_by_bounded_wait(table):
    account, held = table.domain("account"), asyncio.Event()

    async def work():
        await held.wait()
        async with aio.lock(account):
            pass

    async def main():
        async with aio.lock(table.domain("leader")):
            worker = asyncio.ensure_future(outcome(work()))
            async with aio.lock(account):
                held.set()
                await asyncio.wait([worker], timeout=0.6)
            return await worker

    promised(run(main()) is None, "it was refused")


def test_emptied_aio_guard_fences_after_block(scene, region):
    server, stop = Server(scene, region, "--memory").start(), fablock.Stop()
    link = Link(scene, server)

    async def main(table):
        column = table.column("plans")
        async with aio.lock(table.domain("account")) as guard:
            guard.append(b"first")
            link.on_request = lambda _, data: b"cut here" in data and (link.cut(), stop.request())
            with stop, pytest.raises(fablock.Error):
                guard.append(b"cut here")
            assert not guard.held
            link.on_request = lambda *_: None
            link.mend()
        assert await lands(column)
        scene.fablock("revoke", server.url, table.identity.seat)
        return await lands(column)

    with fablock.Table(link.url, lease=PATIENCE) as table:
        promised(run(main(table)), "the task stayed fenced")


@pytest.mark.parametrize("lost", [["leader"], ["leader", "counter"]])
def test_another_lock_does_not_free_a_deposed_leaders_task(table, depose, lost):
    column, turn = table.column("plans"), asyncio.Event()

    async def count():
        async with aio.lock(table.domain("counter")):
            return await lands(column)

    async def work():
        await turn.wait()
        return [await outcome(count()) for _ in range(3)]

    async def main():
        with pytest.raises(fablock.Revoked):
            async with aio.lock_all(table.domains(lost)):
                worker = asyncio.ensure_future(work())
                depose()
        turn.set()
        return await worker

    outcomes = run(main())
    assert True not in outcomes and outcomes[-1] is False


@pytest.mark.parametrize("independent", [pytest.param(False, marks=known_bug()), True])
def test_connection_fenced_for_good_by_flow_control(table, depose, independent):
    """A callback has the context in which it was set up, as a transport's has after resume_reading()."""
    column = table.column("log").independent() if independent else table.column("log")

    async def handle():
        """The first tries may only tell of the revocation."""
        return [await outcome(aio.append(column, b"row")) for _ in range(3)][-1]

    async def main():
        with pytest.raises(fablock.Revoked):
            async with aio.lock(table.domain("account")):
                context = contextvars.copy_context()
                depose()
        loop = asyncio.get_running_loop()
        request = loop.create_future()
        loop.call_soon(lambda: request.set_result(asyncio.ensure_future(handle())), context=context)
        return await (await request)

    last = run(main())
    promised_outcome("done" if isinstance(last, fablock.Receipt) else last, bug=fablock.Revoked)


def test_handlers_row_lost_for_anothers_finished_block(region, table, depose):
    column = table.column("clicks")

    async def main(blocker):
        loop = asyncio.get_running_loop()
        sent = loop.create_future()
        async with aio.lock(table.domain("counter")):
            loop.call_soon(lambda: sent.set_result(column.submit(b"click")))
            await sent
        depose()
        blocker.unlock()
        return await outcome(sent.result())

    with fablock.Table(region) as other:
        promised(run(main(other.lock("clicks"))) is not fablock.Revoked, "the row was refused")


async def later(work):
    task = asyncio.ensure_future(work)
    await asyncio.sleep(0)
    return await task


async def in_a_group(work):
    async with asyncio.TaskGroup() as group:
        task = group.create_task(work)
        await asyncio.sleep(0)
    return task.result()


async def first_of_gather(work):
    return (await asyncio.gather(work))[0]


@pytest.mark.parametrize("through", [
    asyncio.ensure_future, asyncio.shield, first_of_gather, later,
    lambda work: asyncio.wait_for(first_of_gather(work), PATIENCE),
    pytest.param(in_a_group, marks=pytest.mark.skipif(sys.version_info < (3, 11), reason="no TaskGroup"))])
def test_a_wait_that_its_holder_awaits_is_refused(table, through):
    column = table.column("events")

    async def lock():
        async with aio.lock(column.domain):
            pass

    async def main():
        async with aio.lock(column.domain):
            return [await through(outcome(aio.append(column, b"row"))), await through(outcome(lock()))]

    promised(run(main()) == [Refused] * 2, "it was not refused")
    table.flush(PATIENCE)
    assert len(column.read()) == 0


def test_as_completed_waits_for_own_lock(table):
    column = table.column("events")

    async def main():
        async with aio.lock(column.domain):
            appending = asyncio.ensure_future(outcome(aio.append(column, b"row")))
            with contextlib.suppress(asyncio.TimeoutError):
                await next(asyncio.as_completed([appending], timeout=0.6))
        return await appending

    promised(run(main()) is Refused, "it was not refused")


def test_gathered_submissions_wait_for_own_lock(table):
    column = table.column("events")

    async def main():
        async with aio.lock(column.domain):
            return await outcome(asyncio.gather(await aio.submit(column, b"row")))

    promised(run(main()) is fablock.Pending, "it was not refused")


def test_exit_stack_holder_waits_for_own_lock(table):
    column = table.column("events")

    async def main():
        async with contextlib.AsyncExitStack() as stack:
            await stack.enter_async_context(aio.lock(column.domain))
            await asyncio.ensure_future(asyncio.sleep(0))
            return await outcome(aio.append(column, b"row"))

    promised(run(main()) is Refused, "it was not refused")


def test_holders_bounded_wait_kills_background_writer(table):
    column, held = table.column("events"), asyncio.Event()

    async def write():
        await held.wait()
        return await outcome(aio.append(column, b"row"))

    async def main():
        writer = asyncio.ensure_future(write())
        async with aio.lock(column.domain):
            held.set()
            await asyncio.wait([writer], timeout=0.05)
        return await writer

    promised(run(main()) is not Refused, "it was refused")


def test_a_holder_may_start_an_append_that_it_does_not_wait_for(table):
    column = table.column("events")

    async def main():
        async with aio.lock(column.domain):
            appending = asyncio.gather(aio.append(column, b"row"))
            await asyncio.wait([appending, asyncio.ensure_future(asyncio.sleep(0))],
                               return_when=asyncio.FIRST_COMPLETED)
        await appending

    run(main())
    assert len(column.read()) == 1


@pytest.mark.skipif(sys.version_info < (3, 11), reason="tasks cannot share a context")
def test_task_refused_lock_of_one_that_shares_its_context(table):
    held = asyncio.Event()

    async def first():
        async with aio.lock(table.domain("job")):
            held.set()
            await asyncio.sleep(0)

    async def second():
        await held.wait()
        async with aio.lock(table.domain("job")):
            pass

    async def main():
        context = contextvars.copy_context()
        await asyncio.gather(*(asyncio.create_task(work(), context=context) for work in (first, second)))

    promised(run(outcome(main())) is None, "it was refused")
