"""Disks and whole machines that go back to a snapshot."""
import contextlib
import os
import pathlib
import subprocess


def twins_of(path, user=None, within="/dev/shm"):
    """The marks in memory, or `within` /var/tmp, of the regions whose paths begin so."""
    found = []
    for kind in "marks", "files":
        for twin in pathlib.Path(f"{within}/fablock-{kind}-{user or os.geteuid()}").glob("*"):
            with contextlib.suppress(FileNotFoundError):
                found += [twin] * (os.fsencode(path) in twin.read_bytes())
    return found


def empty_the_memory(path, user=None):
    """What a restart, or a new container, does to those."""
    for twin in twins_of(path, user):
        twin.unlink(missing_ok=True)


class Machine:
    """A server's folder, with its region's file and its own state folder."""

    def __init__(self, scene, name="machine"):
        self.folder = scene.folder / name
        self.folder.mkdir()
        self.own = dict(env=os.environ | {"XDG_STATE_HOME": str(self.folder / "state")})

    def snapshot(self):
        subprocess.run(["cp", "-a", "--sparse=always", self.folder, f"{self.folder}.snapshot"], check=True)

    def take_disk_back(self):
        """Its files keep their inodes, as they do when a disk goes back."""
        snapshot = pathlib.Path(f"{self.folder}.snapshot")
        for file in self.folder.rglob("*"):
            if file.is_file() and not (snapshot / file.relative_to(self.folder)).exists():
                file.unlink()
        subprocess.run(["cp", "-a", "--sparse=always", f"{snapshot}/.", self.folder], check=True)

    def go_back(self):
        self.take_disk_back()
        empty_the_memory(f"{self.folder}/")
