"""A holder awaits the first of several tasks, which all wait for its lock."""
import pytest
from known import promised, promised_outcome
from peers import Peer
from scene import PATIENCE

PROGRAM = """
    import asyncio
    from fablock import aio
    column = table.column("events", 64 << 20)
    async def submit():
        for _ in range(8):
            await aio.submit(column, bytes(3 << 20))
    async def append():
        await aio.append(column, b"row")
    async def first(*works):
        await next(iter(asyncio.as_completed(works)))
    async def hold(work):
        async with aio.lock(column.domain):
            await work
"""


def outcome_of(scene, race):
    holder = Peer(scene, scene.region())
    holder.run(PROGRAM)
    return holder.attempt(f"asyncio.run(hold({race}))", PATIENCE)


def test_race_of_submitters_hangs_holder(scene):
    promised(outcome_of(scene, "first(submit(), submit())") == "InvalidArgument", "it hangs")


def test_race_inside_a_race_hangs_holder(scene):
    race = "first(first(append(), append()), append())"
    promised_outcome(outcome_of(scene, race), "InvalidArgument", bug="hung")


def test_an_inner_race_that_can_end_has_nobody_refused(scene):
    race = "first(first(append(), asyncio.sleep(1.5)), append())"
    promised_outcome(outcome_of(scene, race), bug="InvalidArgument")


@pytest.mark.parametrize("hand_on", ["bare", "pop_all", "bare_manager", "popped_manager"])
@pytest.mark.parametrize("by_an_older_task", [False, True])
def test_a_stack_that_an_older_task_will_end_has_nobody_refused(scene, hand_on, by_an_older_task):
    holder = Peer(scene, scene.region())
    holder.run(PROGRAM + """
    from contextlib import AsyncExitStack, asynccontextmanager
    async def bare():
        stack = AsyncExitStack()
        await stack.enter_async_context(aio.lock(column.domain))
        return stack
    async def pop_all():
        async with AsyncExitStack() as stack:
            await stack.enter_async_context(aio.lock(column.domain))
            return stack.pop_all()
    @asynccontextmanager
    async def holding():
        async with AsyncExitStack() as stack:
            yield await stack.enter_async_context(aio.lock(column.domain))
    async def bare_manager():
        stack = AsyncExitStack()
        await stack.enter_async_context(holding())
        return stack
    async def popped_manager():
        async with AsyncExitStack() as stack:
            await stack.enter_async_context(holding())
            return stack.pop_all()
    async def close(stacks):
        stack = await stacks.get()
        await asyncio.sleep(0.6)
        await stack.aclose()
    async def append_after(event):
        await event.wait()
        await append()
    async def main(hand_on, by_an_older_task):
        stacks, held = asyncio.Queue(), asyncio.Event()
        closer, older = asyncio.ensure_future(close(stacks)), asyncio.ensure_future(append_after(held))
        stacks.put_nowait(await hand_on())
        held.set()
        await (older if by_an_older_task else append())
        await closer
    """)
    outcome = holder.attempt(f"asyncio.run(main({hand_on}, {by_an_older_task}))")
    promised_outcome(outcome, bug="InvalidArgument")
