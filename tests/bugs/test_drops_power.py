"""A dataset's drop, and then a loss of power on a real disk."""
import fablock
import pytest

from known import known_bug, promised
from peers import Peer
from volumes import Volume, needs_volumes

pytestmark = needs_volumes


def dataset_after_power_loss(scene, on_disk, afterwards):
    """The file system has committed its journal, and has written back no page of what came afterwards."""
    volume = Volume(scene)
    region = scene.region(name="volume/region", peers=4, domains=4, size="48M")
    worker = Peer(scene, region)
    worker.run("events = table.dataset('events', {'id': 'int64'}, 16 << 20)")
    worker.run(on_disk)
    volume.write_back()
    worker.run(afterwards)
    worker.process.pause()
    volume.commit_journal()
    volume.drop_out()
    worker.process.end()
    volume.remount()
    scene.fablock("restore", "--accept-loss", region)
    return scene.enter_context(fablock.Table(region)).dataset("events")


def test_drop_and_power_loss_erase_synced_rows(scene):
    events = dataset_after_power_loss(scene, "for id in range(5000): events.append((id,))",
                                      "events.drop_before(10)")
    promised(len(events.snapshot()) >= 4990, f"{len(events.snapshot())} of 4,990 synced rows are left")


def test_half_dropped_append_loses_synced_rows(scene):
    """The limit drops the first blocks of a large append, and their hole reaches the disk."""
    events = dataset_after_power_loss(scene, """
        events.keep(bytes=2 << 20)
        events.submit_many([(id,) for id in range(240_000)]).wait()
    """, """
        events.submit_many([(id,) for id in range(240_000, 340_000)]).wait()
        assert 0 < events.bounds()[0] < 200_000
    """)
    first, rows = events.bounds()[0], len(events.snapshot())
    promised(first < 200_000 and rows >= 240_000 - first, f"{rows} rows are left, from {first}")


def test_small_block_makes_restore_take_synced_append(scene):
    """The same behind a dropped block that shares the heads' page, and so is still on the disk."""
    events = dataset_after_power_loss(scene, """
        events.keep(bytes=2 << 20)
        events.append((-2,)), events.append((-1,)), events.drop_before(1)
        events.submit_many([(id,) for id in range(240_000)]).wait()
    """, """
        events.submit_many([(id,) for id in range(240_000, 340_000)]).wait()
        assert 2 < events.bounds()[0] < 200_000
    """)
    first, rows = events.bounds()[0], len(events.snapshot())
    promised(first < 200_000 and rows >= 240_002 - first, f"{rows} rows are left, from {first}")


def test_retried_drop_erases_synced_rows(scene):
    volume = Volume(scene)
    region = scene.region(name="volume/region", peers=4, domains=4, size="48M")
    worker = Peer(scene, region)
    worker.run("""
        events = table.dataset('events', {'id': 'int64'}, 16 << 20)
        for id in range(5000):
            events.append((id,))
    """)
    volume.refuse_new_pages(region)
    outcome = worker.attempt("""
        try:
            events.drop_before(10)
        except fablock.Error:
            events.drop_before(10)
    """)
    assert outcome not in ("hung", "dead")
    promised(outcome != "done", "the log was erased, though the disk had refused the block with its rows")


def test_aio_drop_stalls_every_task(scene):
    Volume(scene)
    stalling = "env", f"LD_PRELOAD={scene.program('stalled_sync')}", f"STALL_FROM_BYTES={16 << 20}"
    worker = Peer(scene, scene.region(name="volume/region", peers=4, domains=4, size="48M"),
                  inside=(*stalling, "STALL_ANY_THREAD=1"))
    worker.begin("""
        import asyncio
        from fablock import aio
        async def main():
            dropping = asyncio.ensure_future(aio.drop_before(events, 1))
            await asyncio.to_thread(input)
            async with aio.lock(job):
                print("locked", dropping.done(), flush=True)
        events, job = table.dataset("events", {"id": "int64"}, 16 << 20), table.domain("job", 4096)
        events.append((1,))
        asyncio.run(main())
    """)
    assert "stalled" in worker.process.hear()
    worker.process.say()
    promised(worker.process.hear() == "locked False", "an unrelated lock waits for the disk")


def test_power_loss_rewinds_offset_in_half_dropped_block(scene):
    events = dataset_after_power_loss(scene, "feed = events.source('feed'); feed.append((1,), 1)", """
        for offset in range(2, 101):
            feed.append((offset,), offset)
        events.append((0,))
        events.submit_many([(0,)] * 5000).wait()
        events.drop_before(events.bounds()[0] + 100)
    """)
    promised(events.sources() == {"feed": 100}, events.sources())


@pytest.mark.parametrize("stall", [f"STALL_FROM_BYTES={16 << 20}",
                                   pytest.param("STALL_AT_SYNC=2", marks=known_bug())],
                         ids=["earlier-pages", "latest-pages"])
def test_drop_syncs_whole_dataset_under_lock(scene, stall):
    writer = Peer(scene, region := scene.region())
    writer.run("events = table.dataset('events', {'id': 'int64'}, 16 << 20); events.append((1,))")
    stalling = "env", f"LD_PRELOAD={scene.program('stalled_sync')}", stall
    dropper = Peer(scene, region, inside=stalling).begin("table.dataset('events').drop_before(1)")
    assert "stalled" in dropper.process.hear()
    promised(writer.can_lock("events"), "writers wait while the dataset is synced")
