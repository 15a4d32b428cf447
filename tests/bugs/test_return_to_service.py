"""A region's file goes back into service after a restart, an upgrade or a fault of its disk."""
import os
import signal
import subprocess
import uuid

import pytest

from files import copy, find_all, overwrite, peek
from known import needs_namespaces, promised
from mirrors import unpack
from peers import Peer
from scene import FABLOCK
from servers import Server, url_of
from volumes import BLOCK, Volume, needs_volumes, small_disk

BOOT_ID = "/proc/sys/kernel/random/boot_id"


def region_on_a_volume(scene, *options):
    volume = Volume(scene)
    return volume, scene.region(*options, name="volume/region", domains=8, peers=4, size="32M")


def faulty_reads(scene, **settings):
    preloaded = dict(settings, LD_PRELOAD=scene.program("faulty_reads"))
    return os.environ | {name: str(value) for name, value in preloaded.items()}


@needs_namespaces
def test_restores_use_up_seats(scene):
    """A restore that succeeds leaves a region that peers can join, however many came before it."""
    small_disk(scene, "16M")
    region = scene.region("--profile", "free", name="disk/region", domains=4, peers=2, size="4M")
    for _ in range(1026):
        subprocess.run([FABLOCK, "restore", region], check=True, capture_output=True)
    ending = scene.attempt("append", region, "events", stdin="row")
    promised(ending[0] == 0, ending)


def after_a_restart(scene, region):
    """Runs a job under another boot id. Gives its status, and what it said."""
    boot = scene.folder / "boot_id"
    boot.write_text(f"{uuid.uuid4()}\n")
    rebooted = "unshare", "--mount", "sh", "-c", f'mount --bind "$0" {BOOT_ID} && "$@"', boot
    assert scene.start(*rebooted, "true").finish() == (0, "")
    job = scene.start(*rebooted, FABLOCK, "run", region, "events", "--", "printenv", "FABLOCK_DIRTY")
    return job.finish()


@needs_volumes
@pytest.mark.parametrize("fabric", ["shim", "direct"])
def test_clean_restart_refuses_region(scene, fabric):
    """A region whose last peer has closed needs no restore after its machine restarts, or loses its power."""
    volume, region = region_on_a_volume(scene, "--fabric", fabric)
    scene.fablock("append", region, "events", stdin="row")
    for _ in range(2):
        volume.drop_out()
        volume.remount()
        ending = after_a_restart(scene, region)
        promised(ending == (0, "0\n"), ending)
    assert scene.fablock("cat", region, "events") == "row"


@needs_volumes
@pytest.mark.parametrize("also_closed", [False, True], ids=["alone", "beside one that closed"])
def test_a_file_that_was_opened_again_is_refused_after_a_power_loss(scene, also_closed):
    volume, region = region_on_a_volume(scene)
    scene.fablock("append", region, "events", stdin="row")
    volume.write_back()
    holder = Peer(scene, region).holding("job")
    if also_closed:
        scene.grant(region, "events")
    holder.process.end()
    volume.drop_out()
    volume.remount()
    status, said = after_a_restart(scene, region)
    assert status != 0 and "before the machine restarted" in said


@needs_volumes
@pytest.mark.parametrize("fabric", ["shim", "direct"])
def test_a_peer_that_died_before_the_last_one_closed_is_revoked_after_a_restart(scene, fabric):
    Volume(scene)
    region = scene.region("--fabric", fabric, name="volume/region", domains=8, peers=4, size="32M",
                          dead_after_ms=3000)
    Peer(scene, region).holding("events").process.end()
    scene.grant(region, "other")
    assert after_a_restart(scene, region) == (0, "1\n")


@needs_volumes
def test_moved_file_misses_its_mark_after_power_loss(scene):
    volume, region = region_on_a_volume(scene)
    scene.grant(region, "events")
    for name in "first", "second", "third", "fourth", "fifth", "sixth":
        (volume.folder / name).mkdir()
        os.rename(region, region := volume.folder / name / "region")
        volume.write_back()
        scene.grant(region, "events")
        volume.drop_out()
        volume.remount()
        ending = scene.attempt("run", region, "events", "--", "true")
        promised(ending[0] == 0, ending)


@needs_volumes
def test_python_exit_with_daemon_thread_leaves_file_open(scene):
    volume, region = region_on_a_volume(scene)
    assert scene.python("""
        import threading
        table = fablock.Table(sys.argv[1])
        threading.Thread(target=lambda kept=table: time.sleep(600), daemon=True).start()
    """, region).finish() == (0, "")
    volume.remount()
    ending = scene.attempt("run", region, "events", "--", "true")
    promised(ending[0] == 0, ending)


@needs_volumes
def test_an_exit_closes_the_file_under_a_daemon_thread_that_holds_and_waits(scene):
    """Its lock is left dirty, and the last rows go in first."""
    volume, region = region_on_a_volume(scene)
    assert scene.python("""
        import threading
        table, holding = fablock.Table(sys.argv[1]), threading.Event()
        column, held = table.column("events"), table.domain("held")

        def work(table):
            guard = held.lock()
            guard.write(0, b"half")
            holding.set()
            held.lock()

        threading.Thread(target=work, args=(table,), daemon=True).start()
        holding.wait()
        column.submit(b"last")
    """, region).finish() == (0, "")
    volume.remount()
    assert scene.fablock("cat", region, "events").split() == ["last"]
    assert scene.python("print(fablock.Table(sys.argv[1]).lock('held').dirty)", region).hear() == "True"


def test_upgrade_refuses_torn_ledger(scene):
    """Format 1 wrote two copies of its ledger in turn, so a power loss may have torn the spare one."""
    unpack(scene, "format1.tar.xz")
    files = [scene.folder / f"stripe{stripe}" for stripe in range(2)]

    def revision(offset):
        return int.from_bytes(peek(files[0], offset, 8), "little")

    spare, newest = sorted([4 << 20, (4 << 20) + (32 << 10)], key=revision)
    assert revision(spare) + 1 == revision(newest)
    overwrite(files[0], spare, (revision(newest) + 1).to_bytes(8, "little") + peek(files[0], newest + 8, 504))
    url = url_of(*(Server(scene, files[stripe], "--stripe", stripe, "--moved").start() for stripe in (0, 1)))
    ending = scene.attempt("append", url, "a", stdin="5")
    promised(ending[0] == 0, ending)
    assert scene.fablock("cat", url, "a").split() == list("12345")


def test_bad_sector_blocks_start_and_restore(scene):
    """An unreadable sector of a log that is no longer needed costs a restore at most."""
    region = scene.region(domains=16, peers=4, size="64M")
    server = Server(scene, region).start()
    scene.fablock("append", server.url, "events", stdin="an intact row")
    server.process.end(signal.SIGTERM)
    _, *_, logged = find_all(region, b"an intact row")
    failing = faulty_reads(scene, BAD_SECTOR_AT=logged - logged % BLOCK)
    if not server.try_start(env=failing):
        scene.attempt("restore", region, env=failing)
        promised(server.try_start(env=failing), server.said())
    if scene.attempt("cat", server.url, "events")[0] != 0:
        scene.fablock("restore", server.url)
    assert scene.fablock("cat", server.url, "events") == "an intact row"


def test_slow_scan_blocks_restore(scene):
    """A restore waits for a server that takes some seconds to read its file."""
    region = scene.region("--profile", "free", domains=2, peers=4, size="64M")
    server = Server(scene, region).start()
    scene.fablock("append", server.url, "events", stdin="x" * (8 << 20))
    server.process.end(signal.SIGTERM)
    copy(region, scene.folder / "copy")
    os.rename(scene.folder / "copy", region)
    server.start(env=faulty_reads(scene, READ_DELAY_US=3000))
    ending = scene.attempt("restore", "--above", 100, server.url)
    promised(ending[0] == 0, ending)


@pytest.mark.parametrize("cut", ["", ".fablock-mark"], ids=["region", "mark"])
@pytest.mark.parametrize("fabric", ["shim", "direct"])
def test_cut_file_crashes_peers(scene, fabric, cut):
    """A program whose file is cut short, as `cp` over it does, gets an error and lives."""
    region = scene.region("--fabric", fabric)
    program = scene.python("""
        events = fablock.Table(sys.argv[1]).column("events")
        os.truncate(sys.argv[2], 0)
        try:
            events.append(b"row", 2)
        except fablock.Error:
            print("told")
    """, region, region + cut)
    ending = program.finish()
    promised(ending == (0, "told\n"), ending)


def cut_under_a_limit(scene, limit, gigabytes):
    region = scene.region(size="64G")
    program = scene.python(f"""
        import resource
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        events = fablock.Table(sys.argv[1]).column("events")
        resource.setrlimit(resource.{limit}, ({gigabytes} << 30, {gigabytes} << 30))
        os.truncate(sys.argv[1], 0)
        try:
            events.append(b"row", 2)
        except fablock.Error:
            print("told")
    """, region)
    ending = program.finish()
    promised(ending == (0, "told\n"), ending)


def test_cut_file_crashes_limited_program(scene):
    cut_under_a_limit(scene, "RLIMIT_DATA", 32)


def test_cut_file_crashes_program_with_little_address_space(scene):
    """It has room for the region, but not for two."""
    cut_under_a_limit(scene, "RLIMIT_AS", 96)


@pytest.mark.parametrize("handled", [False, True], ids=["default", "handled"])
def test_a_fault_in_another_file_is_the_programs_own(scene, handled):
    (other := scene.folder / "other").write_bytes(bytes(4096))
    status, said = scene.python(f"""
        import faulthandler, mmap, resource
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        if {handled}:
            faulthandler.enable()
        table = fablock.Table(sys.argv[1])
        page = mmap.mmap(os.open(sys.argv[2], os.O_RDWR), 4096)
        os.truncate(sys.argv[2], 0)
        print(page[0])
    """, scene.region(), other).finish()
    assert (status, "Bus error" in said) == (-signal.SIGBUS, handled), said
