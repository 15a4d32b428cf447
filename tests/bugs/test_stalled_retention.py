"""Retention beside timekeepers and holders that are paused, cut off, replaced or gone."""
import asyncio
import time

import fablock
import pytest
from fablock import aio

from known import needs_namespaces, promised, promised_outcome, works
from links import Link, serve_stripes
from peers import CONTAINER, STUCK, Peer
from scene import PATIENCE, eventually, within
from servers import Relay, Server, url_of


def can_drop(dataset):
    try:
        dataset.drop_before(dataset.bounds()[1])
    except fablock.errors.Busy:
        return False
    return True


def dataset_with_a_row(scene, region):
    events = scene.enter_context(fablock.Table(region)).dataset("events", {"text": "string"}, 64 << 20)
    events.append(("first",))
    return events


def test_time_namespace_ends_hold_early(scene):
    """The writer's steady clock is a day ahead of the holder's."""
    own_clock = "unshare", "--time", "--fork", "--kill-child", "--monotonic", "86400"
    if not works(*own_clock, "true"):
        pytest.skip("needs time namespaces")
    dataset_with_a_row(scene, region := scene.region())
    holder, writer = Peer(scene, region, lease=600), Peer(scene, region, inside=own_clock, lease=600)
    holder.run("held = table.dataset('events').snapshot(hold=3600)")
    promised_outcome(writer.attempt("table.dataset('events').drop_before(1)"), "Busy", bug="done")
    holder.run("held.release()")
    eventually(lambda: writer.attempt("table.dataset('events').drop_before(1)") == "done")


def test_paused_holder_outlasts_its_hold(scene):
    events = dataset_with_a_row(scene, region := scene.region())
    holder = Peer(scene, region)
    holder.run("snapshot = table.dataset('events').snapshot(hold=1)")
    holder.process.pause()
    promised(within(STUCK, lambda: can_drop(events)), "the hold has outlasted its time")


def test_cancelled_snapshot_keeps_its_hold(scene):
    async def cancelled_query():
        query = asyncio.ensure_future(aio.snapshot(events, hold=600))
        await asyncio.sleep(0)
        time.sleep(0.5)  # The hold is taken while the loop is busy.
        query.cancel()
        await asyncio.wait([query])
        promised(not query.cancelled() or within(STUCK, lambda: can_drop(events)),
                 "nobody can release the hold")

    events = dataset_with_a_row(scene, scene.region())
    asyncio.run(cancelled_query())


def test_released_hold_leaves_dataset_over_limit(scene):
    events = dataset_with_a_row(scene, scene.region())
    events.keep(bytes=1 << 20)
    with events.snapshot(hold=600):
        for _ in range(200):
            events.append(("x" * 100_000,))
        events.append(("small",))
    events.append(("small",))
    promised(within(STUCK, lambda: len(events.snapshot()) < 40), "it stays over its limit")


def test_held_snapshot_delays_exit_in_outage(scene):
    server = Server(scene, scene.region()).start()
    query = Peer(scene, server.url)
    query.run("snapshot = table.dataset('events', {'user': 'int64'}).snapshot(hold=60)")
    server.process.end()
    prompt = query.process.finish(8)[0] is not None
    assert query.process.wait(60) == 0
    promised(prompt, "the exit waits to clear a hold that ends with its life")


def test_paused_bystander_locks_expiring_column(scene):
    region = scene.region(dead_after_ms=3000)
    bystander = Peer(scene, region, lease=600)
    Peer(scene, region, lease=600).run("table.column('events').keep(seconds=0.5); table.close()")
    time.sleep(2)  # The bystander is the only peer, and so becomes the timekeeper.
    writer = Peer(scene, region, lease=600)
    writer.run("table.column('events').append(b'first')")
    writer.holding("events").run("time.sleep(2)")
    bystander.process.pause()
    writer.run("guard.unlock()")
    promised_outcome(writer.attempt(f"table.lock('events', {STUCK}).unlock()"), bug="Timeout")


def test_cut_off_timekeeper_keeps_old_rows(scene):
    servers = serve_stripes(scene)
    way = Relay(scene, servers[1])
    Peer(scene, url_of(servers[0], way)).run("table.column('events').keep(seconds=1); time.sleep(2)")
    writer = Peer(scene, url_of(*servers))
    way.cut()
    writer.run("events = table.column('events'); events.append(b'row')")
    promised(within(2 * STUCK, lambda: not writer.run("len(events.read())")), "the row has not expired")


@needs_namespaces
def test_changing_workers_never_expire_rows(scene):
    region = scene.region()
    worker = Peer(scene, region, inside=CONTAINER)
    worker.run("table.column('sessions').keep(seconds=6); table.column('sessions').append(b'row')")
    for _ in range(6):
        successor = Peer(scene, region, inside=CONTAINER)
        worker.run("time.sleep(2.5); table.close()")
        worker = successor
    promised(not worker.run("len(table.column('sessions').read())"), "the row has outlived twice its age")


def test_dead_writers_row_drops_kept_rows(scene):
    server = Server(scene, scene.region(), "--memory", "--no-steward").start()
    link = Link(scene, server)
    writer = Peer(scene, link.url)
    writer.run("table.column('events', 16 << 20).keep(bytes=1 << 20)")
    writer.holding("events").run("for _ in range(8): guard.append(bytes(100_000))")
    link.on_request = lambda _, data: b"never committed" in data and link.cut()
    writer.begin("guard.append(b'never committed' * 50_000)")
    eventually(lambda: link.is_cut)
    writer.process.end()
    promised(len(fablock.ColumnReader(server.url, "events").read()) == 8, "rows went for one that never came")


def test_second_tables_guard_stops_expiry(scene):
    region = scene.region()
    events = scene.enter_context(fablock.Table(region)).column("events")
    events.keep(seconds=1, bytes=1 << 20)
    with fablock.Table(region) as brief, brief.lock("job"):
        events.append(b"in the job")
    for _ in range(2):  # The first may go in a round that had begun before.
        events.append(b"later")
        promised(within(PATIENCE, lambda: len(events.read()) == 0), "the rows no longer expire")


def test_second_tables_guard_deadlocks_process(scene):
    server = Server(scene, scene.region(), "--memory").start()
    worker = Peer(scene, server.url)
    worker.run("columns = [table.column(f'events{number}') for number in range(4)]")
    worker.run("for column in columns: column.keep(bytes=1 << 20)")
    for _ in range(5):
        outcome = worker.attempt(f"with fablock.Table({server.url!r}) as brief, brief.lock('job'):\n"
                                 "    for column in columns: column.submit(b'row')\n"
                                 "    table.flush()")
        promised_outcome(outcome, bug="hung")
