"""Random tasks, threads, tables, blocks, revocations and rows, against the manual's rule for fences.

A row is refused if a guard that was open at its call is lost, unless the row is independent. So is the row of
a task that was started in a block which has since been lost, unless the process holds its domains again.
A plain thread's row is refused too from the end of a lost block until the loop's next lock.
"""
import asyncio
import concurrent.futures
import contextlib
import contextvars
import dataclasses
import random

import fablock
import pytest
from fablock import aio

from known import promised
from scene import PATIENCE, eventually

NAMES = ("a", "b", "c")


def table_of(row):
    return row[0]


@dataclasses.dataclass(eq=False)
class Block:
    names: set
    open: bool = True
    lost: bool = False


class Actor:
    """A task that runs what it is given."""

    def __init__(self, inherited):
        self.inherited, self.own, self.orders = set(inherited), {}, asyncio.Queue()
        self.task = asyncio.ensure_future(self.obey())

    async def obey(self):
        while True:
            order, answer = await self.orders.get()
            try:
                result = order()
                answer.set_result(await result if asyncio.iscoroutine(result) else result)
            except Exception as error:
                answer.set_exception(error)

    def do(self, order):
        answer = asyncio.get_running_loop().create_future()
        self.orders.put_nowait((order, answer))
        return answer

    async def call_back(self, order):
        """Has a callback run it, in a copy of this task's context."""
        loop = asyncio.get_running_loop()
        answer = loop.create_future()
        loop.call_soon(lambda: answer.set_result(order()), context=await self.do(contextvars.copy_context))
        return await answer


class Model:
    """Another peer holds the column, so that each row stays on its way until it is judged."""

    def __init__(self, chance, table, second, other, revoke):
        self.chance, self.table, self.other, self.revoke_peer = chance, table, other, revoke
        self.columns = table.column("rows"), second.column("rows")
        self.domains = dict(zip(NAMES, table.domains(NAMES)))
        self.blocker = other.lock("rows")
        self.actors, self.rows, self.landed, self.sent = [Actor(())], [], [], 0
        self.pool, self.dropped = concurrent.futures.ThreadPoolExecutor(1), []
        self.pool.submit(int).result()

    def open_blocks(self):
        return [block for actor in self.actors for block in actor.own]

    async def start_task(self, actor):
        self.actors.append(await actor.do(lambda: Actor({*actor.inherited, *actor.own})))

    async def start_handler(self, actor):
        self.actors.append(await actor.call_back(lambda: Actor({*actor.inherited, *actor.own})))

    async def enter(self, actor):
        taken = [block for block in self.open_blocks() if not block.lost or block in actor.own]
        free = [name for name in NAMES if not any(name in block.names for block in taken)]
        if not free:
            return
        block = Block(set(self.chance.sample(free, min(len(free), self.chance.choice((1, 1, 2))))))

        async def lock():
            while True:
                with contextlib.suppress(fablock.Revoked):
                    locking = aio.lock_all(self.domains[name] for name in sorted(block.names))
                    await locking.__aenter__()
                    return locking

        actor.own[block] = await actor.do(lock)
        self.dropped.clear()
        actor.inherited -= {old for old in actor.inherited if not old.open and old.names <= block.names}

    async def leave(self, actor):
        if actor.own:
            block, locking = actor.own.popitem()
            block.open = False
            self.dropped.append(block)
            with pytest.raises(fablock.Revoked) if block.lost else contextlib.nullcontext():
                await actor.do(lambda: locking.__aexit__(None, None, None))

    async def leave_any(self, _):
        await self.leave(self.chance.choice([actor for actor in self.actors if actor.own] or self.actors))

    async def submit(self, actor):
        await self.send(actor.do, actor.inherited)

    async def submit_in_callback(self, actor):
        await self.send(actor.call_back, actor.inherited)

    async def submit_by_to_thread(self, actor):
        await self.send(lambda order: actor.do(lambda: asyncio.to_thread(order)), actor.inherited)

    async def submit_by_plain_thread(self, _):
        await self.send(lambda order: asyncio.wrap_future(self.pool.submit(order)), (), self.dropped)

    async def send(self, run, inherited, dropped=()):
        self.sent += 1
        which, independent = self.chance.randrange(len(self.columns)), self.sent % 5 == 0
        row, column = bytes([which]) + b"%d" % self.sent, self.columns[which]
        submission = await run(lambda: (column.independent() if independent else column).submit(row))
        held = {name for block in self.open_blocks() for name in block.names}
        outlived = [block for block in inherited if block.lost and not block.names <= held]
        self.rows.append((row, submission, [] if independent else [*self.open_blocks(), *outlived, *dropped]))

    async def revoke(self, _):
        before = self.table.identity
        self.revoke_peer(before.seat)
        eventually(lambda: self.table.identity != before)
        for block in self.open_blocks():
            block.lost = True

    async def judge(self, _=None):
        self.blocker.unlock()
        for row, submission, blocks in self.rows:
            is_due = not any(block.lost for block in blocks)
            with contextlib.suppress(fablock.Revoked):
                await submission
                self.landed.append(row)
            promised((row in self.landed) == is_due, f"row {row} {'was refused' if is_due else 'landed'}")
        self.rows.clear()
        self.dropped.clear()
        self.blocker = self.other.lock("rows")

    async def run(self, steps):
        weights = {self.start_task: 4, self.enter: 5, self.leave_any: 6, self.submit: 7, self.revoke: 1,
                   self.submit_by_to_thread: 2, self.submit_by_plain_thread: 2, self.judge: 1,
                   self.start_handler: 2, self.submit_in_callback: 2}
        try:
            for step in self.chance.choices(list(weights), list(weights.values()), k=steps):
                await step(self.chance.choice(self.actors[-6:] + self.actors[:2]))
            await self.judge()
            stored = map(bytes, self.other.column("rows").read())
            assert sorted(stored, key=table_of) == sorted(self.landed, key=table_of), "each table's, in order"
        finally:
            self.blocker.unlock()
            while self.open_blocks():
                await self.leave_any(None)


@pytest.mark.parametrize("seed", range(8))
def test_guards_fence_whom_the_manual_says(scene, seed):
    region = scene.region("--profile", "free")
    table, second, other = (scene.enter_context(fablock.Table(region, lease=PATIENCE)) for _ in range(3))

    async def main():
        model = Model(random.Random(seed), table, second, other,
                      lambda seat: scene.fablock("revoke", region, seat))
        await asyncio.wait_for(model.run(300), 4 * PATIENCE)

    asyncio.run(main())
    for each in table, second:
        with contextlib.suppress(fablock.Revoked):
            each.flush(PATIENCE)
