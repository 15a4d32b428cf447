"""Who is inside which asyncio block, where blocks are nested or lost."""
import asyncio
import contextlib

import fablock
import pytest
from fablock import aio

from known import promised
from links import Link
from peers import Peer
from scene import PATIENCE, eventually
from servers import Server


@pytest.mark.parametrize("start", ["to_thread", "task"])
def test_probe_unfences_lost_blocks_work(scene, start):
    """It lets go at once, and another peer takes over. Work that it starts then has won nothing."""
    region, ended = scene.region(), asyncio.Event()

    def is_vacant(office):
        with contextlib.suppress(fablock.Revoked, fablock.errors.Busy):
            office.try_lock().unlock()
            return True

    def lands(column):
        for _ in range(3):
            with contextlib.suppress(fablock.Revoked):
                return column.append(b"the old leader's")

    async def later(column):
        await ended.wait()
        return lands(column)

    async def main(table):
        office, column = table.domain("leader"), table.column("plans")
        with pytest.raises(fablock.Revoked):
            async with aio.lock(office):
                scene.fablock("revoke", region, table.identity.seat)
                eventually(lambda: is_vacant(office))
                Peer(scene, region).holding("leader")
                if start == "to_thread":
                    work = asyncio.ensure_future(asyncio.sleep(0, await asyncio.to_thread(lands, column)))
                else:
                    work = asyncio.ensure_future(later(column))
        ended.set()
        return await work

    with fablock.Table(region) as table:
        promised(not asyncio.run(main(table)), "the deposed leader's row landed under its successor")


def test_nested_block_hides_awaited_tasks_deadlock(scene):
    """The holder has entered a second block since it started the task."""
    async def main(table):
        events = table.column("events")
        async with aio.lock(events.domain):
            async def work():
                await aio.append(events, b"row")

            worker = asyncio.ensure_future(work())
            async with aio.lock(table.domain("b")):
                try:
                    await asyncio.wait_for(worker, PATIENCE)
                except fablock.errors.InvalidArgument:
                    return True
                except asyncio.TimeoutError:
                    return False

    with fablock.Table(scene.region()) as table:
        promised(asyncio.run(main(table)), "the task and the holder wait for each other")


async def take(held, domain, how):
    if how == "async with":
        return await held.enter_async_context(aio.lock(domain))
    return held.enter_context(domain.lock(PATIENCE))


def after_a_lost_block(scene, work):
    """Runs `work(domains, column)` in a task of a deposed lock_all, again as long as it raises Revoked."""
    region, turn = scene.region(), asyncio.Event()

    async def campaign(domains, column):
        await turn.wait()
        for _ in range(5):
            with contextlib.suppress(fablock.Revoked):
                return await work(domains, column)

    async def main(table):
        domains, column = table.domains(["leader", "counter"]), table.column("plans")
        with pytest.raises(fablock.Revoked):
            async with aio.lock_all(domains):
                successor = asyncio.ensure_future(campaign(domains, column))
                scene.fablock("revoke", region, table.identity.seat)
        turn.set()
        return await asyncio.wait_for(successor, PATIENCE)

    with fablock.Table(region) as table:
        result = asyncio.run(main(table))
        with contextlib.suppress(fablock.Revoked):
            table.flush(PATIENCE)
        return result


@pytest.mark.parametrize("first", ["async with", "with"])
@pytest.mark.parametrize("second", ["async with", "with"])
def test_domains_won_in_turn_leave_task_fenced(scene, first, second):
    """It takes them in nested blocks, and holds both as it appends."""
    async def work(domains, column):
        async with contextlib.AsyncExitStack() as held:
            for domain, how in zip(domains, (first, second)):
                await take(held, domain, how)
            with pytest.raises(fablock.errors.InvalidArgument):
                await aio.lock(domains[0]).__aenter__()
            return await aio.append(column, b"row")

    promised(after_a_lost_block(scene, work), "the new term's rows were refused")


@pytest.mark.parametrize("how", ["async with", "with"])
def test_domains_that_are_never_held_together_free_no_task(scene, how):
    async def work(domains, column):
        async with contextlib.AsyncExitStack() as held:
            (await take(held, domains[0], how)).unlock()
            await take(held, domains[1], how)
            return await aio.append(column, b"row")

    assert not after_a_lost_block(scene, work)


@pytest.mark.parametrize("case, lands", [("plain", True), ("joint", True), ("unlocked early", True),
                                         ("under a guard", False), ("in a with", True), ("cut", False)])
def test_a_handlers_row_outlasts_only_blocks_that_have_unlocked(scene, case, lands):
    server, stop = Server(scene, scene.region("--profile", "free"), "--memory").start(), fablock.Stop()
    link = Link(scene, server)

    async def main(table, blocker):
        loop, column, joined = asyncio.get_running_loop(), table.column("clicks"), table.column("views")
        sent, office = loop.create_future(), table.domain("leader")

        def handle(under):
            with table.lock("cache") if case == "in a with" else contextlib.nullcontext():
                sent.set_result(fablock.submit_all([column, joined], [b"row"] * 2) if case == "joint"
                                else column.submit(b"row", under=under))

        async with contextlib.AsyncExitStack() as held:
            leader = await held.enter_async_context(aio.lock(office)) if case == "under a guard" else None
            async with aio.lock(table.domain("counter")) as guard:
                loop.call_soon(handle, leader)
                await sent
                if case == "unlocked early":
                    guard.unlock()
                if case == "cut":
                    guard.append(b"first")
                    link.on_request = lambda _, data: b"cut here" in data and (link.cut(), stop.request())
                    with stop, pytest.raises(fablock.Error):
                        guard.append(b"cut here")
                    link.on_request = lambda *_: None
                    link.mend()
            scene.fablock("revoke", server.url, table.identity.seat)
            blocker.unlock()
            return await sent.result()

    with fablock.Table(link.url, lease=PATIENCE) as table, fablock.Table(server.url, lease=PATIENCE) as other:
        with contextlib.nullcontext() if lands else pytest.raises(fablock.Revoked):
            asyncio.run(asyncio.wait_for(main(table, other.lock("clicks")), PATIENCE))
        assert len(other.column("clicks").read()) == lands


async def first_as_completed(tasks):
    return await next(asyncio.as_completed(tasks))


async def first_of_wait(tasks):
    done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    return done.pop().result()


@pytest.mark.parametrize("first_of", [first_as_completed, first_of_wait])
@pytest.mark.parametrize("way_out", [False, True])
def test_a_race_is_refused_only_if_all_of_it_waits_for_the_holder(scene, first_of, way_out):
    async def main(column):
        async with aio.lock(column.domain):
            works = [aio.append(column, b"row") for _ in range(3)] + [asyncio.sleep(0.3)] * way_out
            tasks = [asyncio.ensure_future(work) for work in works]
            with contextlib.suppress(fablock.errors.InvalidArgument):
                await first_of(tasks)
        await asyncio.gather(*tasks, return_exceptions=True)
        return len(column.read())

    with fablock.Table(scene.region()) as table:
        assert (asyncio.run(asyncio.wait_for(main(table.column("events")), PATIENCE)) == 3) == way_out


@pytest.mark.parametrize("first_of", [first_as_completed, first_of_wait])
@pytest.mark.parametrize("shielded", [False, True])
def test_race_refuses_for_a_waiter_that_left(scene, first_of, shielded):
    """One of the two gives up its wait for the holder, and only then does the other begin its own."""
    async def main(column):
        gave_up, attempts = asyncio.Event(), []

        async def impatient():
            attempts.append(asyncio.ensure_future(aio.append(column, b"early")))
            attempt = asyncio.shield(attempts[0]) if shielded else attempts[0]
            asyncio.get_running_loop().call_later(0.3, attempt.cancel)
            with contextlib.suppress(asyncio.CancelledError):
                await attempt
            gave_up.set()
            await asyncio.sleep(0.3)

        async def patient():
            await gave_up.wait()
            await aio.append(column, b"late")

        async with aio.lock(column.domain):
            tasks = [asyncio.ensure_future(work()) for work in (impatient, patient)]
            with contextlib.suppress(fablock.errors.InvalidArgument):
                await first_of(tasks)
        await asyncio.wait(attempts)
        return await asyncio.gather(*tasks, return_exceptions=True)

    with fablock.Table(scene.region()) as table:
        promised(asyncio.run(main(table.column("events"))) == [None, None], "the other was refused")


def test_a_race_that_has_a_timeout_is_left_alone(scene):
    async def main(column):
        async with aio.lock(column.domain):
            tasks = [asyncio.ensure_future(aio.append(column, b"row")) for _ in range(2)]
            with pytest.raises(asyncio.TimeoutError):
                await next(asyncio.as_completed(tasks, timeout=0.6))
        await asyncio.gather(*tasks)

    with fablock.Table(scene.region()) as table:
        asyncio.run(main(table.column("events")))


def test_finished_race_refuses_its_loser(scene):
    """The loser asks for the lock in the turn in which the winner ends. It takes Python 3.14 to show."""
    async def append(column, first):
        await first
        await aio.append(column, b"row")

    async def race(column):
        first = asyncio.get_running_loop().create_future()
        second = asyncio.ensure_future(append(column, first))
        asyncio.get_running_loop().call_soon(first.set_result, None)
        await asyncio.wait([first, second], return_when=asyncio.FIRST_COMPLETED)
        return [second]

    async def main(column):
        async with aio.lock(column.domain):
            losers = await asyncio.ensure_future(race(column))
        return await asyncio.gather(*losers, return_exceptions=True)

    with fablock.Table(scene.region()) as table:
        promised(asyncio.run(main(table.column("events"))) == [None], "the loser was refused")
