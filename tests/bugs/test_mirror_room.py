"""Mirrors whose disks or memory run short."""
import pathlib
import re
import signal

from known import needs_namespaces, promised
from mirrors import Mirrors
from peers import STUCK, Peer
from scene import PATIENCE, eventually, within
from volumes import run, small_disk


def on_disks_of(scene, *sizes, region_size="1G", stripes=1, dead_after_ms=1000):
    mirrors = Mirrors(scene, stripes)
    mirrors.files = [small_disk(scene, sizes[number], f"disk{number}") / "file" for number in range(3)]
    scene.region("--mirrors", 3, "--profile", "free", "--stripes", stripes, name="disk0/file", domains=4,
                 peers=4, size=region_size, dead_after_ms=dead_after_ms)
    return mirrors.start().settle()


def takes_a_row(scene, mirrors):
    return scene.attempt("append", "-w", 2, mirrors.url, "events", stdin="x" * (512 << 10), seconds=5)[0] == 0


def stays_caught_up(mirrors):
    """A follower that has found a little room has no remark either, until its backlog has used that up."""
    def falls_short():
        seen = mirrors.look()
        return not seen or any(one["role"] not in ("leader", "follower") or one["note"] or one["lag"] != 0
                               for one in seen)

    return not within(2.5, falls_short)


def fill_up(scene, mirrors):
    assert not all(takes_a_row(scene, mirrors) for _ in range(200))


@needs_namespaces
def test_uneven_disks_hang_mirrors(scene):
    """Truncation makes room again, even if the leader's disk is larger than the two that have filled."""
    mirrors = on_disks_of(scene, "40M", "40M", "80M")
    fill_up(scene, mirrors)
    scene.attempt("truncate", "-w", STUCK, mirrors.url, "events", seconds=STUCK + 1)
    promised(within(STUCK, lambda: takes_a_row(scene, mirrors)), "the stripe takes no row")


@needs_namespaces
def test_smallest_mirror_stays_full_for_good(scene):
    mirrors = on_disks_of(scene, "80M", "80M", "40M")
    fill_up(scene, mirrors)
    eventually(lambda: scene.attempt("truncate", "-w", STUCK, mirrors.url, "events")[0] == 0)
    promised(within(PATIENCE, mirrors.settled), mirrors.look())
    mirrors.stop(0, sign=signal.SIGKILL)
    promised(within(PATIENCE, lambda: takes_a_row(scene, mirrors)), "the stripe cannot spare another")


@needs_namespaces
def test_full_follower_of_two_stripes_never_refilled(scene):
    """The leader's logs alone are larger than the small disk."""
    mirrors = on_disks_of(scene, "600M", "600M", "60M", region_size="4G", stripes=2, dead_after_ms=120_000)
    for column in "ab" * 12:
        scene.fablock("append", mirrors.url, column, stdin="x" * (4 << 20))
    for column in "ab":
        scene.fablock("truncate", mirrors.url, column)
    promised(within(PATIENCE, lambda: stays_caught_up(mirrors)), mirrors.look())


@needs_namespaces
def test_full_logs_deadlock_after_restart(scene):
    """Mirrors that lost power while two disks were full go on once there is room."""
    mirrors = on_disks_of(scene, "1G", "32M", "32M", region_size="64G")
    fill_up(scene, mirrors)
    mirrors.stop(sign=signal.SIGKILL)
    for file in mirrors.files:
        run("mount", "-o", "remount,size=1G", file.parent)
    mirrors.start()
    promised(within(2 * STUCK, lambda: takes_a_row(scene, mirrors)), "the stripe takes no row")


def test_returning_follower_fills_memory(scene):
    """The manual asks for 1 GiB. Every mirror keeps well within it, also one that catches up on 1.1 GB."""
    mirrors = Mirrors(scene)
    scene.region("--mirrors", 3, "--profile", "free", name="mirror0", domains=4, peers=4, size="8G")
    writer = Peer(scene, mirrors.start().settle().url)
    mirrors.stop(2)
    for first in range(0, 280_000, 5000):
        writer.run(f"""
            with table.lock('index') as guard:
                guard.write_all([(({first} + page) * 4096, b'scatter!') for page in range(5000)])
        """)
    mirrors.start(2).settle()
    end = max(one["applied"] for one in mirrors.look())
    eventually(lambda: (mirrors.look()[2]["applied"] or 0) >= end)
    for number, process in mirrors.processes.items():
        status = pathlib.Path(f"/proc/{process.pid}/status").read_text()
        peak_mib = int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10
        promised(peak_mib < 900, f"mirror {number} took {peak_mib} MiB")
