"""A file that comes back is refused, however the one that took its place was made, moved or upgraded."""
import ctypes
import os
import pathlib
import shutil
import signal
import subprocess

import pytest

from files import copy, overwrite
from known import needs_namespaces, promised
from machines import empty_the_memory
from mirrors import Mirrors
from scene import FABLOCK, eventually
from servers import Server

SMALL = dict(peers=4, domains=8, size="16M")
FORMAT_2 = pathlib.Path(__file__).parents[1] / "server/version2/marked.tar.xz"
VISITS_AT = (2 << 20) - 8192


def of_format_2(folder, name):
    """Its column `a` has two rows."""
    folder.mkdir(exist_ok=True)
    subprocess.run(["tar", "-xf", FORMAT_2, "--no-same-owner", "-C", folder, name], check=True)
    return folder / name


def assert_refused(scene, region):
    status, said = scene.attempt("run", region, "a", "--", "printenv", "FABLOCK_EPOCH")
    promised(status != 0 and "fablock restore" in said, f"it goes on: {said}")


def go_back_to(scene, backup, region):
    """Sets the region's folder aside, and gives where that is now."""
    aside = region.parent.rename(region.parent.with_suffix(".aside"))
    region.parent.mkdir()
    backup.rename(region)
    scene.fablock("restore", "--accept-loss", "--above", 1 << 36, region)
    return aside


def swap(first, second):
    """In one step. While a path has no file, other tests clear away its mark in memory, and epochs skip."""
    rename_exchange = 2
    assert ctypes.CDLL(None).renameat2(-1, bytes(first), -1, bytes(second), rename_exchange) == 0


def put_back(aside, folder):
    shutil.rmtree(folder)
    aside.rename(folder)


def assert_its_set_aside_folder_is_refused(scene, server, region):
    scene.grant(server.url, "a")
    scene.fablock("backup", server.url, scene.folder / "backup")
    server.process.end(signal.SIGTERM)
    aside = go_back_to(scene, scene.folder / "backup", region)
    scene.grant(server.start().url, "a")
    server.process.end(signal.SIGTERM)
    put_back(aside, region.parent)
    assert_refused(scene, server.start().url)


def test_upgraded_servers_set_aside_folder_serves(scene):
    region = of_format_2(scene.folder / "live", "lone")
    assert_its_set_aside_folder_is_refused(scene, Server(scene, region).start("--moved"), region)


def test_reformatted_servers_set_aside_folder_serves(scene):
    (scene.folder / "live").mkdir()
    region = pathlib.Path(scene.region(name="live/region", **SMALL))
    server = Server(scene, region).start()
    scene.fablock("init", "--force", "--peers", 4, "--domains", 8, "--size", "16M", server.url)
    assert_its_set_aside_folder_is_refused(scene, server, region)


def test_filled_mirrors_set_aside_folders_serve(scene):
    mirrors = Mirrors(scene)
    mirrors.files = [scene.folder / f"live{number}/region" for number in range(3)]
    for file in mirrors.files:
        file.parent.mkdir()
    scene.region("--mirrors", 3, name="live0/region", **SMALL)
    scene.grant(mirrors.start().settle().url, "a")
    scene.fablock("backup", mirrors.url, scene.folder / "backup")
    mirrors.stop(sign=signal.SIGKILL)
    asides = [go_back_to(scene, scene.folder / "backup", mirrors.files[0])]
    for file in mirrors.files[1:]:
        asides.append(file.parent.rename(file.parent.with_suffix(".aside")))
        file.parent.mkdir()
    scene.grant(mirrors.start().settle().url, "a")
    mirrors.stop(sign=signal.SIGKILL)
    for aside, file in zip(asides, mirrors.files):
        put_back(aside, file.parent)
    mirrors.start()
    eventually(lambda: mirrors.settled() or any("fablock restore" in mirrors.said(one) for one in range(3)))
    assert_refused(scene, mirrors.url)


def test_moved_servers_old_disk_returns(scene):
    live = scene.folder / "live"
    live.mkdir()
    server = Server(scene, scene.region(name="live/region", **SMALL)).start()
    scene.grant(server.url, "a")
    server.process.end(signal.SIGTERM)
    old_disk = live.rename(scene.folder / "old disk")
    shutil.copytree(old_disk, live, copy_function=copy)
    scene.grant(server.start("--moved").url, "a")
    server.process.end()
    put_back(old_disk, live)
    assert_refused(scene, server.start().url)


@pytest.mark.parametrize("made_by", ["format 2", "format 3"])
def test_looked_at_old_copy_outranks_live_file(scene, made_by):
    region = of_format_2(scene.folder, "lone") if made_by == "format 2" else scene.region(**SMALL)
    old = scene.folder / "old"
    if made_by == "format 3":
        Server(scene, region).start().process.end(signal.SIGTERM)
    copy(region, old)
    server = Server(scene, region).start("--moved")
    scene.grant(server.url, "a")
    server.process.end(signal.SIGTERM)
    Server(scene, old).start("--moved").process.end(signal.SIGTERM)
    old.rename(region)
    assert_refused(scene, server.start().url)


@pytest.mark.parametrize("served", [False, True], ids=["by path", "served"])
def test_upgraded_set_aside_file_lowers_epochs(scene, served):
    """Files of format 2 have no restore numbers, so any other one would do for the original of a backup."""
    live = scene.folder / "live"
    region, original = of_format_2(live, "lone" if served else "mapped"), scene.folder / "original"
    if served:
        server = Server(scene, region, "--moved").start()
        scene.grant(server.url, "a")
        server.process.end(signal.SIGTERM)
        of_format_2(original, "unused").rename(region)
        assert_refused(scene, server.start().url)
    else:
        scene.grant(region, "a")
        os.truncate(of_format_2(original, "unused"), region.stat().st_size)  # As before its first server.
        (original / "unused").rename(region)
        assert_refused(scene, region)


def test_set_aside_older_file_grants_once(scene):
    region = of_format_2(scene.folder / "live", "mapped")
    copy(region, scene.folder / "backup")
    aside = go_back_to(scene, scene.folder / "backup", region)
    scene.grant(region, "a")
    put_back(aside, region.parent)
    assert_refused(scene, region)


def test_copy_from_before_old_server_opens(scene):
    region = of_format_2(scene.folder, "lone")
    of_format_2(scene.folder, "lone.fablock-mark.stripe0")
    os.truncate(region, of_format_2(scene.folder, "mapped").stat().st_size)  # As before its first server.
    assert_refused(scene, region)


def test_unused_copies_wipe_first_releases_file(scene):
    mirrors = Mirrors(scene)
    region = pathlib.Path(scene.region(name="mirror2", **SMALL))
    for file in mirrors.files[:2]:
        copy(region, file)
    scene.fablock("append", region, "a", stdin="row")
    # Format 1 had no marks, and counted no visits.
    overwrite(region, VISITS_AT, bytes(8))
    shutil.rmtree(scene.folder / "state")
    empty_the_memory(region)
    moved = region.rename(scene.folder / "of format 1")
    mirrors.files[2] = moved
    read = scene.attempt("cat", mirrors.start().settle().url, "a")
    promised(read == (0, "row"), read)


@pytest.mark.parametrize("served", [False, True], ids=["by path", "served"])
def test_other_region_forgets_set_aside_folder(scene, served):
    (scene.folder / "live").mkdir()
    region = pathlib.Path(scene.region(name="live/region", **SMALL))
    server = Server(scene, region)

    def use():
        scene.grant(server.start().url if served else region, "a")
        if served:
            server.process.end(signal.SIGTERM)

    copy(region, scene.folder / "backup")
    use()
    aside = go_back_to(scene, scene.folder / "backup", region)
    use()
    shutil.rmtree(region.parent)
    scene.grant(scene.region(name="unrelated", **SMALL), "a")
    aside.rename(region.parent)
    assert_refused(scene, server.start().url if served else region)


def live_server_and_its_old_copy(scene):
    """The first has stopped, and the second serves the copy in another place."""
    live = Server(scene, scene.region(**SMALL)).start()
    live.process.end(signal.SIGTERM)
    copy(live.path, scene.folder / "old")
    scene.grant(live.start().url, "a")
    live.process.end(signal.SIGTERM)
    return live, Server(scene, scene.folder / "old").start("--moved")


def test_restore_through_sound_server_takes_no_number(scene):
    live, old = live_server_and_its_old_copy(scene)
    scene.fablock("restore", "--above", 1000, old.url)
    old.process.end(signal.SIGTERM)
    original = shutil.move(live.path, scene.folder / "original")
    os.rename(old.path, live.path)
    scene.grant(live.start().url, "a")
    live.process.end(signal.SIGTERM)
    os.rename(original, live.path)
    assert_refused(scene, live.start().url)


def test_inspected_old_copy_outcounts_live_file(scene):
    live, old = live_server_and_its_old_copy(scene)
    for _ in range(20):
        scene.grant(old.url, "another")
    old.process.end(signal.SIGTERM)
    os.rename(old.path, live.path)
    assert_refused(scene, live.start().url)


def test_upgraded_original_of_restored_copy_repeats_epochs(scene):
    """A copy that format 2 restored has its original's pool id, and may have counted less."""
    region = of_format_2(scene.folder / "live", "mapped")
    scene.grant(region, "a")
    of_format_2(scene.folder / "aside", "mapped").rename(region)
    overwrite(region, VISITS_AT, (1000).to_bytes(8, "little"))
    for line in range(1, 64):
        overwrite(region, VISITS_AT + 64 * line, (1 << 20).to_bytes(8, "little"))
    assert_refused(scene, region)


def test_folder_of_a_copy_that_format_2_restored_outranks_its_originals(scene):
    archive, live = FORMAT_2.with_name("restored.tar.xz"), scene.folder / "live"
    subprocess.run(["tar", "-xf", archive, "--no-same-owner", "-C", scene.folder], check=True)
    (scene.folder / "restored").rename(live)
    highest = scene.grant(live / "region", "a")[0]
    swap(live, scene.folder / "original")
    assert_refused(scene, live / "region")
    swap(live, scene.folder / "original")
    assert scene.grant(live / "region", "a")[0] == highest + 1


def test_twin_outcounts_live_file(scene):
    """Both are copies of a file that nobody had joined, so neither needed a restore."""
    region, twin = scene.region(**SMALL), scene.folder / "twin"
    copy(region, twin)
    highest = scene.grant(region, "a")[0]
    for _ in range(20):
        scene.grant(twin, "another")
    for line in range(1, 64):  # As if it had been written from every seat.
        overwrite(twin, VISITS_AT + 64 * line, (1 << 20).to_bytes(8, "little"))
    twin.rename(region)
    assert_refused(scene, region)
    scene.restore_with_loss(region)
    assert scene.grant(region, "a")[0] > highest


def test_a_server_that_was_moved_away_may_come_back(scene):
    server = Server(scene, home := scene.region(**SMALL))
    assert scene.grant(server.start("--moved").url, "a") == (epoch := 1, False)
    server.process.end()
    for path in scene.folder / "away", scene.folder / "further", home:
        copy(server.path, scene.folder / "on its way")
        server.path = shutil.move(scene.folder / "on its way", path)
        epoch = scene.grant_after(server.start("--moved").url, "a", epoch)
        server.process.end()


def test_idle_start_at_old_place_bars_move_back(scene):
    home, away = Server(scene, scene.region(**SMALL)).start(), Server(scene, scene.folder / "away")
    scene.grant(home.url, "a")
    home.process.end(signal.SIGTERM)
    copy(home.path, away.path)
    home.start().process.end(signal.SIGTERM)
    epoch = scene.grant(away.start("--moved").url, "a")[0]
    away.process.end(signal.SIGTERM)
    copy(away.path, home.path)
    scene.grant_after(home.start("--moved").url, "a", epoch)


@needs_namespaces
def test_mirrors_on_one_path_outrank_each_other(scene):
    """As in containers that share the machine's name and a state folder, and have a volume each."""
    mirrors, data = Mirrors(scene), scene.folder / "data"
    for folder in data, *mirrors.files:
        folder.mkdir()
    scene.region("--mirrors", 3, name="mirror0/region", **SMALL)
    epoch = None
    for _ in range(3):
        for number, volume in enumerate(mirrors.files):
            with open(f"{volume}.log", "w") as log:
                mirrors.processes[number] = scene.start(
                    "unshare", "--mount", "sh", "-c", f'mount --bind {volume} {data} && exec "$@"', "sh",
                    FABLOCK, "serve", data / "region", "--mirror", number, "--cluster", mirrors.url,
                    stdout=log)

        def accused():
            return [said for said in map(mirrors.said, range(3)) if "old disk" in said]

        eventually(lambda: accused() or mirrors.settled())
        promised(not accused(), accused())
        epoch = scene.grant_after(mirrors.url, "a", epoch) if epoch else scene.grant(mirrors.url, "a")[0]
        mirrors.stop()


def move_a_server_and_add_a_row(scene):
    """Gives the server, which has stopped, its folder, and where the old one is set aside."""
    folder, aside = scene.folder / "data", scene.folder / "aside"
    folder.mkdir()
    server = Server(scene, scene.region(name="data/pool")).start()
    scene.fablock("append", server.url, "rows", stdin="one")
    server.process.end(signal.SIGTERM)
    folder.rename(aside)
    subprocess.run(["cp", "-a", "--sparse=always", aside, folder], check=True)
    scene.fablock("append", server.start("--moved").url, "rows", stdin="two")
    server.process.end(signal.SIGTERM)
    return server, folder, aside


def test_used_old_disk_outranks_live_file(scene):
    """It is refused when it comes back, however much it has been used elsewhere."""
    server, folder, aside = move_a_server_and_add_a_row(scene)
    elsewhere = Server(scene, aside / "pool").start()
    for _ in range(20):
        scene.grant(elsewhere.url, "another")
    elsewhere.process.end(signal.SIGTERM)

    folder.rename(scene.folder / "live")
    aside.rename(folder)
    status, said = scene.attempt("cat", server.start().url, "rows")
    promised(status != 0 or "two" in said, f"it serves only {said!r}")


def test_swept_mark_lets_old_folder_serve(scene):
    """It is refused, even if the user made an unrelated region while nothing was at its path."""
    server, folder, aside = move_a_server_and_add_a_row(scene)
    folder.rename(scene.folder / "live")
    scene.fablock("append", scene.region(name="unrelated"), "other", stdin="a row")
    aside.rename(folder)
    status, said = scene.attempt("cat", server.start().url, "rows")
    promised(status != 0 or "two" in said, f"it serves only {said!r}")
