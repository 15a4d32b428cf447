"""Mirrors' files: upgrades, backups and starts that fail."""
import signal
import socket

import pytest

from files import copy, overwrite, watching_departures
from known import promised
from machines import Machine
from mirrors import Mirrors, unpack
from scene import FABLOCK, eventually
from servers import Server

ROWS = "1\n2\n3\n4\n"


def test_upgrade_to_mirrors_wipes_stripe(scene):
    unpack(scene, "format1.tar.xz")
    mirrors = Mirrors(scene, stripes=2)
    for stripe in 0, 1:
        (scene.folder / f"stripe{stripe}").rename(mirrors.files[1 + stripe])
    mirrors.start(options=["--moved"]).settle()
    scene.attempt("append", mirrors.url, "c", stdin="migrates the region")
    for column in "ab":
        read = scene.attempt("cat", mirrors.url, column)
        promised(read == (0, ROWS), read)


@pytest.mark.parametrize("copied", ["unused", "used"])
@pytest.mark.parametrize("latest", [1, 2])
def test_unused_copy_wipes_path_rows(scene, latest, copied):
    mirrors = Mirrors(scene)
    region = scene.region(name=f"mirror{latest}", size="64M")
    if copied == "used":
        scene.grant(region, "nightly")
    for other in {0, 1, 2} - {latest}:
        copy(region, mirrors.files[other])
    scene.fablock("append", region, "events", stdin="row")
    highest = scene.grant(region, "nightly")[0]
    mirrors.start(options=["--moved"])
    if copied == "used":
        eventually(lambda: mirrors.settled() or "Choose one" in mirrors.said(latest))
        promised(not mirrors.settled(), "one of the files was chosen")
        for other in {0, 1, 2} - {latest}:
            mirrors.stop(other)
            mirrors.files[other].unlink()
            mirrors.start(other)
    read = scene.attempt("cat", mirrors.settle().url, "events")
    promised(read == (0, "row"), read)
    scene.grant_after(mirrors.url, "nightly", highest)


@pytest.mark.parametrize("archive", ["format2.tar.xz", "format3.tar.xz", "format4.tar.xz", "format5.tar.xz"])
def test_mirrors_of_a_released_format_open_whole(scene, archive):
    unpack(scene, archive)
    mirrors = Mirrors(scene, stripes=2).start(options=["--moved"]).settle()
    for column in "ab":
        scene.fablock("append", mirrors.url, column, stdin="5\n")
        assert scene.fablock("cat", mirrors.url, column) == ROWS + "5\n"


def test_a_mirror_of_format_2_does_not_found_its_stripe_again(scene):
    unpack(scene, "format2.tar.xz")
    mirrors = Mirrors(scene, stripes=2)
    for number in 0, 1:
        mirrors.files[number].unlink()
    mirrors.start(options=["--moved"])
    eventually(lambda: mirrors.said(2).count("fablock restore") >= 2)


def test_a_restore_goes_on_from_a_mirror_that_never_saw_a_row(scene):
    mirrors = Mirrors(scene).init().start().settle()
    mirrors.stop(sign=signal.SIGKILL)
    for number in 1, 2:
        mirrors.files[number].unlink()
    mirrors.start()
    eventually(lambda: all("fablock restore" in mirrors.said(number) for number in range(3)))
    scene.restore_with_loss("--above", 100, mirrors.url)
    assert scene.grant(mirrors.url, "c")[0] > 100


def return_to_a_backup_twice(scene, left):
    """Files of the first return are left beside the second's."""
    mirrors = Mirrors(scene).init().start().settle()
    scene.fablock("append", mirrors.url, "c", stdin="saved\n")
    scene.fablock("backup", mirrors.url, backup := scene.folder / "backup")

    def go_back(above, kept):
        mirrors.stop()
        for number in set(range(3)) - set(kept):
            mirrors.files[number].unlink()
        copy(backup, mirrors.files[0])
        scene.fablock("restore", "--above", above, mirrors.files[0])
        mirrors.start()

    go_back(1000, [])
    scene.fablock("append", mirrors.settle().url, "c", stdin="given up\n")
    go_back(2000, left)
    eventually(lambda: "another region" in mirrors.said(0) or "lost their data" in mirrors.said(1) or
               mirrors.settled())
    promised("another region" in mirrors.said(0), mirrors.look())
    return mirrors


@pytest.mark.parametrize("left", [[1, 2], [1]], ids=["two", "one"])
def test_second_return_to_backup_is_undone(scene, left):
    mirrors = return_to_a_backup_twice(scene, left)
    for number in 1, 2:
        mirrors.stop(number)
        mirrors.files[number].unlink(missing_ok=True)
    assert scene.fablock("cat", mirrors.start(1, 2).settle().url, "c") == "saved\n"


def test_second_return_to_backup_is_undone_by_a_clock_that_is_behind(scene):
    """The second restore runs on a new machine, where no mark remembers the first."""
    mirrors = Mirrors(scene).init().start().settle()
    scene.fablock("append", mirrors.url, "c", stdin="saved\n")
    scene.fablock("backup", mirrors.url, backup := scene.folder / "backup")
    mirrors.stop()
    for file in mirrors.files:
        file.unlink()
    copy(backup, mirrors.files[0])
    scene.fablock("restore", "--above", 1000, mirrors.files[0])
    scene.fablock("append", mirrors.start().settle().url, "c", stdin="given up\n")
    mirrors.stop()

    machine = Machine(scene)
    mirrors.files[0] = machine.folder / "mirror0"
    copy(backup, mirrors.files[0])
    behind = dict(LD_PRELOAD=str(scene.program("wrong_date")), DATE_ERROR="-86400")
    scene.fablock("restore", "--above", 2000, mirrors.files[0], env=machine.own["env"] | behind)
    mirrors.start()
    eventually(lambda: "another region" in mirrors.said(0) or mirrors.settled())
    promised("another region" in mirrors.said(0), mirrors.look())
    for number in 1, 2:
        mirrors.stop(number)
    for number in 1, 2:
        mirrors.files[number].unlink()
    url = mirrors.start(1, 2).settle().url
    assert scene.fablock("cat", url, "c", **machine.own) == "saved\n"


@pytest.mark.parametrize("left", [[1, 2], [2]], ids=["two", "one"])
def test_emptying_left_over_mirrors_in_turn_reports_loss(scene, left):
    """An empty mirror learns the old starts from one that is left over, and passes them on."""
    mirrors = return_to_a_backup_twice(scene, left)

    def mirror_1_has_heard_mirror_2():
        lines = mirrors.said(1).splitlines()
        return any("waits for mirror 0" in line and "mirror 2" not in line for line in lines)

    for number in left:
        if number == 2:
            eventually(mirror_1_has_heard_mirror_2)
        mirrors.stop(number)
        mirrors.files[number].unlink()
        mirrors.start(number)

    def is_refused():
        return any("lost their data" in mirrors.said(number) for number in range(3))

    eventually(lambda: is_refused() or mirrors.settled())
    promised(not is_refused(), mirrors.look())
    assert scene.fablock("cat", mirrors.url, "c") == "saved\n"


def test_old_mirror_undoes_backup_restore(scene):
    mirrors = Mirrors(scene).init().start().settle()
    backup, given_up = scene.folder / "backup", scene.folder / "given-up"
    scene.fablock("append", mirrors.url, "c", stdin="saved\n")
    scene.fablock("backup", mirrors.url, backup)

    def go_back(above):
        for file in mirrors.files:
            file.unlink(missing_ok=True)
        copy(backup, mirrors.files[0])
        scene.fablock("restore", "--above", above, mirrors.files[0])
        mirrors.start().settle()

    mirrors.stop()
    go_back(1000)
    for _ in range(3):
        scene.fablock("append", mirrors.url, "c", stdin="given up\n")
        mirrors.stop()
        mirrors.start().settle()
    mirrors.stop()
    mirrors.files[2].rename(given_up)
    go_back(2000)
    scene.fablock("append", mirrors.url, "c", stdin="confirmed\n")
    mirrors.stop(2)
    given_up.rename(mirrors.files[2])
    mirrors.start(2, options=["--moved"])
    eventually(lambda: mirrors.settled() or any(one.poll() is not None for one in mirrors.processes.values()))
    read = scene.attempt("cat", mirrors.url, "c")
    promised(read == (0, "saved\nconfirmed\n"), read)


def test_failed_mirror_start_spoils_file(scene):
    mirrors = Mirrors(scene, stripes=2)
    region = scene.region("--stripes", 2, name="mirror0")
    taken = scene.enter_context(socket.create_server(("127.0.0.1", 0)))
    mirrors.addresses[1][0] = f"127.0.0.1:{taken.getsockname()[1]}"
    assert mirrors.start(0).processes[0].wait() != 0
    lone = Server(scene, region, "--stripe", 0)
    promised(lone.try_start(), lone.said())


def test_cluster_retires_old_mirror(scene):
    region, old = scene.folder / "region", scene.folder / "old"

    def run():
        return scene.attempt("cluster", region, "--servers", 1, "--peers", 1, "--", "sh", "-c",
                             'echo row | "$0" append -w 20 "$FABLOCK_REGION" c', FABLOCK)

    assert run()[0] == 0
    copy(f"{region}.mirror1", old)
    for _ in range(3):
        assert run()[0] == 0
    copy(old, f"{region}.mirror1")
    status, said = run()
    promised(status == 0, said)


def test_stripe_servers_race_over_damaged_file(scene):
    """The name of the file must never be free, or the other stripe's server would make one of its own."""
    mirrors = Mirrors(scene, stripes=2).init().start().settle()
    mirrors.stop(1)
    overwrite(mirrors.files[1], 0, bytes(4096))
    with watching_departures(scene.folder) as departures:
        mirrors.start(1).settle()
        promised("mirror1" not in departures(), "it was renamed")
    assert (scene.folder / "mirror1.damaged").exists()
