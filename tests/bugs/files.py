"""A file's bytes, for tests that damage them or look for what should be gone."""
import contextlib
import ctypes
import mmap
import os
import struct
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2]))
from audit.files import stretches  # noqa: E402


def peek(path, offset, size):
    with open(path, "rb", buffering=0) as file:
        return os.pread(file.fileno(), size, offset)


def overwrite(path, offset, data):
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), data, offset)


def flip(path, offset, bit):
    at = offset + bit // 8
    overwrite(path, at, bytes([peek(path, at, 1)[0] ^ 1 << bit % 8]))


def copy(source, target):
    """Keeps the holes, and the inode of a target that exists."""
    subprocess.run(["cp", "--sparse=always", source, target], check=True)


def find_all(path, wanted):
    """Every offset at which the file has these bytes."""
    found = []
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapped:
        for at, end in stretches(file):
            while (at := mapped.find(wanted, at, end)) >= 0:
                found.append(at)
                at += 1
    return found


@contextlib.contextmanager
def watching_departures(folder):
    """Gives a function for the names that have been deleted or renamed away since."""
    in_moved_from, in_delete, header = 0x40, 0x200, struct.Struct("iIII")
    libc = ctypes.CDLL(None)
    with open(libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC), "rb", buffering=0) as events:
        assert libc.inotify_add_watch(events.fileno(), bytes(folder), in_moved_from | in_delete) >= 0

        def departures():
            names, rest = [], events.read(1 << 16)
            while rest:
                end = header.size + header.unpack_from(rest)[3]
                names.append(rest[header.size:end].rstrip(b"\0").decode())
                rest = rest[end:]
            return names

        yield departures
