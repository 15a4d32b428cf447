"""A region that `init --mirrors 3` makes with no other option, and so with many stripes."""
import os
import re
import signal

from mirrors import Mirrors
from scene import FABLOCK, eventually

COLUMNS = [f"column{number}" for number in range(8)]


def init(scene, region, *options):
    scene.fablock("init", region, "--dead-after-ms", 120_000, *options)


def serving(scene, *options):
    mirrors = Mirrors(scene)
    init(scene, mirrors.files[0], "--mirrors", 3, *options)
    return mirrors.start().settle()


def test_is_small_and_loses_nothing_with_a_machine(scene):
    mirrors = serving(scene)
    assert len(mirrors.look()) == 3 * 12
    eventually(lambda: len(re.findall(" (leader|follower) ", scene.attempt("status", mirrors.url)[1])) == 3)
    assert all(file.stat().st_blocks * 512 < 128 << 20 for file in mirrors.files)
    assert len(os.listdir(f"/proc/{mirrors.processes[0].pid}/task")) < 80

    for column in COLUMNS:
        scene.fablock("append", mirrors.url, column, stdin="first\n")
    mirrors.stop(0, sign=signal.SIGKILL)
    mirrors.files[0].unlink()
    for column in COLUMNS:
        scene.fablock("append", mirrors.url, column, stdin="second\n")
    mirrors.start(0).settle().stop(1, sign=signal.SIGKILL)
    assert {scene.fablock("cat", mirrors.url, column) for column in COLUMNS} == {"first\nsecond\n"}


def test_names_the_remedy_for_a_large_domain_and_is_formatted_through_its_servers(scene):
    mirrors = serving(scene, "--size", "2T", "--domains", 2)
    scene.fablock("append", mirrors.url, "usual", stdin="row\n")
    status, said = scene.attempt("append", "--size", "800G", mirrors.url, "large")
    assert status not in (0, None) and "fewer --stripes" in said, said
    init(scene, mirrors.url, "--force")
    assert scene.fablock("ls", mirrors.url) == ""


def test_takes_three_servers_in_a_cluster(scene):
    region = scene.folder / "region"
    init(scene, region, "--mirrors", 3)
    work = f"echo kept | {FABLOCK} append $FABLOCK_REGION events && {FABLOCK} cat $FABLOCK_REGION events"
    said = scene.fablock("cluster", region, "--peers", 1, "--", "sh", "-c", work)
    assert "kept\n" in said and len(re.findall("^server .* is process", said, re.MULTILINE)) == 3, said
