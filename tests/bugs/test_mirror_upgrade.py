"""Mirrors are upgraded one at a time, and each learns a restore's floors from its own file."""
import os
import signal
import subprocess

import pytest

from files import copy
from known import promised
from mirrors import Mirrors
from scene import FABLOCK, eventually

RELEASED = os.environ.get("FABLOCK_RELEASED")


@pytest.mark.skipif(not RELEASED, reason="needs FABLOCK_RELEASED, the `fablock` command of the last release")
@pytest.mark.parametrize("order", [(0, 1, 2), (2, 1, 0)])
def test_released_mirrors_are_upgraded_one_at_a_time(scene, order):
    mirrors, rows = Mirrors(scene, stripes=2), []

    def released(*words, stdin=""):
        return subprocess.run([RELEASED, *map(str, words)], input=stdin, text=True, stdout=subprocess.PIPE,
                              check=True, timeout=120).stdout

    def append_and_read():
        rows.append(f"row {len(rows)}\n")
        for column in "one", "two":
            released("append", mirrors.url, column, stdin=rows[-1])
            assert released("cat", mirrors.url, column) == "".join(rows)

    def restart(number, program, empty=False):
        mirrors.stop(number, sign=signal.SIGKILL)
        append_and_read()
        if empty:
            mirrors.files[number].unlink()
        mirrors.start(number, program=program).settle()
        assert [one["address"] for one in mirrors.look()] == sum(mirrors.addresses, [])

    released("init", mirrors.files[0], "--mirrors", 3, "--stripes", 2, "--size", "64M", "--domains", 16,
             "--peers", 4, "--dead-after-ms", 60_000)
    mirrors.start(program=RELEASED).settle()
    released("restore", "--above", 10, mirrors.url)  # From now on their reports have floors.
    for done, number in enumerate(order):
        restart(number, FABLOCK)
        restart(number, FABLOCK, empty=True)
        for old in order[done + 1:]:
            restart(old, RELEASED)
    scene.fablock("append", mirrors.url, "one", stdin="upgraded\n")
    assert scene.fablock("cat", mirrors.url, "one") == "".join(rows) + "upgraded\n"


@pytest.mark.parametrize("learns", ["from the log", "from a copy"])
def test_a_killed_mirror_remembers_a_restore_that_another_led(scene, learns):
    mirrors, backup = Mirrors(scene).init().start().settle(), scene.folder / "monday"
    scene.fablock("backup", mirrors.url, backup)
    if learns == "from a copy":
        mirrors.stop(2)
        mirrors.files[2].unlink()
    scene.fablock("restore", "--above", 10, mirrors.url)
    floor = scene.grant(mirrors.url, "first")[0] - 1
    if learns == "from a copy":
        mirrors.start(2)
    mark = scene.folder / "mirror2.fablock-mark.stripe0"
    eventually(lambda: floor.to_bytes(8, "little") in mark.read_bytes())
    mirrors.stop(sign=signal.SIGKILL)
    for file in mirrors.files:
        file.unlink()
    far = scene.folder / "far"
    far.mkdir()
    copy(backup, far / "copy")
    scene.fablock("restore", "--above", 5, far / "copy", env=os.environ | {"XDG_STATE_HOME": str(far)})
    (far / "copy").rename(mirrors.files[2])
    mirrors.start(2)
    eventually(lambda: "waits for" in mirrors.said(2))
    promised("restored elsewhere" in mirrors.said(2), mirrors.said(2))
