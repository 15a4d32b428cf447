"""A reader holds off no restore, format or upgrade, and lets none run under a writer."""
import fcntl
import os
import pathlib
import subprocess

import pytest

from known import needs_root, promised
from peers import Peer
from servers import Server

SMALL = dict(peers=4, domains=8, size="16M")
FORCE = "init", "--force", "--above", 9, "--peers", 4, "--domains", 8, "--size", "16M"
READER = dict(user=61201, group=61201, extra_groups=[])
BUSY = "open in another process"


def lock_as_reader(scene, region):
    fcntl.lockf(scene.enter_context(open(region, "rb")), fcntl.LOCK_SH)


def with_a_row(scene, *options):
    region = scene.region(*options, **SMALL)
    scene.fablock("append", region, "rows", stdin="row")
    return region


def released(scene, name):
    archive = pathlib.Path(__file__).parents[1] / f"cli/regions/{name}.tar.gz"
    subprocess.run(["tar", "-xf", archive, "--no-same-owner", "-C", scene.folder], check=True)
    return str(scene.folder / "region")


def succeeds(scene, *command, **options):
    ending = scene.attempt(*command, **options)
    promised(ending[0] == 0, ending)


def refused_as_busy(scene, region):
    status, said = scene.attempt("restore", "--above", 99, region)
    promised(status != 0 and BUSY in said, said)


@pytest.mark.parametrize("fabric", ["shim", "direct"])
def test_read_lock_blocks_restore(scene, fabric):
    """A live peer still keeps it out, and a killed one does not."""
    lock_as_reader(scene, region := with_a_row(scene, "--fabric", fabric))
    peer = Peer(scene, region).holding("job")
    refused_as_busy(scene, region)
    peer.run("guard.check()")
    peer.process.end()
    succeeds(scene, "restore", region)
    assert scene.fablock("cat", region, "rows") == "row"
    assert scene.grant(region, "job")[1]


def test_read_lock_blocks_restore_of_a_backup(scene):
    scene.fablock("backup", with_a_row(scene), backup := scene.folder / "backup")
    lock_as_reader(scene, backup)
    succeeds(scene, "restore", backup)
    assert scene.fablock("cat", backup, "rows") == "row"


def test_read_lock_blocks_forced_format(scene):
    lock_as_reader(scene, region := with_a_row(scene))
    succeeds(scene, *FORCE, region)
    assert scene.status(region)["domains"] == []


def test_a_format_beside_a_read_lock_spares_a_server(scene):
    server = Server(scene, region := with_a_row(scene)).start()
    server.process.end()
    lock_as_reader(scene, region)
    server.start()
    assert "in use by a word server" in scene.attempt(*FORCE, region)[1]
    server.process.end()
    succeeds(scene, *FORCE, region)


@pytest.mark.parametrize("name", ["v1", "v2", "v3"])
def test_read_lock_blocks_upgrade(scene, name):
    lock_as_reader(scene, region := released(scene, name))
    succeeds(scene, "append", region, "clean", stdin="third\n")
    succeeds(scene, "restore", "--above", 99, region)
    assert scene.fablock("cat", region, "clean") == "first\nsecond\nthird\n"


def test_read_lock_blocks_upgrade_by_a_server(scene):
    region = released(scene, "v3")
    scene.fablock("revoke", "--grace", 0, "--of-host", "old", region)
    lock_as_reader(scene, region)
    assert scene.fablock("cat", Server(scene, region).start().url, "clean") == "first\nsecond\n"


def test_a_lock_on_a_file_of_format_3_may_be_an_old_peers(scene):
    """As the kernel sees it, such a peer has the file open to write, and shares a lock on it."""
    region = released(scene, "v3")
    with open(region, "r+b") as as_a_peer:
        fcntl.lockf(as_a_peer, fcntl.LOCK_SH)
        label = os.pread(as_a_peer.fileno(), 64, 0)
        refused_as_busy(scene, region)
        assert os.pread(as_a_peer.fileno(), 64, 0) == label


def test_a_peer_that_has_another_lock_keeps_a_restore_out(scene):
    """As under a bind mount, it reaches the file by a name beside which the others' lock does not lie."""
    lock_as_reader(scene, region := with_a_row(scene))
    os.unlink(region + ".fablock-lock")
    peer = Peer(scene, region).holding("job")
    os.unlink(region + ".fablock-lock")
    refused_as_busy(scene, region)
    peer.run("guard.check()")


def test_the_lock_of_a_renamed_file_is_recorded_anew(scene):
    os.rename(with_a_row(scene), region := scene.folder / "renamed")
    scene.grant(region, "job")
    lock_as_reader(scene, region)
    succeeds(scene, "restore", "--above", 99, region)


def test_a_reader_is_told_of_a_restore(scene):
    reader = Peer(scene)
    reader.run(f"rows = fablock.ColumnReader({(region := with_a_row(scene))!r}, 'rows')")
    succeeds(scene, "restore", region)
    assert reader.attempt("rows.read()") == "BadRegion" and "restored" in reader.value


def test_a_paused_restore_keeps_everybody_out_until_it_is_killed(scene):
    lock_as_reader(scene, region := with_a_row(scene))
    stalling = os.environ | {"LD_PRELOAD": str(scene.program("stalled_sync")), "STALL_AT_SYNC": "3"}
    first = scene.spawn("restore", region, env=stalling)
    assert "stalled" in first.hear()
    refused_as_busy(scene, region)
    assert "being restored" in scene.attempt("append", region, "rows", stdin="lost")[1]
    first.end()
    succeeds(scene, "restore", region)
    assert scene.fablock("cat", region, "rows") == "row"


@needs_root
def test_only_writers_can_open_the_lock(scene):
    os.chmod(region := scene.region(**SMALL), 0o664)
    scene.grant(region, "job")
    assert os.stat(region + ".fablock-lock").st_mode & 0o777 == 0o660
    assert scene.start("cat", region + ".fablock-lock", **READER).finish()[0] != 0


@needs_root
def test_reader_blocks_restore_after_a_writer_that_cannot_open_the_lock(scene):
    """While that writer lives, it still keeps the restore out."""
    region, member = with_a_row(scene), dict(user=61202, group=61202, extra_groups=[])
    os.chmod(scene.folder, 0o755)
    for file in region, region + ".fablock-mark":
        os.chown(file, 0, member["group"])
        os.chmod(file, 0o664)
    writer = scene.start(scene.shared_build() / "bin/fablock", "run", region, "job", "--", "sh", "-c",
                         "echo holding; cat", **member)
    writer.expect("holding")
    Peer(scene).run(f"rows = fablock.ColumnReader({region!r}, 'rows')")
    refused_as_busy(scene, region)
    assert writer.finish()[0] == 0
    succeeds(scene, "restore", region)
