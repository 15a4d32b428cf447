"""Calls of fablock.aio that meet a held lock."""
import pytest

from known import promised_outcome
from peers import Peer

START = """
    import asyncio
    from fablock import aio
    events, orders = table.dataset("events", {"id": "int64"}), table.column("orders")
    events.source("old")
"""


@pytest.mark.parametrize("call", [
    "drop_before(events, 0)", "keep(events)", "source(events, 'new')", "remove_source(events, 'old')",
    "add_column(events, 'more', 'int64')", "snapshot(events, hold=60)",
], ids=lambda call: call.partition("(")[0])
def test_aio_holder_hangs_in_its_own_calls(scene, call):
    peer = Peer(scene, scene.region())
    peer.run(START)
    peer.run(f"""
        async def main(held, through):
            async with aio.lock(held.domain):
                await through(aio.{call})
    """)
    peer.run("asyncio.run(main(orders, asyncio.gather))")
    for through in "lambda call: call", "asyncio.gather":
        promised_outcome(peer.attempt(f"asyncio.run(main(events, {through}))"), "InvalidArgument", bug="hung")
