"""What the marks and the disk cannot tell is refused, or said aloud."""
import os
import pathlib
import signal
import subprocess
import tempfile

import pytest

from files import copy, peek
from known import needs_namespaces, promised
from scene import FABLOCK
from servers import Server

SMALL = dict(peers=4, domains=8, size="16M")


def append_and_stop(scene, server, rows, *options):
    server.start(*options)
    for _ in range(rows):
        scene.fablock("append", server.url, "rows", stdin="row")
    server.process.end(signal.SIGTERM)


def test_copy_with_many_starts_is_believed(scene):
    """Its own marks still take it, though it has forgotten the start in which it was last written."""
    original = Server(scene, scene.region(**SMALL))
    append_and_stop(scene, original, 1)
    copy(original.path, twin := scene.folder / "twin")
    append_and_stop(scene, original, 1)
    elsewhere = Server(scene, twin)
    append_and_stop(scene, elsewhere, 3, "--moved")
    for _ in range(202):
        elsewhere.start().process.end()
    assert scene.fablock("cat", elsewhere.start().url, "rows") == "row" * 4
    elsewhere.process.end(signal.SIGTERM)

    copy(twin, original.path)
    status, said = scene.attempt("cat", original.start("--moved").url, "rows")
    promised(status != 0 and "another copy" in said, said)


@pytest.mark.parametrize("served", [False, True])
@pytest.mark.parametrize("where", ["apart", "same_disk", "not_kept"])
def test_status_says_where_the_second_mark_is(scene, monkeypatch, where, served):
    if where == "apart":
        state = scene.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        monkeypatch.setenv("XDG_STATE_HOME", state)
        if os.stat(state).st_dev == os.stat(scene.folder).st_dev:
            pytest.skip("needs two file systems")
    region = scene.region(**SMALL)
    if where == "not_kept":
        monkeypatch.setenv("XDG_STATE_HOME", region)
    if served:
        region = Server(scene, region).start().url
        monkeypatch.delenv("XDG_STATE_HOME")
    promised(scene.status(region)["disks"][0].get("second_mark") == where, "it does not say")
    assert ("second mark" in scene.fablock("status", region)) == (where != "apart")


@needs_namespaces
def test_init_warns_of_a_disk_with_no_count_of_errors(scene):
    def init(path, *options):
        hidden = "unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /sys/fs && exec "$@"', "sh"
        return scene.start(*hidden, FABLOCK, "init", path, *options).finish()

    in_memory = scene.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
    assert init(f"{in_memory}/region") == init(scene.folder / "mirror", "--mirrors", 3) == (0, "")
    if subprocess.check_output(["stat", "-f", "-c", "%T", scene.folder], text=True).strip() == "tmpfs":
        pytest.skip("needs a disk")
    status, said = init(scene.folder / "region")
    promised(status == 0 and "fablock serve" in said, said)


def test_an_upgrade_tells_the_file_of_the_floor_that_format_1_left(scene):
    """The floor is that of the domain that was deleted there."""
    archive = pathlib.Path(__file__).parents[1] / "cli/regions/v1.tar.gz"
    subprocess.run(["tar", "-xf", archive, "--no-same-owner", "-C", scene.folder], check=True)
    scene.grant(region := scene.folder / "region", "clean")
    in_file, in_mark = peek(region, 128, 8), peek(f"{region}.fablock-mark", 24, 8)
    promised(in_file == in_mark != bytes(8), "a lower restore elsewhere would be believed here")
