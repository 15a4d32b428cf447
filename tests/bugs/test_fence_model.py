"""Random tasks, blocks, revocations and rows, against the manual's rule for whom a block fences."""
import asyncio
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


@dataclasses.dataclass(eq=False)
class Block:
    names: set
    life: int
    open: bool = True
    lost: bool = False


class Actor:
    """A task that runs what it is given."""

    def __init__(self, is_handler, inherited, wins):
        self.is_handler, self.inherited, self.wins = is_handler, set(inherited), list(wins)
        self.own, self.orders = {}, asyncio.Queue()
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

    def blocks(self):
        return {block for block in (*self.inherited, *self.own) if block.open or block.lost}


class Model:
    """Another peer holds the column, so that each row stays on its way until it is judged."""

    def __init__(self, chance, table, other, revoke):
        self.chance, self.table, self.other, self.revoke_peer = chance, table, other, revoke
        self.column, self.domains = table.column("rows"), dict(zip(NAMES, table.domains(NAMES)))
        self.blocker = other.lock("rows")
        self.actors, self.life, self.rows, self.landed, self.sent = [Actor(False, (), ())], 0, [], [], 0

    def open_blocks(self):
        return [block for actor in self.actors for block in actor.own]

    async def start_task(self, actor):
        self.actors.append(await actor.do(lambda: Actor(actor.is_handler, actor.blocks(), actor.wins)))

    async def start_handler(self, actor):
        inherited = [block for block in actor.blocks() if block.open]
        self.actors.append(await actor.call_back(lambda: Actor(True, inherited, actor.wins)))

    async def enter(self, actor):
        taken = [block for block in self.open_blocks() if not block.lost or block in actor.own]
        free = [name for name in NAMES if not any(name in block.names for block in taken)]
        if not free:
            return
        block = Block(set(self.chance.sample(free, min(len(free), self.chance.choice((1, 1, 2))))), self.life)

        async def lock():
            while True:
                with contextlib.suppress(fablock.Revoked):
                    locking = aio.lock_all(self.domains[name] for name in sorted(block.names))
                    await locking.__aenter__()
                    return locking

        actor.own[block] = await actor.do(lock)
        actor.wins.append(block)
        held = {name for won in actor.wins if won.open and not won.lost for name in won.names}
        actor.inherited -= {old for old in actor.inherited if old.lost and old.names <= held}

    async def leave(self, actor):
        if actor.own:
            block, locking = actor.own.popitem()
            block.open = False
            with pytest.raises(fablock.Revoked) if block.lost else contextlib.nullcontext():
                await actor.do(lambda: locking.__aexit__(None, None, None))

    async def leave_any(self, _):
        await self.leave(self.chance.choice([actor for actor in self.actors if actor.own] or self.actors))

    async def submit(self, actor):
        await self.send(actor.do, actor.blocks(), actor.is_handler)

    async def submit_in_callback(self, actor):
        await self.send(actor.call_back, (), True)

    async def send(self, run, blocks, is_handler):
        self.sent += 1
        row = b"%d" % self.sent
        submission = await run(lambda: self.column.submit(row))
        self.rows.append((row, submission, self.life, blocks, self.open_blocks() if is_handler else ()))

    async def revoke(self, _):
        before = self.table.identity
        self.revoke_peer(before.seat)
        eventually(lambda: self.table.identity != before)
        self.life += 1
        for block in self.open_blocks():
            block.lost = True

    async def judge(self, _=None):
        self.blocker.unlock()
        for row, submission, life, around, beside in self.rows:
            is_due = not any(block.lost for block in (*around, *beside)) and (not around or life == self.life)
            with contextlib.suppress(fablock.Revoked):
                await submission
                self.landed.append(row)
            promised((row in self.landed) == is_due, f"row {row} {'was refused' if is_due else 'landed'}")
        self.rows.clear()
        self.blocker = self.other.lock("rows")

    async def run(self, steps):
        weights = {self.start_task: 3, self.start_handler: 2, self.enter: 6, self.leave_any: 5,
                   self.submit: 9, self.submit_in_callback: 2, self.revoke: 1, self.judge: 1}
        try:
            for step in self.chance.choices(list(weights), list(weights.values()), k=steps):
                await step(self.chance.choice(self.actors[-6:] + self.actors[:2]))
            await self.judge()
            assert [bytes(row) for row in self.other.column("rows").read()] == self.landed
        finally:
            self.blocker.unlock()
            while self.open_blocks():
                await self.leave_any(None)


@pytest.mark.parametrize("seed", range(8))
def test_blocks_fence_whom_the_manual_says(scene, seed):
    region = scene.region("--profile", "free")

    async def main():
        model = Model(random.Random(seed), table, other, lambda seat: scene.fablock("revoke", region, seat))
        await asyncio.wait_for(model.run(300), 4 * PATIENCE)

    with fablock.Table(region, lease=PATIENCE) as table, fablock.Table(region, lease=PATIENCE) as other:
        asyncio.run(main())
        with contextlib.suppress(fablock.Revoked):
            table.flush(PATIENCE)
