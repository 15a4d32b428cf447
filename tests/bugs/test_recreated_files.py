"""A region's name comes to lead to another file, or to none, while the region is in use."""
import os
import shutil
import subprocess

import pytest

from known import known_bug, needs_namespaces, needs_root, promised, promised_outcome
from peers import Peer
from scene import PATIENCE, eventually, within
from servers import Server

SMALL = dict(name="live/region", peers=4, domains=8, size="16M")


@pytest.mark.parametrize("way", ["file deleted", "folder deleted", "backup moved in"])
def test_recreated_file_runs_two_commands(scene, way):
    """Each command holds a lock of the kernel's, which the second gets only if the first has ended."""
    folder, busy, backup = scene.folder / "live", scene.folder / "busy", scene.folder / "backup"
    folder.mkdir()
    region = scene.region(**SMALL)
    for _ in range(3):
        scene.fablock("backup", region, backup)
        scene.fablock("restore", backup)
        old = scene.spawn("run", region, "job", "--",
                          "flock", "--no-fork", busy, "sh", "-c", "echo running; exec sleep 600")
        old.expect("running")
        if way == "backup moved in":
            backup.rename(region)
        else:
            backup.unlink()
            shutil.rmtree(folder) if way == "folder deleted" else os.unlink(region)
            folder.mkdir(exist_ok=True)
            scene.region(**SMALL)
        status, said = scene.attempt("run", region, "job", "--", "flock", "-n", "-E", 42, busy, "true")
        promised(status != 42, "the two commands overlapped")
        assert status == 0 and old.finish()[0] == 75, said


@pytest.mark.parametrize("backend", ["shim", "direct"])
@pytest.mark.parametrize("row", ["events.append(b'after')", "events.submit(b'after').wait()"])
@pytest.mark.parametrize("way", [
    "os.unlink(region)",
    "os.rename(other, region)",
    "os.rename(region, region + '.old'); os.rename(other, region)",
    "os.link(region, region + '.old'); os.unlink(region)",
])
def test_appends_confirmed_into_deleted_file(scene, way, row, backend):
    (scene.folder / "live").mkdir()
    region = scene.region("--fabric", backend, **SMALL)
    other = scene.region("--fabric", backend, **{**SMALL, "name": "other"})
    peer = Peer(scene, region)
    peer.run(f"region, other = {region!r}, {other!r}")
    peer.run("events = table.column('events'); events.append(b'before')")
    outcome = peer.attempt(f"{way}; {row}")
    promised_outcome(outcome, "Revoked", "UnknownOutcome", "BadRegion", bug="done")


@pytest.mark.parametrize("backend", ["shim", "direct"])
@pytest.mark.parametrize("call", ["job.lock()", "job.try_lock()", "table.lock_all(['job'])"])
def test_no_grant_comes_from_a_deleted_file(scene, call, backend):
    (scene.folder / "live").mkdir()
    peer = Peer(scene, region := scene.region("--fabric", backend, **SMALL), lease=600)
    peer.run("job = table.domain('job'); job.lock().unlock()")
    outcome = peer.attempt(f"os.unlink({region!r}); guard = {call}")
    promised_outcome(outcome, "Revoked", "BadRegion", bug="done")


@pytest.mark.parametrize("call, answers", [("events.append(b'row')", 1), ("job.lock().unlock()", 2)])
def test_each_answer_looks_at_the_path_once(scene, call, answers):
    """The periodic look falls on a few calls, so the median counts."""
    (scene.folder / "live").mkdir()
    counting = "env", f"LD_PRELOAD={scene.program('counted_looks')}"
    peer = Peer(scene, scene.region(**SMALL), inside=counting, lease=600)
    peer.run(f"""
        import ctypes
        events, job = table.column('events'), table.domain('job')
        looks, counts = ctypes.CDLL(None).looks_so_far, []
        for _ in range(101):
            before = looks()
            {call}
            counts.append(looks() - before)
        """)
    promised(peer.run("sorted(counts)[50]") == answers, peer.value)


@pytest.mark.parametrize("options", [(), ("--memory",)], ids=["durable", "memory"])
def test_server_confirms_into_deleted_file(scene, options):
    (scene.folder / "live").mkdir()
    region = scene.region(**SMALL)
    peer = Peer(scene, Server(scene, region, *options).start().url)
    peer.run("events = table.column('events'); events.append(b'before')")
    outcome = peer.attempt(f"os.unlink({region!r}); events.append(b'after', timeout=2)")
    failures = "Revoked", "UnknownOutcome", "Refused", "Unavailable", "Timeout", "BadRegion"
    promised_outcome(outcome, *failures, bug="done")


def test_a_deleted_files_guards_are_lost_once_the_name_is_formatted_again(scene):
    (scene.folder / "live").mkdir()
    peer = Peer(scene, region := scene.region(**SMALL)).holding("job")
    os.unlink(region)
    scene.region(**SMALL)
    promised(peer.attempt("guard.write(0, b'late'); guard.check()") != "done", "the old guard still works")


@pytest.mark.parametrize("options", [[], ["--memory"]], ids=["disk", "memory"])
@pytest.mark.parametrize("source", ["/dev/null", "backup", "own copy"])
def test_overwritten_file_still_confirms(scene, source, options):
    """The server is paused meanwhile, so it never sees the file half written."""
    region = scene.region(peers=4, domains=8, size="16M")
    server = Server(scene, region, *options).start()
    peer = Peer(scene, server.url)
    peer.run("events = table.column('events'); events.append(b'first')")
    other = scene.folder / source
    if source == "backup":
        scene.fablock("backup", server.url, other)
    elif source == "own copy":
        subprocess.run(["cp", "--sparse=always", region, other], check=True)
    peer.run("events.append(b'second')")
    server.process.pause()
    subprocess.run(["cp", "--sparse=always", other, region], check=True)
    server.process.resume()
    promised(peer.attempt("events.append(b'after', 1)") != "done", "a row was confirmed")
    eventually(lambda: "written over" in server.said())


def test_relinked_path_ends_every_table(scene):
    """The path leads nowhere for one call, and then to the same file again."""
    name = os.path.basename(scene.region())
    (link := scene.folder / "current").symlink_to(scene.folder)
    peer = Peer(scene, str(link / name), lease=600)
    peer.run("events = table.column('events')")
    link.unlink()
    peer.attempt("events.append(b'meanwhile')")
    link.symlink_to(scene.folder)
    promised("done" in [peer.attempt("events.append(b'row', timeout=10)") for _ in range(2)], peer.value)


def await_refusal(peer):
    eventually(lambda: peer.attempt("events.append(b'meanwhile')") == "BadRegion")


@pytest.mark.parametrize("backend", ["shim", "direct"])
def test_a_table_rejoins_without_its_locks_once_its_file_is_moved_back(scene, backend):
    (scene.folder / "live").mkdir()
    peer = Peer(scene, region := scene.region("--fabric", backend, **SMALL), lease=600)
    peer.run("events = table.column('events'); events.append(b'before'); guard = table.lock('job')")
    os.rename(region, f"{region}.aside")
    promised(peer.attempt("guard.check()") == "Revoked", peer.value)
    peer.attempt("guard.unlock()")
    await_refusal(peer)
    os.rename(f"{region}.aside", region)
    promised(peer.attempt("events.append(b'after')") == "done", peer.value)
    assert peer.run("table.lock('job').dirty")
    assert scene.fablock("cat", region, "events") == "beforeafter"


def test_a_table_stays_ended_if_another_region_had_its_path_meanwhile(scene):
    (scene.folder / "live").mkdir()
    peer = Peer(scene, region := scene.region(**SMALL), lease=600)
    peer.run("events = table.column('events')")
    os.rename(region, f"{region}.aside")
    await_refusal(peer)
    scene.fablock("append", scene.region(**SMALL), "events", stdin="row")
    os.rename(f"{region}.aside", region)
    promised(peer.attempt("events.append(b'after')") == "BadRegion", peer.value)


def test_a_table_outlasts_the_folder_that_its_path_climbed_out_of(scene):
    name = os.path.basename(scene.region())
    (start := scene.folder / "start").mkdir()
    peer = Peer(scene)
    peer.run(f"os.chdir({str(start)!r}); table = fablock.Table('../{name}', lease=600); os.chdir('/')")
    peer.run("events = table.column('events')")
    start.rmdir()
    promised(peer.attempt("events.append(b'row')") == "done", peer.value)


def in_a_container_with_the_file_mounted(scene, region):
    (inner := scene.folder / "inner").touch()
    mounting = "unshare", "--mount", "sh", "-c", f'mount --bind {region} {inner} && exec "$@"', "sh"
    peer = Peer(scene, inner, inside=mounting, lease=600)
    peer.run("events = table.column('events'); events.append(b'before')")
    return peer


def expect_no_receipt(peer):
    outcome = peer.attempt("events.append(b'after')")
    promised_outcome(outcome, "Revoked", "UnknownOutcome", "BadRegion", bug="done")


@needs_namespaces
@pytest.mark.parametrize("way", ["deleted", "replaced", "moved"])
def test_mounted_file_confirms_after_deletion(scene, way):
    region, other = scene.region(), scene.region(name="other")
    peer = in_a_container_with_the_file_mounted(scene, region)
    if way == "deleted":
        os.unlink(region)
    else:
        os.rename(*((other, region) if way == "replaced" else (region, other)))
    expect_no_receipt(peer)


@needs_root
@pytest.mark.parametrize("moved", ["file", "folder"])
@pytest.mark.parametrize("confined",
                         ["os.setuid(61777)", pytest.param("os.chroot('empty')", marks=known_bug())])
def test_unreadable_path_confirms_after_move(scene, confined, moved):
    (live := scene.folder / "live").mkdir(0o700)
    (scene.folder / "empty").mkdir()
    peer = Peer(scene, region := scene.region(**SMALL), lease=600)
    peer.run(f"events = table.column('events'); os.chdir({str(scene.folder)!r}); {confined}")
    peer.run("events.append(b'before')")
    if moved == "file":
        os.rename(region, live / "old")
    else:
        live.rename(scene.folder / "old")
        live.mkdir(0o700)
    expect_no_receipt(peer)


@pytest.mark.parametrize("opening", [1, 2, 3, 4])
def test_second_move_ends_rejoin_for_good(scene, opening):
    """A rejoin opens the first mark to check it, and then to count its visit."""
    def refuses():
        return peer.try_turn("job") in ("BadRegion", "NotFound")

    (live := scene.folder / "live").mkdir()
    aside = scene.folder / "aside"
    moving = "env", f"LD_PRELOAD={scene.program('watched_marks')}", f"MOVE_FROM={live}", f"MOVE_TO={aside}"
    peer = Peer(scene, scene.region(**SMALL), inside=moving, lease=600)
    live.rename(aside)
    eventually(refuses)
    peer.run(f"import ctypes; ctypes.CDLL(None).move_at_opening({opening})")
    aside.rename(live)
    eventually(aside.exists)
    eventually(refuses)
    aside.rename(live)
    promised(within(PATIENCE, lambda: peer.can_lock("job")), peer.value)


@needs_namespaces
def test_a_mounted_file_notices_that_its_folder_has_moved(scene):
    (live := scene.folder / "live").mkdir()
    peer = in_a_container_with_the_file_mounted(scene, scene.region(**SMALL))
    live.rename(scene.folder / "old")
    promised(within(PATIENCE, lambda: not peer.can_lock("job")), "it goes on")
