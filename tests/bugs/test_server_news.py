"""A server does not wait for whoever reads what it says."""
import contextlib
import os

from known import promised
from mirrors import Mirrors
from scene import FABLOCK, PATIENCE, eventually, within


def full_pipe(scene):
    ends = os.pipe2(os.O_NONBLOCK)
    for end in ends:
        scene.callback(os.close, end)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(ends[1], b"\n" * 4096)
    os.set_blocking(ends[1], True)
    return ends


def test_blocked_log_stalls_mirror(scene):
    """Mirrors whose standard error takes nothing go on, and later say how many lines were lost."""
    mirrors, (reading, writing) = Mirrors(scene).init().start(0), full_pipe(scene)
    for number in 1, 2:
        scene.start(FABLOCK, "serve", mirrors.files[number], "--mirror", number, "--cluster", mirrors.url,
                    "--threads", 1, stderr=writing)
    promised(within(PATIENCE / 2, mirrors.settled), "the mirrors stood still")
    mirrors.stop(0)
    promised(within(PATIENCE / 2, lambda: scene.attempt("append", mirrors.url, "rows", stdin="row")[0] == 0),
             "no other mirror took over")

    def heard():
        with contextlib.suppress(BlockingIOError):
            said.extend(os.read(reading, 1 << 20))
        return b"left out" in said

    said = bytearray()
    heard()
    mirrors.start(0)
    eventually(heard)
