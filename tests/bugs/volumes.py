"""A real file system on a disk that a test can fail."""
import ctypes
import fcntl
import os
import re
import struct
import subprocess

import pytest

from known import works
from scene import eventually

BLOCK = 4096
CLONE_NEWNS = 0x20000
EXT4_IOC_SHUTDOWN, NOLOGFLUSH = 0x8004587D, 2

needs_volumes = pytest.mark.skipif(
    not (works("unshare", "--mount", "true") and works("losetup", "--find") and works("mkfs.ext4", "-V")),
    reason="needs mkfs.ext4, and the right to mount a loop device")


def run(*command):
    return subprocess.run(list(map(str, command)), check=True, capture_output=True, text=True).stdout.strip()


class Volume:
    """A thin volume with ext4. Only this process and its children see it, so it cannot outlive them."""

    def __init__(self, scene):
        assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
        run("mount", "--make-rprivate", "/")
        self.store, self.folder = scene.folder / "store", scene.folder / "volume"
        for folder in self.store, self.folder:
            folder.mkdir()
            scene.callback(subprocess.run, ["umount", "--lazy", folder], capture_output=True)
        run("mount", "-t", "tmpfs", "-o", "size=80M", "store", self.store)
        self.image = self.store / "image"
        run("mkfs.ext4", "-q", "-b", BLOCK, "-E", "lazy_itable_init=0,lazy_journal_init=0", self.image, "64M")
        run("fallocate", "--length", "64M", self.image)
        self.device = run("losetup", "--find", "--show", self.image)
        scene.enter_context(open(self.device, "rb"))
        run("losetup", "--detach", self.device)  # It happens at the last close.
        self.mount()

    def mount(self):
        run("mount", self.device, self.folder)

    def remount(self):
        """Empties the kernel's cache of it."""
        eventually(lambda: subprocess.run(["umount", self.folder], capture_output=True).returncode == 0)
        self.mount()

    def write_back(self):
        """As the kernel does by itself, which tells no program of a failure."""
        subprocess.run(["sync", "--file-system", self.folder], capture_output=True)

    def write_back_pages(self, path, start, end):
        """Only those bytes of the file, and not the file system's journal."""
        wait_write_and_wait = 7
        with open(path, "rb") as file:
            assert ctypes.CDLL(None).sync_file_range(
                file.fileno(), ctypes.c_int64(start), ctypes.c_int64(end - start), wait_write_and_wait) == 0

    def commit_journal(self):
        with open(self.folder / "other", "w") as other:
            os.fsync(other.fileno())

    def refuse_new_pages(self, path):
        """The volume has no room for any page of that file which has not been written yet."""
        run("fallocate", "--length", os.path.getsize(path), path)
        self.write_back()
        for first, last in re.findall(r"(\d+)\.\. *(\d+): +\d+:.*unwritten", run("filefrag", "-v", path)):
            length = (int(last) + 1 - int(first)) * BLOCK
            run("fallocate", "--punch-hole", "--offset", int(first) * BLOCK, "--length", length, self.image)
        with open(self.store / "filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, os.statvfs(self.store).f_bavail * BLOCK)

    def first_map_of_blocks(self):
        """The number of its block. A volume this small has no other."""
        return re.search(r"Block bitmap at (\d+)", run("dumpe2fs", self.device))[1]

    def mend(self):
        os.unlink(self.store / "filler")

    def drop_out(self):
        """What has not reached the disk never will."""
        folder = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", NOLOGFLUSH))
        os.close(folder)


def small_disk(scene, size, name="disk"):
    """Mounts a tmpfs on the scene's folder of that name, for this process and its children alone."""
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
    run("mount", "--make-rprivate", "/")
    disk = scene.folder / name
    disk.mkdir()
    run("mount", "-t", "tmpfs", "-o", f"size={size}", "disk", disk)
    scene.callback(run, "umount", "--lazy", disk)
    return disk


class Overlay:
    """On the scene's folder "overlay", for this process and its children alone."""

    def __init__(self, scene):
        self.scene, self.layers = scene, small_disk(scene, "64M", "layers")
        self.folder = scene.folder / "overlay"
        for folder in self.folder, self.layers / "lower", self.layers / "upper", self.layers / "work":
            folder.mkdir()
        self.mount()

    def mount(self):
        layers = ",".join(f"{layer}dir={self.layers / layer}" for layer in ("lower", "upper", "work"))
        command = "mount", "-t", "overlay", "-o", layers, "overlay", self.folder
        if subprocess.run(command, capture_output=True).returncode != 0:
            pytest.skip("needs a kernel with overlayfs")
        self.scene.callback(subprocess.run, ["umount", "--lazy", self.folder], capture_output=True)

    def remount(self):
        """The old mount is kept in use, so that the new one has another device's number."""
        self.scene.callback(os.close, os.open(self.folder, os.O_RDONLY))
        run("umount", "--lazy", self.folder)
        self.mount()


def fill(disk):
    """Leaves no room, even if others are taking some. Gives the file that has the rest."""
    with open(disk / "ballast", "ab", buffering=0) as ballast, pytest.raises(OSError, match="No space"):
        while True:
            ballast.write(bytes(16 * BLOCK))
    return disk / "ballast"
