"""A sync of the whole file can take as long as other peers keep writing. No call should wait for one."""
import pathlib

import pytest

from known import known_bug, promised
from peers import Peer
from scene import within
from volumes import Volume, needs_volumes, run

BUSY = 64 << 20


def wary_peer(scene, region):
    """It stalls for good at a sync that has as many bytes as the busy domain."""
    peer = Peer(scene, region, inside=("env", f"LD_PRELOAD={scene.program('stalled_sync')}"))
    peer.run(f"small, *_ = table.domain('small', 4096), table.domain('busy', {BUSY})")
    peer.run(f"os.environ['STALL_FROM_BYTES'] = '{BUSY}'")
    return peer


def test_growth_sync_stalls_catalogue(scene):
    grower = wary_peer(scene, scene.region())
    promised(grower.attempt("small.grow(1 << 20)") == "done", "it waits for a large sync")


@pytest.mark.parametrize("sync", [3, 4], ids=["before the commit", "after it"])
def test_dead_growers_sync_outruns_deadline(scene, sync):
    region = scene.region()
    grower, creator = wary_peer(scene, region), wary_peer(scene, region)
    grower.run(f"os.environ['STALL_AT_SYNC'] = '{sync}'")
    assert grower.attempt("small.grow(1 << 20)") == "stalled"
    grower.process.end()
    promised(creator.attempt("table.domain('new', 4096)") == "done", "it waits for a large sync")
    assert creator.run("table.find('small').size") == (4096 if sync == 3 else 1 << 20)


@pytest.mark.parametrize("rows", [
    "for row in range(300):\n  pending = events.submit((row,))\n  while not pending.done(): time.sleep(0)",
    "for row in range(300): asyncio.run(aio.append(events, (row,)))",
], ids=["submit", "aio"])
def test_packing_stalls_event_loop(scene, rows):
    """Only a sync of the caller's own thread stalls."""
    peer = Peer(scene, scene.region(), inside=("env", f"LD_PRELOAD={scene.program('stalled_sync')}"))
    peer.run("import asyncio; from fablock import aio")
    peer.run("events = table.dataset('events', {'id': 'int64'}, 64 << 10)")
    peer.run("os.environ['STALL_FROM_BYTES'] = '1'")
    promised(peer.attempt(rows) == "done", "the caller's thread waits for the disk")


@pytest.mark.parametrize("fabric", ["shim", pytest.param("direct", marks=known_bug(steady=False))])
@needs_volumes
def test_killed_packers_sync_holds_up_reclaim(scene, fabric):
    volume = Volume(scene)
    region = scene.region("--fabric", fabric)
    packer = Peer(scene, region, inside=("env", f"LD_PRELOAD={scene.program('stalled_sync')}"))
    survivor = Peer(scene, region)
    packer.run("events = table.dataset('events', {'id': 'int64'}, 64 << 10)")
    packer.run(f"os.environ.update(STALL_FROM_BYTES='1', STALL_MAKING='{volume.folder}/stalled')")
    status = pathlib.Path(f"/proc/{packer.process.pid}/status")
    run("fsfreeze", "--freeze", volume.folder)
    try:
        assert packer.attempt("for row in range(300): events.append((row,))") == "stalled"
        assert within(60, lambda: "disk sleep" in status.read_text())
        packer.process.kill()
        is_free = survivor.can_lock("events", 3 if fabric == "direct" else 30)
    finally:
        run("fsfreeze", "--unfreeze", volume.folder)
    promised(is_free, "the reclaim waits for the dead packer's sync")
