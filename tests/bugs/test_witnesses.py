"""A disk that went back is noticed by whatever on its machine remembers more, under any name and user."""
import functools
import os
import pathlib
import re
import shutil
import signal

import pytest

from files import copy, peek
from known import known_bug, needs_namespaces, needs_root, promised
from machines import Machine, empty_the_memory, twins_of
from peers import Peer
from scene import FABLOCK, eventually, within
from servers import Server, url_of
from volumes import fill, needs_volumes, run, small_disk

SMALL = dict(peers=4, domains=8, size="16M")
FIRST, SECOND, GROUP = 61211, 61212, 61213


def append(scene, region, row="row", **how):
    scene.fablock("append", region, "events", stdin=row, **how)


def expect_refused(outcome):
    status, said = outcome
    promised(status != 0, "the older state was used")
    assert "fablock restore" in said, said


def use(scene, path, served, **how):
    """Tries to append a row, and gives the status and the output."""
    if not served:
        return scene.attempt("append", path, "events", stdin="row", **how)
    server = Server(scene, path, "--no-steward").start(**how)
    newcomer = os.environ | {"XDG_STATE_HOME": str(scene.folder / f"client{server.port}")}
    outcome = scene.attempt("append", server.url, "events", stdin="row", env=newcomer)
    server.process.end(signal.SIGTERM)
    return outcome


either_way = pytest.mark.parametrize("served", [False, True], ids=["by path", "served"])


@either_way
@pytest.mark.parametrize("aside", ["live/nightly", "nightly"])
def test_old_copy_restored_aside_hides_lost_rows(scene, served, aside):
    (scene.folder / "live").mkdir()
    region = scene.region(name="live/region", **SMALL)
    old, whole = scene.folder / aside, scene.folder / "whole"
    for target in old, whole:
        assert use(scene, region, served) == (0, "")
        copy(region, target)
    status, said = scene.attempt("restore", old)
    promised(status == 65 and "remembers later state" in said, said)
    scene.fablock("restore", whole)
    scene.fablock("restore", "--accept-loss", old)
    assert use(scene, region, served) == (0, "")


@either_way
@pytest.mark.parametrize("renamed", ["file", "folder"])
def test_renamed_old_copy_passes_for_the_latest(scene, served, renamed):
    disk = Machine(scene, "live")
    region = scene.region(name="live/first", **SMALL)
    assert use(scene, region, served) == (0, "")
    os.rename(region, region := disk.folder / "region")
    assert use(scene, region, served) == (0, "")
    disk.snapshot()
    assert use(scene, region, served) == (0, "")
    disk.go_back()
    if renamed == "file":
        region = region.rename(disk.folder / "production")
    else:
        region = disk.folder.rename(scene.folder / "production") / "region"
    append(scene, scene.region(name="unrelated", **SMALL))  # It clears marks away.
    expect_refused(use(scene, region, served))


@either_way
@pytest.mark.parametrize("state_folder", ["on the disk", "none"])
def test_disk_snapshot_passes_with_no_state_folder(scene, served, state_folder):
    disk = Machine(scene)
    if state_folder == "none":
        disk.own["env"] |= {"XDG_STATE_HOME": "", "HOME": ""}
    region = scene.region(name="machine/region", **SMALL)
    for step in disk.snapshot, disk.take_disk_back:
        assert use(scene, region, served, **disk.own) == (0, "")
        step()
    expect_refused(use(scene, region, served, **disk.own))


def append_as_member(scene, region, user):
    command = scene.shared_build() / "bin/fablock", "append", region, "events"
    return scene.start(*command, user=user, group=user, extra_groups=[GROUP]).finish(stdin=b"row")


@needs_root
@pytest.mark.parametrize("restarted", [False, True])
def test_disk_snapshot_passes_for_another_user(scene, restarted):
    append_as = functools.partial(append_as_member, scene, scene.folder / "machine/region")
    disk = Machine(scene)
    region = scene.region(name="machine/region", **SMALL)
    for file in disk.folder.iterdir():
        os.chown(file, 0, GROUP)
        file.chmod(0o660)
    assert append_as(FIRST) == append_as(SECOND) == (0, "")
    disk.snapshot()
    assert append_as(FIRST) == (0, "")
    disk.take_disk_back()
    for user in (FIRST, SECOND) * restarted:
        empty_the_memory(region, user)
    expect_refused(append_as(SECOND))
    scene.restore_with_loss(region)
    assert append_as(SECOND) == append_as(FIRST) == (0, "")


@needs_root
@pytest.mark.parametrize("var_tmp", ["kept", pytest.param("cleaned", marks=known_bug())])
def test_disk_snapshot_of_a_private_region_passes_for_root(scene, var_tmp):
    disk = Machine(scene)
    region = scene.region(name="machine/region", **SMALL)
    for file in disk.folder.iterdir():
        os.chown(file, FIRST, FIRST)
    for step in disk.snapshot, disk.take_disk_back:
        assert append_as_member(scene, region, FIRST) == (0, "")
        step()
    empty_the_memory(region, FIRST)
    for twin in twins_of(region, FIRST, within="/var/tmp") * (var_tmp == "cleaned"):
        twin.unlink()
    expect_refused(append_as_member(scene, region, 0))


@needs_root
@pytest.mark.parametrize("owner", ["writer", "reader"])
def test_a_lasting_twin_accuses_only_if_its_owner_may_write(scene, owner):
    user = 170000 + os.getpid()
    disk = Machine(scene)
    os.chown(region := scene.region(name="machine/region", **SMALL), user if owner == "writer" else 0, GROUP)
    os.chmod(region, 0o664)
    for step in disk.snapshot, disk.go_back:
        append(scene, region, **disk.own)
        step()
    os.mkdir(folder := f"/var/tmp/fablock-files-{user}")
    scene.callback(shutil.rmtree, folder)
    [twin] = twins_of(region, within="/var/tmp")
    os.chown(shutil.move(twin, folder), user, user)
    outcome = use(scene, region, False, **disk.own)
    expect_refused(outcome) if owner == "writer" else promised(outcome == (0, ""), outcome)


@needs_root
def test_the_twin_of_a_user_who_may_only_read_accuses_nobody(scene):
    reader = 70000 + os.getpid()
    disk = Machine(scene)
    os.chmod(region := scene.region(name="machine/region", **SMALL), 0o644)
    append(scene, region, **disk.own)
    disk.snapshot()
    append(scene, region, **disk.own)
    os.mkdir(folder := f"/dev/shm/fablock-files-{reader}")
    scene.callback(shutil.rmtree, folder)
    for file in folder, *(shutil.copy(twin, folder) for twin in twins_of(region)):
        os.chown(file, reader, reader)
    disk.go_back()
    append(scene, region, **disk.own)


@needs_volumes
@either_way
def test_status_vouches_for_unwritten_second_mark(scene, monkeypatch, served):
    def second_mark():
        append(scene, name)
        return scene.status(name)["disks"][0]["second_mark"]

    ballast = fill(state := small_disk(scene, "1M"))
    monkeypatch.setenv("XDG_STATE_HOME", str(state))
    disk = Machine(scene)
    server = Server(scene, region := scene.region(name="machine/region", **SMALL))
    disk.snapshot()
    name = server.start().url if served else region
    promised(second_mark() == "not_kept", "it vouches for a mark that was not written")
    ballast.unlink()
    promised(within(10, lambda: second_mark() == "apart"), "the mark is not made once there is room")
    if served:
        server.process.end()
    disk.go_back()
    expect_refused(use(scene, region, served=False))


def test_restarted_container_notices_writes_between_two_visits(scene):
    def counts_of_writes(file, page, tag_bits=0):
        return [word >> tag_bits for word in memoryview(peek(file, page, 4096)).cast("Q")[8::8]]

    disk = Machine(scene)
    peer = Peer(scene, region := scene.region(name="machine/region", **SMALL))
    peer.run("table.column('events').append(b'kept')")
    peer.process.pause()
    disk.snapshot()
    peer.process.resume()
    peer.run("table.column('events').append(b'lost')")
    counted = sum(counts_of_writes(region, (2 << 20) - 8192))
    [second_mark] = pathlib.Path(os.environ["XDG_STATE_HOME"]).rglob("files/*")
    eventually(lambda: sum(counts_of_writes(second_mark, 0, tag_bits=16)) >= counted)
    peer.process.end()
    disk.go_back()
    expect_refused(use(scene, region, served=False))


APPEND_AND_LOOK = """
    def counts_of_writes(file, page):
        return memoryview(os.pread(file, 4096, page)).cast("Q")[8::8]

    def is_witnessed():
        before = counts_of_writes(region, (2 << 20) - 8192)
        events.append(b"lost")
        counted = sum(count >> 16 for count in counts_of_writes(second_mark, 0))
        return counted >= sum(before) + 2  # The row and its commit.
"""


def test_restarted_container_misses_disks_rollback(scene, monkeypatch):
    """The state folder knows of a row by the time it is confirmed. A starved thread spoils only one try."""
    monkeypatch.setenv("XDG_STATE_HOME", str(state := small_disk(scene, "1M")))
    disk = Machine(scene)
    peer = Peer(scene, region := scene.region(name="machine/region", **SMALL))
    peer.run("events = table.column('events', 4 << 20); events.append(b'kept')")
    [second_mark] = state.rglob("files/*")
    peer.run(f"region, second_mark = os.open('{region}', 0), os.open('{second_mark}', 0)")
    peer.run(APPEND_AND_LOOK)
    peer.process.pause()
    disk.snapshot()
    peer.process.resume()
    promised(within(30, lambda: peer.run("all(is_witnessed() for _ in range(30))")), "rows have no witness")
    peer.process.end()
    disk.go_back()
    expect_refused(use(scene, region, served=False))


@pytest.mark.parametrize("moved", [0, 1])
def test_stale_stripe_restored_by_path_drops_rows(scene, moved):
    region = scene.region("--stripes", 2, peers=4, domains=4, size="32M")
    servers = [Server(scene, region, "--stripe", stripe).start() for stripe in range(2)]
    writer = Peer(scene, url := url_of(*servers))
    commit = "fablock.append_all([table.column('a'), table.column('b')], [b'row', b'row'])"
    writer.run(commit)
    servers[moved].process.end(signal.SIGTERM)
    servers[moved].path = scene.folder / "elsewhere"
    copy(region, servers[moved].path)
    servers[moved].start("--moved")
    writer.run(commit)
    servers[1 - moved].process.end()
    writer.process.end()
    status, said = scene.attempt("restore", "--accept-loss", region)
    promised(status != 0 and f"stripe {moved} is not served" in said, said)
    servers[1 - moved].start()
    scene.fablock("restore", url)
    assert [scene.fablock("cat", url, name) for name in "ab"] == ["rowrow"] * 2


@pytest.mark.parametrize("sync", [*range(1, 12), None])
def test_killed_restores_note_repeats_epochs(scene, monkeypatch, sync):
    for folder in "live", "backups":
        (scene.folder / folder).mkdir()
    append(scene, region := scene.region(name="live/region", **SMALL))
    monday, tuesday = scene.folder / "backups/monday", scene.folder / "backups/tuesday"
    for backup in monday, tuesday:
        scene.fablock("backup", region, backup)
    monkeypatch.setenv("XDG_STATE_HOME", str(scene.folder / "administrator"))
    doomed = {"LD_PRELOAD": str(scene.program("killed_at_sync")), "KILL_AT_SYNC": str(sync)} if sync else {}
    assert scene.attempt("restore", "--above", 1, monday, env=os.environ | doomed)[0] in (0, -signal.SIGKILL)
    monday.with_suffix(".fablock-mark").unlink(missing_ok=True)
    scene.fablock("restore", "--accept-loss", "--above", 1, monday)
    monday.rename(region)
    status, said = scene.attempt("restore", tuesday)
    promised(status != 0 and "--above" in said, "the note among the backups counts")


@needs_namespaces
@pytest.mark.parametrize("state_folder", ["local", pytest.param("ramfs", marks=known_bug())])
def test_new_host_name_forgets_set_aside_folder(scene, monkeypatch, state_folder):
    def in_a_new_container(*arguments):
        renaming = "unshare", "--uts", "sh", "-c", 'hostname "box$$" && exec "$@"', "sh"
        return scene.start(*renaming, FABLOCK, *arguments).finish(stdin=b"row")

    if state_folder == "ramfs":  # Like NFS, it is not known to be one machine's alone.
        run("mount", "-t", "ramfs", "state", state := small_disk(scene, "1M"))
        scene.callback(run, "umount", "--lazy", state)
        monkeypatch.setenv("XDG_STATE_HOME", str(state))
    (data := scene.folder / "data").mkdir()
    region = scene.region(name="data/region", **SMALL)
    assert in_a_new_container("append", region, "events") == (0, "")
    scene.fablock("backup", region, backup := scene.folder / "backup")
    old = data.rename(scene.folder / "old")
    data.mkdir()
    backup.rename(region)
    assert in_a_new_container("restore", "--above", "1000", region)[0] == 0
    assert in_a_new_container("append", region, "events") == (0, "")
    data.rename(scene.folder / "new")
    old.rename(data)
    expect_refused(in_a_new_container("append", region, "events"))


def test_sweep_waits_for_state_folder(scene):
    """A thread sleeps whenever it waits for the one that writes the state folder."""
    domains = 1000
    region = scene.region(peers=4, domains=1024, size="64M")
    holder, survivor = Peer(scene, region, lease=600, rejoin=False), Peer(scene, region, lease=600)
    holder.run(f"guards = table.lock_all(map(str, range({domains})))")
    scene.fablock("revoke", region, holder.seat)
    eventually(lambda: all(revocation["reclaimed"] for revocation in scene.status(region)["revocations"]))
    tasks = pathlib.Path(f"/proc/{survivor.process.pid}/task").iterdir()
    statuses = [(task / "status").read_text() for task in tasks]
    sleeps = sum(int(re.search(r"\nvoluntary_ctxt_switches:\s*(\d+)", status)[1])
                 for status in statuses if "fablock-sweep" in status)
    promised(sleeps < domains / 2, sleeps)


@needs_volumes
def test_status_vouches_for_mark_with_no_inode(scene, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(small_disk(scene, "1M,nr_inodes=2")))
    append(scene, region := scene.region(**SMALL))
    promised(scene.status(region)["disks"][0]["second_mark"] == "not_kept", "it vouches for no mark")


@needs_root
@pytest.mark.parametrize("confined", ids=["rights", "descriptors"],
                         argvalues=[f"os.setuid({FIRST})", "r.setrlimit(r.RLIMIT_NOFILE, (3, 3))"])
def test_peer_with_no_descriptor_has_no_witness(scene, confined):
    """It can no longer open its mark."""
    disk = Machine(scene)
    peer = Peer(scene, region := scene.region(name="machine/region", **SMALL), lease=600)
    peer.run(f"import resource as r; events = table.column('events'); events.append(b'kept'); {confined}")
    peer.process.pause()
    disk.snapshot()
    peer.process.resume()
    peer.run("events.append(b'lost')")
    peer.process.end()
    disk.go_back()
    expect_refused(use(scene, region, served=False))


def test_shared_file_lists_var_tmp_for_ever(scene):
    os.chmod(region := scene.region(**SMALL), 0o660)
    peer = Peer(scene, region, inside=("env", f"LD_PRELOAD={scene.program('watched_marks')}"), lease=600)
    listings = "__import__('ctypes').CDLL(None).listings_so_far()"
    assert (at_the_join := peer.run(listings)) > 0
    [twin] = twins_of(region, within="/var/tmp")
    marks = set()
    eventually(lambda: marks.add(peek(twin, 0, 64)) or len(marks) > 3)  # Each visit changes it.
    promised(peer.run(listings) == at_the_join, (at_the_join, peer.value))


@needs_namespaces
@known_bug
def test_containers_restore_shuts_out_original(scene, monkeypatch):
    def run_in(host, *arguments):
        script = f'hostname {host} && mount --bind {scene.folder / host} {data} && exec "$@"'
        inside = "unshare", "--uts", "--mount", "sh", "-c", script, "sh"
        return scene.start(*inside, FABLOCK, *arguments).finish(stdin=b"row")

    monkeypatch.setenv("XDG_STATE_HOME", str(small_disk(scene, "1M")))
    for name in "data", "first", "second":
        (scene.folder / name).mkdir()
    data, backup = scene.folder / "data", scene.folder / "backup"
    assert run_in("first", "init", region := data / "region", "--domains", "4", "--size", "16M")[0] == 0
    assert run_in("first", "append", region, "events") == (0, "")
    assert run_in("first", "backup", region, backup)[0] == 0
    backup.rename(scene.folder / "second/region")
    assert run_in("second", "restore", "--above", "1000000", region)[0] == 0
    assert run_in("second", "append", region, "events") == (0, "")
    status, said = run_in("first", "append", region, "events")
    assert status == 0 or "older copy" in said, said
    promised(status == 0, said)


@needs_namespaces
@pytest.mark.parametrize("state_folder", ["state", pytest.param("containers-state", marks=known_bug())])
def test_containers_restore_is_hidden_from_hosts_note(scene, state_folder):
    def in_a_container(*arguments):
        script = f'mount -t tmpfs memory /dev/shm && mount --bind {region} {inner} && exec "$@"'
        own = os.environ | {"XDG_STATE_HOME": str(scene.folder / state_folder)}
        child = scene.start("unshare", "--mount", "sh", "-c", script, "sh", FABLOCK, *arguments, env=own)
        status, said = child.finish()
        assert status == 0, said
        return said

    scene.grant(region := scene.region(**SMALL), "job")
    scene.fablock("backup", region, backup := scene.folder / "backup")
    (scene.folder / "container").mkdir()
    (inner := scene.folder / "container/region").touch()
    in_a_container("restore", "--accept-loss", "--above", 2**32, inner)
    highest = int(in_a_container("run", inner, "job", "--", "printenv", "FABLOCK_EPOCH"))
    backup.rename(region)
    scene.fablock("restore", "--accept-loss", region)
    promised(scene.grant(region, "job")[0] > highest, "the epochs fell")
