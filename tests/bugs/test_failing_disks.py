"""A disk that refuses writes, or drops out, never costs a confirmed write without a word."""
import contextlib
import mmap
import os
import pathlib
import signal

import pytest

from files import peek
from known import known_bug, promised
from peers import Peer
from scene import eventually
from servers import Server
from volumes import Volume, needs_volumes, run

SMALL = dict(name="volume/region", peers=4, domains=8, size="16M")
ROW = "confirmed " * 2000
WARNINGS_AT = 176

needs_sysfs = pytest.mark.skipif(not os.path.isdir("/sys/fs/ext4"), reason="needs sysfs")

HOLDER = """
    table = fablock.Table(sys.argv[1])
    print(max(table.column("events").append(b"row").epoch for _ in range(5)))
    sys.stdin.readline()
"""


def lose_the_last_writes(scene, volume, region):
    """Gives the highest epoch that was granted."""
    scene.fablock("append", region, "events", stdin="first")
    volume.write_back()
    holder = scene.python(HOLDER, region)
    highest = int(holder.hear())
    holder.end()
    volume.drop_out()
    return highest


def drop_out_after_the_counts(volume, region):
    with open(region, "r+b") as file, mmap.mmap(file.fileno(), 4096, offset=(2 << 20) - 8192) as counts:
        counts.flush()
    volume.drop_out()
    volume.remount()


def sync_as_another_program(volume, region):
    with open(region, "rb") as file, contextlib.suppress(OSError):
        os.fsync(file.fileno())
    volume.write_back()
    volume.mend()


@contextlib.contextmanager
def without_sysfs():
    """Only beside a Volume, which gives this process mounts of its own."""
    run("mount", "-t", "tmpfs", "none", "/sys/fs")
    try:
        yield
    finally:
        run("umount", "/sys/fs")


def assert_needs_a_restore(scene, region, highest):
    status, said = scene.attempt("run", "-w", 30, region, "events", "--", "printenv", "FABLOCK_EPOCH")
    if highest and status == 0 and int(said.split()[-1]) > highest:
        return  # The kernel happened to write everything back in time.
    promised(status != 0 and "fablock restore" in said, f"it goes on: {said}")
    scene.fablock("restore", "--accept-loss", region)
    epoch, dirty = scene.grant(region, "events")
    assert epoch > highest and dirty


@needs_volumes
def test_remounted_disk_repeats_epochs(scene):
    volume = Volume(scene)
    region = scene.region(**SMALL)
    highest = lose_the_last_writes(scene, volume, region)
    volume.remount()
    assert_needs_a_restore(scene, region, highest)


@needs_volumes
@needs_sysfs
@pytest.mark.parametrize("last_peer", ["closed", "killed"])
def test_half_written_back_disk_repeats_epochs(scene, last_peer):
    """The disk drops out when it has taken the page of counts, which every mark agrees with, and no other."""
    volume = Volume(scene)
    region = scene.region(**SMALL)
    scene.fablock("append", region, "events", stdin="first")
    volume.write_back()
    peer = scene.python(HOLDER, region)
    highest = int(peer.hear())
    peer.end() if last_peer == "killed" else peer.finish(stdin=b"\n")
    drop_out_after_the_counts(volume, region)
    assert_needs_a_restore(scene, region, highest)


@needs_volumes
def test_memory_server_forgets_lost_disk(scene):
    volume = Volume(scene)
    server = Server(scene, scene.region(**SMALL), "--memory").start()
    highest = lose_the_last_writes(scene, volume, server.url)
    server.process.end()
    volume.remount()
    assert_needs_a_restore(scene, server.start().url, highest)


@needs_volumes
def test_a_disk_that_is_mounted_again_with_all_its_writes_needs_no_restore(scene):
    volume = Volume(scene)
    server = Server(scene, scene.region(**SMALL), "--memory").start()
    epoch = scene.grant(server.url, "events")[0]
    server.process.end()
    volume.remount()
    scene.grant_after(server.start().url, "events", epoch)


def region_on_a_failing_disk(scene, last_peer="killed"):
    """The disk has taken all that the region held before ROW, and will refuse that."""
    volume = Volume(scene)
    region = scene.region(**SMALL)
    scene.fablock("append", region, "events", stdin="first")
    volume.refuse_new_pages(region)
    peer = scene.python("""
        with fablock.Table(sys.argv[1]) as table:
            table.column("events").append(sys.argv[2].encode())
            print("appended")
            sys.stdin.readline()
    """, region, ROW)
    peer.expect("appended")
    {"killed": peer.end, "paused": peer.pause, "closed": lambda: peer.finish(stdin=b"\n")}[last_peer]()
    return volume, region


@needs_volumes
@pytest.mark.parametrize("watched", [False, True], ids=["between peers", "under a peer"])
def test_failed_write_back_loses_writes(scene, watched):
    volume, region = region_on_a_failing_disk(scene)
    if watched:
        holder = scene.python("""
            guard = fablock.Table(sys.argv[1]).lock("other")
            print("holding")
            sys.stdin.readline()
            try:
                for _ in range(3000):
                    guard.read(0, 1)
                    time.sleep(0.01)
            except fablock.Error:
                print("stopped")
        """, region)
        holder.expect("holding")
    volume.write_back()
    volume.mend()
    if watched:
        holder.say()
        promised(holder.hear() == "stopped", "a peer goes on")
        holder.end()
    assert_needs_a_restore(scene, region, 0)
    volume.remount()
    assert scene.fablock("cat", region, "events") == "first" + ROW


@needs_volumes
@pytest.mark.parametrize("last_peer", ["closed", pytest.param("killed", marks=needs_sysfs)])
def test_other_programs_sync_hides_failed_write_back(scene, last_peer):
    volume, region = region_on_a_failing_disk(scene, last_peer)
    sync_as_another_program(volume, region)
    assert_needs_a_restore(scene, region, 0)
    volume.remount()
    assert scene.fablock("cat", region, "events") == "first" + ROW


@needs_volumes
@needs_sysfs
def test_failed_allocation_hides_lost_row(scene):
    """ext4 finds its map of free blocks damaged as it writes back, and drops the pages with no warning."""
    volume = Volume(scene)
    region = scene.region(**SMALL)
    for _ in range(2):
        scene.fablock("append", region, "events", stdin="first")
    run("umount", volume.folder)
    run("debugfs", "-w", "-R", "zap_block -p 0 -o 1 -l 1 " + volume.first_map_of_blocks(), volume.device)
    run("mount", "-o", "errors=continue,no_prefetch_block_bitmaps", volume.device, volume.folder)
    peer = Peer(scene, region)
    peer.run(f"table.column('events').append({ROW.encode()})")
    peer.process.end()
    with open(region, "rb") as file, contextlib.suppress(OSError):
        os.fsync(file.fileno())
    assert pathlib.Path("/sys/fs/ext4", os.path.basename(volume.device), "warning_count").read_text() == "0\n"
    status, said = scene.attempt("run", region, "other", "--", "true")
    promised(status != 0 and "fablock restore" in said, f"it goes on: {said}")


@needs_volumes
@needs_sysfs
def test_a_server_takes_over_no_file_whose_failed_write_back_was_hidden(scene):
    volume, region = region_on_a_failing_disk(scene, "killed")
    sync_as_another_program(volume, region)
    server = Server(scene, region)
    promised(not server.try_start() and "fablock restore" in server.said(), server.said())


@needs_volumes
@needs_sysfs
def test_paused_peer_lets_refused_write_pass(scene):
    volume, region = region_on_a_failing_disk(scene, "paused")
    sync_as_another_program(volume, region)
    status, said = scene.attempt("run", region, "other", "--", "true")
    promised(status != 0 and "fablock restore" in said, f"it goes on: {said}")


@known_bug(steady=False)
@needs_volumes
def test_hidden_write_back_goes_unnoticed_without_a_count(scene):
    """Only ext4 has one, and only in /sys. The kernel drops the pages before a peer can write them again."""
    volume, region = region_on_a_failing_disk(scene, "killed")
    sync_as_another_program(volume, region)
    with open(region, "rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    with without_sysfs():
        assert_needs_a_restore(scene, region, 0)


@needs_volumes
@needs_sysfs
@pytest.mark.parametrize("last_peer", ["closed", "killed"])
def test_another_files_failed_write_back_costs_no_restore(scene, last_peer):
    """Unless nobody was there to see that it was another's."""
    volume = Volume(scene)
    region = scene.region(**SMALL)
    holder = scene.python(HOLDER, region)
    highest = int(holder.hear())
    stamped = peek(region, WARNINGS_AT, 4)
    run("fallocate", "--length", os.path.getsize(region), region)
    other = volume.folder / "other"
    other.touch()
    os.truncate(other, 1 << 20)
    volume.refuse_new_pages(other)
    with open(other, "r+b", buffering=0) as file, pytest.raises(OSError):
        file.write(ROW.encode())
        os.fsync(file.fileno())
    volume.mend()
    if last_peer == "killed":
        count = pathlib.Path("/sys/fs/ext4", os.path.basename(volume.device), "warning_count")
        assert stamped != (heard := (int(count.read_text()) + 1).to_bytes(4, "little"))
        eventually(lambda: peek(region, WARNINGS_AT, 4) == heard)
    holder.end() if last_peer == "killed" else holder.finish(stdin=b"\n")
    assert scene.grant(region, "events")[0] > highest


@needs_volumes
@needs_sysfs
def test_peer_without_sysfs_hides_remount(scene):
    volume = Volume(scene)
    region = scene.region(**SMALL)
    with without_sysfs():
        first = scene.python(HOLDER, region)
        first.hear()
    scene.grant(region, "other")
    first.end()
    volume.remount()
    assert_needs_a_restore(scene, region, 0)


@needs_volumes
def test_second_serve_forgets_failed_sync(scene):
    volume, region = region_on_a_failing_disk(scene)
    server = Server(scene, region)
    assert not server.try_start()
    volume.mend()
    if not server.try_start():
        assert "fablock restore" in server.said()
        scene.fablock("restore", "--accept-loss", region)
        server.start()
    server.process.end(signal.SIGTERM)
    volume.remount()
    promised(scene.attempt("cat", server.start().url, "events") == (0, "first" + ROW), "the row is gone")


def test_fuse_grow_loses_data(scene):
    region = scene.region(size="64M")
    peer = scene.python("""
        table, data = fablock.Table(sys.argv[1]), b"confirmed " * 10_000

        def written(name):
            domain = table.domain(name, 1 << 20)
            with domain.lock() as guard:
                guard.write(0, data)
            return domain

        grown = written("grown")
        table.domain("neighbour", 1 << 20)
        grown.grow(2 << 20)
        with grown.lock() as guard:
            print(guard.read(0, len(data)) == data)
        written("deleted")
        table.remove("deleted")
        with table.domain("new", 1 << 20).lock() as guard:
            guard.write(len(data), b"!")
            print(not any(guard.read(0, len(data))))
    """, region, env=os.environ | {"LD_PRELOAD": str(scene.program("late_holes"))})
    status, said = peer.finish()
    assert status == 0, said
    promised(said.split() == ["True", "True"], "bytes were dropped, or a deleted domain's were kept")
