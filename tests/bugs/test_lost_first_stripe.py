"""A stripe whose disk is gone is given a copy of another's file, and the sound stripes keep their rows."""
import signal

import pytest

from files import copy
from known import promised
from servers import Server, url_of

NAMES = [f"column{number}" for number in range(6)]  # They are dealt to the stripes in turn, from stripe 1.


class Machines:
    """Each has a copy of the file, and serves one stripe."""

    def __init__(self, scene, stripes, used_by_path=False):
        self.scene, self.shape = scene, ("--stripes", stripes, "--peers", 8, "--domains", 16, "--size", "96M")
        files = [scene.folder / f"machine{stripe}/pool" for stripe in range(stripes)]
        for file in files:
            file.parent.mkdir()
        scene.fablock("init", files[0], *self.shape, "--dead-after-ms", 120_000)
        for name in NAMES if used_by_path else ():
            scene.fablock("append", files[0], name, stdin="formatted away")
        for file in files[1:]:
            copy(files[0], file)
        self.servers = [Server(scene, file, "--stripe", stripe) for stripe, file in enumerate(files)]
        self.url = url_of(*(server.start("--moved") for server in self.servers))

    def format_and_fill(self):
        self.scene.fablock("init", "--force", self.url, *self.shape, "--dead-after-ms", 100_000)
        for name in NAMES:
            self.scene.fablock("append", self.url, name, stdin=name)

    def lose(self, stripe):
        """Gives what the restore says."""
        lost, sound = self.servers[stripe], self.servers[stripe - 1]
        lost.process.end()
        sound.process.end(signal.SIGTERM)
        for file in lost.path.parent.iterdir():
            file.unlink()
        copy(sound.path, lost.path)
        lost.start(), sound.start()
        status, said = self.scene.attempt("restore", "--above", 1 << 40, self.url)
        assert status == 65 and f"stripe {stripe}: " in said and "Nothing has been changed" in said, said
        said = self.scene.fablock("restore", "--accept-loss", "--above", 1 << 40, self.url)
        self.scene.fablock("check", self.url)
        return said

    def rows(self):
        names = self.scene.fablock("ls", self.url).split()[::2]
        return sorted(filter(None, (self.scene.fablock("cat", self.url, name) for name in names)))


@pytest.mark.parametrize("stripes, used_by_path", [(2, False), (2, True), (3, False)])
def test_lost_first_stripe_drops_sound_rows(scene, stripes, used_by_path):
    machines = Machines(scene, stripes, used_by_path)
    machines.format_and_fill()
    said = machines.lose(0)
    sound = [name for index, name in enumerate(NAMES, 1) if index % stripes != 0]
    promised(machines.rows() == sound, said)
    assert scene.grant(machines.url, NAMES[0])[0] > 1 << 40


def test_a_later_stripe_of_an_earlier_table_does_not_replace_the_first(scene):
    machines = Machines(scene, 2)
    machines.format_and_fill()
    machines.servers[1].process.end(signal.SIGTERM)
    copy(machines.servers[1].path, old_disk := scene.folder / "old")
    machines.servers[1].start()
    machines.format_and_fill()
    machines.servers[1].process.end(signal.SIGTERM)
    copy(old_disk, machines.servers[1].path)
    machines.servers[1].start()
    scene.fablock("restore", "--accept-loss", "--above", 1 << 40, machines.url)
    assert machines.rows() == NAMES[1::2]

    scene.fablock("append", machines.url, NAMES[0], stdin="after the restore")
    machines.lose(0)
    assert machines.rows() == ["after the restore"]


@pytest.mark.parametrize("used_since", [False, True], ids=["empty", "used"])
def test_later_deed_drops_restored_stripe_silently(scene, used_since):
    """After a format, only stripe 0 is put back from a snapshot."""
    machines = Machines(scene, 2)
    machines.format_and_fill()
    first = machines.servers[0]
    first.process.end(signal.SIGTERM)
    copy(first.path, snapshot := scene.folder / "snapshot")
    first.start()
    scene.fablock("init", "--force", machines.url, *machines.shape, "--dead-after-ms", 100_000)
    if used_since:
        scene.fablock("append", machines.url, "new", stdin="confirmed")
    first.process.end(signal.SIGTERM)
    copy(snapshot, first.path)
    first.start()
    said = scene.fablock("restore", "--accept-loss", "--above", 1 << 40, machines.url)
    if used_since:
        promised(machines.rows() == ["confirmed"] and "an earlier table" in said, said)
    else:
        promised([scene.fablock("cat", machines.url, name) for name in NAMES[1::2]] == NAMES[1::2], said)
