"""Mirrors whose disks run short."""
from known import known_bug, needs_namespaces, promised
from mirrors import Mirrors
from peers import STUCK
from scene import within
from volumes import small_disk


def on_disks_of(scene, *sizes):
    mirrors = Mirrors(scene)
    mirrors.files = [small_disk(scene, sizes[number], f"disk{number}") / "file" for number in range(3)]
    scene.region("--mirrors", 3, "--profile", "free", name="disk0/file", domains=4, peers=4, size="1G",
                 dead_after_ms=1000)
    return mirrors.start().settle()


def takes_a_row(scene, mirrors):
    return scene.attempt("append", "-w", 2, mirrors.url, "events", stdin="x" * (512 << 10), seconds=5)[0] == 0


def fill_up(scene, mirrors):
    assert not all(takes_a_row(scene, mirrors) for _ in range(200))


@needs_namespaces
def test_uneven_disks_hang_mirrors(scene):
    """Truncation makes room again, even if the leader's disk is larger than the two that have filled."""
    mirrors = on_disks_of(scene, "40M", "40M", "80M")
    fill_up(scene, mirrors)
    scene.attempt("truncate", "-w", STUCK, mirrors.url, "events", seconds=STUCK + 1)
    promised(within(STUCK, lambda: takes_a_row(scene, mirrors)), "the stripe takes no row")


@known_bug(steady=False)
@needs_namespaces
def test_smallest_mirror_stays_full_for_good(scene):
    mirrors = on_disks_of(scene, "80M", "80M", "40M")
    fill_up(scene, mirrors)
    scene.attempt("truncate", "-w", STUCK, mirrors.url, "events", seconds=STUCK + 1)
    promised(within(STUCK, mirrors.settled), mirrors.look())
