"""Who is inside which asyncio block, where blocks are nested or lost."""
import asyncio
import contextlib

import fablock
import pytest
from fablock import aio

from known import known_bug, promised
from peers import STUCK, Peer
from scene import eventually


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


@known_bug(steady=False)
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
                    await asyncio.wait_for(worker, STUCK)
                except fablock.errors.InvalidArgument:
                    return True
                except asyncio.TimeoutError:
                    return False

    with fablock.Table(scene.region()) as table:
        promised(asyncio.run(main(table)), "the task and the holder wait for each other")


@known_bug(steady=False)
def test_domains_won_in_turn_leave_task_fenced(scene):
    """It takes them in nested blocks, and holds both as it appends."""
    region, turn = scene.region(), asyncio.Event()

    async def campaign(table, domains, column):
        await turn.wait()
        for _ in range(5):
            with contextlib.suppress(fablock.Revoked):
                async with contextlib.AsyncExitStack() as held:
                    for domain in domains:
                        await held.enter_async_context(aio.lock(domain))
                    return await aio.append(column, b"row")

    async def main(table):
        domains, column = table.domains(["leader", "counter"]), table.column("plans")
        with pytest.raises(fablock.Revoked):
            async with aio.lock_all(domains):
                successor = asyncio.ensure_future(campaign(table, domains, column))
                scene.fablock("revoke", region, table.identity.seat)
        turn.set()
        return await successor

    with fablock.Table(region) as table:
        promised(asyncio.run(main(table)), "the new term's rows were refused")
