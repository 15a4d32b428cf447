"""`fablock cluster` and `fablock serve`, with a mirror's file that is gone or a peer that does not stop."""
import os
import signal

import pytest

from known import promised
from mirrors import Mirrors
from scene import FABLOCK, eventually


def in_a_cluster(scene, region, script, *options):
    """Runs the script once all three mirrors are filled."""
    filled = f"""until test "$({FABLOCK} status --json $FABLOCK_REGION | grep -o '"note": *""' | wc -l)" = 3
                 do sleep 0.1; done"""
    return scene.attempt("cluster", region, "--peers", 1, *options, "--", "sh", "-c", f"{filled}; {script}")


def expect_the_row_after(scene, damage, *init_options):
    region = scene.region(*init_options, size="64M")
    append = f"echo kept | {FABLOCK} append $FABLOCK_REGION events"
    assert in_a_cluster(scene, region, append, "--mirrors", 3)[0] == 0
    damage(region)
    status, said = in_a_cluster(scene, region, f"{FABLOCK} cat $FABLOCK_REGION events")
    promised(status == 0 and "kept\n" in said, said)


def test_cluster_forgets_mirrors_with_one_file(scene):
    expect_the_row_after(scene, lambda region: os.unlink(f"{region}.mirror1"))


def test_cluster_refuses_damaged_first_mirror(scene):
    expect_the_row_after(scene, lambda region: os.truncate(region, 0), "--mirrors", 3)


def test_cluster_never_stops_beside_deaf_peer(scene):
    peer = "trap '' TERM; echo deaf; exec sleep 999"
    cluster = scene.spawn("cluster", scene.region(size="64M"), "--peers", 1, "--", "sh", "-c", peer)
    assert "deaf" in iter(cluster.hear, None)
    cluster.send_signal(signal.SIGTERM)
    status, said = cluster.finish()
    promised(status == 0 and "is killed" in said, said)


@pytest.mark.parametrize("name, expected", [("SEGV", 70), ("ABRT", 70), ("KILL", 0)])
def test_cluster_succeeds_though_a_peer_crashed(scene, name, expected):
    peer = f"ulimit -c 0; kill -{name} $$"
    status, said = scene.attempt("cluster", scene.region(size="64M"), "--peers", 1, "--", "sh", "-c", peer)
    promised(status == expected, said)


def test_garbled_first_sector_keeps_mirror_down(scene):
    mirrors = Mirrors(scene).init().start().settle()
    mirrors.stop(2)
    with mirrors.files[2].open("r+b") as file:
        file.write(b"garbage!" * 64)
    process = mirrors.start(2).processes[2]
    eventually(lambda: process.poll() is not None or mirrors.settled())
    promised(process.poll() is None, mirrors.said(2))
