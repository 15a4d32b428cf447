"""The first row with a column that another program has added."""
import asyncio

import fablock
from fablock import aio

from known import known_bug, promised, promised_outcome
from peers import Peer
from servers import Server


def stale_and_current(scene):
    """Two handles, of which only the second has seen the added column."""
    region = scene.region()
    stale, current = (scene.enter_context(fablock.Table(region)).dataset("events", {"user": "int64"})
                      for _ in range(2))
    current.add_column("country", "string")
    return region, stale, current


def test_aio_schema_look_uses_up_stream(scene):
    class Query:
        def __arrow_c_stream__(self, requested_schema=None):
            return results.pop(0).__arrow_c_stream__()

    async def send():
        await aio.append(stale, Query())

    _, stale, current = stale_and_current(scene)
    nothing = current.snapshot()
    current.append((1, "NZ"))
    results = [current.snapshot(), nothing, nothing]
    asyncio.run(send())
    promised(len(current.snapshot()) == 2, "it got a receipt, and stored nothing")


def test_aio_row_behind_schema_look_is_read_late(scene):
    async def send():
        first = asyncio.create_task(aio.append(stale, row := {"user": 1, "country": "NZ"}))
        await asyncio.sleep(0)
        row["user"] = 9
        await stale.submit((2,))
        await first

    region, stale, _ = stale_and_current(scene)
    asyncio.run(send())
    stored = scene.fablock("cat", region, "events").split()[1:]
    promised(stored == ["1,NZ", "2,"], stored)


@known_bug
def test_added_columns_first_row_lets_the_loop_run_and_keeps_its_place(scene):
    server = Server(scene, scene.region()).start()
    writer = Peer(scene, server.url, lease=600)
    writer.run("events = table.dataset('events', {'user': 'int64'})")
    Peer(scene, server.url).run("table.dataset('events').add_column('country', 'string')")
    server.process.pause()
    assert writer.attempt("events.append({'user': 0, 'country': 'NZ'}, timeout=0.1)") == "Timeout"
    outcome = writer.attempt(f"""
        import asyncio, signal
        from fablock import aio

        async def send():
            asyncio.get_running_loop().call_later(0.1, os.kill, {server.process.pid}, signal.SIGCONT)
            rows = {{"user": 1, "country": "NZ"}}, (2,), {{"user": 3, "country": "FR"}}
            await asyncio.gather(*(aio.append(events, row) for row in rows))

        asyncio.run(send())
    """)
    promised_outcome(outcome, bug="Timeout")
    assert scene.fablock("cat", server.url, "events").split() == ["user,country", "1,NZ", "2,", "3,FR"]
