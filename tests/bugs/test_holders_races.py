"""A holder awaits the first of several tasks, which all wait for its lock."""
from known import known_bug, promised
from peers import STUCK, Peer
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


def outcome_of(scene, race, seconds):
    holder = Peer(scene, scene.region())
    holder.run(PROGRAM)
    return holder.attempt(f"asyncio.run(hold({race}))", seconds)


def test_race_of_submitters_hangs_holder(scene):
    promised(outcome_of(scene, "first(submit(), submit())", PATIENCE) == "InvalidArgument", "it hangs")


@known_bug
def test_race_inside_a_race_hangs_holder(scene):
    race = "first(first(append(), append()), append())"
    promised(outcome_of(scene, race, STUCK) == "InvalidArgument", "it hangs")
