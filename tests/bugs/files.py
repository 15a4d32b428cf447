"""A file's bytes, for tests that damage them or look for what should be gone."""
import errno
import mmap
import os
import subprocess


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


def stretches(file):
    """The start and end of each part of a sparse file that has data."""
    end = 0
    while True:
        try:
            start = os.lseek(file.fileno(), end, os.SEEK_DATA)
        except OSError as error:
            if error.errno == errno.ENXIO:
                return
            raise
        end = os.lseek(file.fileno(), start, os.SEEK_HOLE)
        yield start, end


def find_all(path, wanted):
    """Every offset at which the file has these bytes."""
    found = []
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapped:
        for at, end in stretches(file):
            while (at := mapped.find(wanted, at, end)) >= 0:
                found.append(at)
                at += 1
    return found
