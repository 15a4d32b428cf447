"""A disk that refuses a write or drops out is noticed on an overlay too, and with no /sys."""
import os
import subprocess

import pytest

from known import known_bug, promised
from peers import Peer
from scene import within
from servers import Server
from test_failing_disks import (HOLDER, ROW, SMALL, assert_needs_a_restore, drop_out_after_the_counts,
                                region_on_a_failing_disk, sync_as_another_program, without_sysfs)
from volumes import Volume, needs_volumes, run

pytestmark = needs_volumes


def test_overlay_hides_refused_write(scene):
    volume, overlay = Volume(scene), scene.folder / "overlay"
    layers = {layer: volume.folder / layer for layer in ("lower", "upper", "work")}
    for folder in overlay, *layers.values():
        folder.mkdir()
    options = ",".join(f"{layer}dir={folder}" for layer, folder in layers.items())
    if subprocess.run(["mount", "-t", "overlay", "-o", options, "overlay", overlay]).returncode != 0:
        pytest.skip("needs a kernel with overlayfs")
    scene.callback(run, "umount", "--lazy", overlay)
    region = scene.region(**SMALL | dict(name="overlay/region"))
    peers = [Peer(scene, region).holding(name) for name in ("one", "other")]
    peers[0].run("table.column('events').append(b'first')")
    volume.refuse_new_pages(layers["upper"] / "region")
    peers[0].run(f"table.column('events').append({ROW.encode()})")
    sync_as_another_program(volume, region)
    for peer in peers:
        promised(within(10, lambda: peer.attempt("guard.read(0, 1)") != "done"), "a peer goes on")
    for peer in peers:
        peer.process.end()
    assert_needs_a_restore(scene, region, 0)


@pytest.mark.parametrize("successor", ["peer", "peer after a killed one", "server", "restore"])
def test_unseen_disk_error_loses_confirmed_row(scene, successor):
    volume, region = region_on_a_failing_disk(scene)
    sync_as_another_program(volume, region)
    server = Server(scene, region, "--no-steward")
    with without_sysfs():
        if successor == "peer after a killed one":
            Peer(scene, region).process.end()
        if successor == "server":
            server.start().process.end()
        elif successor == "restore":
            scene.fablock("restore", region)
        else:
            scene.grant(region, "other")
    volume.remount()
    rows = scene.attempt("cat", server.start().url if successor == "server" else region, "events")
    promised(rows == (0, "first" + ROW), "the row is gone")


def test_a_paused_peer_is_not_counted_on_to_hear_of_a_refused_write(scene):
    volume = Volume(scene)
    region = scene.region(**SMALL)
    scene.fablock("append", region, "events", stdin="first")
    volume.refuse_new_pages(region)
    with without_sysfs():
        paused = Peer(scene, region)
        paused.run(f"table.column('events').append({ROW.encode()})")
        paused.process.pause()
        sync_as_another_program(volume, region)
        later = Peer(scene, region)
        paused.process.end()
        later.run("table.close(); del table")
        later.process.finish()
    volume.remount()
    promised(scene.attempt("cat", region, "events") == (0, "first" + ROW), "the row is gone")


@pytest.mark.skipif([int(part) for part in os.uname().release.split(".")[:2]] < [6, 18],
                    reason="needs Linux 6.18")
@pytest.mark.parametrize("count", ["kept", pytest.param("reset", marks=known_bug(steady=False))])
def test_half_written_disk_loses_rows_unnoticed(scene, count):
    """Only the file system's count of mounts can tell, and a check of the disk may bring that back."""
    volume = Volume(scene)
    with without_sysfs():
        region = scene.region(**SMALL)
        for _ in range(2):  # Neither a clean unmount nor a kill needs a restore.
            volume.remount()
            Peer(scene, region).process.end()
            scene.fablock("append", region, "events", stdin="first")
        peer = scene.python(HOLDER, region)
        highest = int(peer.hear())
        peer.end()
        drop_out_after_the_counts(volume, region)
        if count == "reset":
            run("umount", volume.folder)
            run("tune2fs", "-C", 2, volume.device)
            volume.mount()
        assert_needs_a_restore(scene, region, highest)
