"""Reads a sparse file without its holes, which are terabytes in a mirror's file."""

import errno
import os
from collections.abc import Iterator
from typing import BinaryIO


def stretches(file: BinaryIO) -> Iterator[tuple[int, int]]:
    """The start and end of each part that has data."""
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
