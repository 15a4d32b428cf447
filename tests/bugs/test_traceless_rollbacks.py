"""A rollback that leaves no witness loses writes, which nothing can prevent. But it repeats no epoch."""
import json
import os
import pathlib
import shutil
import signal
import subprocess
import tempfile
import uuid

import fablock
import pytest

from files import copy
from known import known_bug, needs_namespaces, promised
from machines import empty_the_memory, twins_of
from mirrors import Mirrors
from scene import FABLOCK, eventually
from servers import Server

SMALL = dict(peers=4, domains=8, size="16M")
YEAR = 365 * 86_400
TELL_EPOCH = "nightly", "--", "printenv", "FABLOCK_EPOCH"


class Snapshot:
    """Of the files that match, which go back in place, and of the whole state folder."""

    def __init__(self, scene, pattern):
        self.state, self.saved = scene.folder / "state", scene.folder / "saved"
        shutil.copytree(self.state, self.saved / "state", copy_function=copy, symlinks=True)
        self.files = [file for file in scene.folder.glob(pattern) if file.is_file()]
        for file in self.files:
            copy(file, self.saved / file.name)

    def put_back(self):
        shutil.rmtree(self.state)
        shutil.copytree(self.saved / "state", self.state, copy_function=copy, symlinks=True)
        for file in self.files:
            copy(self.saved / file.name, file)


@pytest.fixture
def region(scene):
    if subprocess.getoutput(f"stat --file-system --format %T {scene.folder}") == "tmpfs":
        pytest.skip("needs a disk")
    return scene.region(**SMALL)


def grant(scene, region, **variables):
    """Each client of a server is a new user's, who has seen nothing."""
    if region.startswith("tcp://"):
        variables["XDG_STATE_HOME"] = tempfile.mkdtemp(dir=scene.folder)
    return int(scene.fablock("run", region, *TELL_EPOCH, env=os.environ | variables))


def with_date_error(scene, seconds):
    return dict(LD_PRELOAD=str(scene.program("wrong_date")), DATE_ERROR=str(seconds))


@pytest.mark.parametrize("served", [False, True], ids=["by path", "served"])
def test_machine_snapshot_repeats_epochs(scene, region, served):
    """The state folder goes back too, and the memory starts empty, as a container's does."""
    server = Server(scene, region)

    def start_and_grant():
        empty_the_memory(region)
        epochs = [grant(scene, place) for place in [server.start().url if served else region] * 2]
        if served:
            server.process.end(signal.SIGTERM)
        return epochs

    assert start_and_grant() == [1, 2]
    snapshot = Snapshot(scene, "region*")
    highest = start_and_grant()[-1]
    for _ in range(2):
        snapshot.put_back()
        first, second = start_and_grant()
        promised(first > highest, f"epoch {first} follows {highest}")
        assert second == first + 1, "they are raised once for each start"
        highest = second


def test_container_rollback_repeats_epochs(scene, region):
    """Each container has a state folder and memory of its own, neither of which lasts."""
    def start_and_grant():
        empty_the_memory(region)
        return grant(scene, region, XDG_STATE_HOME=tempfile.mkdtemp(dir=scene.folder))

    start_and_grant()
    snapshot = Snapshot(scene, "region*")
    highest = max(start_and_grant() for _ in range(3))
    snapshot.put_back()
    promised(start_and_grant() > highest, "an epoch was granted again")


@needs_namespaces
def test_a_new_boot_raises_the_epochs_even_if_the_twin_comes_back(scene, region):
    def boot_and_grant():
        boot = scene.folder / "boot_id"
        boot.write_text(f"{uuid.uuid4()}\n")
        script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && "$@"'
        status, said = scene.start("unshare", "--mount", "sh", "-c", script, boot, FABLOCK, "run", region,
                                   *TELL_EPOCH).finish()
        if "fablock restore" in said:
            pytest.skip("needs a file system on which a file counts as closed")
        assert status == 0, said
        return int(said)

    assert grant(scene, region) == 1
    snapshot = Snapshot(scene, "region*")
    twins = {twin: twin.read_bytes() for twin in twins_of(region)}
    highest = boot_and_grant()
    snapshot.put_back()
    for twin, contents in twins.items():
        twin.write_bytes(contents)
    promised(boot_and_grant() > highest, "an epoch was granted again")


def test_two_mirrors_that_go_back_together_repeat_no_epoch(scene):
    mirrors = Mirrors(scene).init(peers=4, domains=8).start().settle()
    grant(scene, mirrors.url)
    mirrors.stop(2)
    pair = [mirrors.processes[number].pid for number in (0, 1)]
    for server in pair:
        os.kill(server, signal.SIGSTOP)
        os.waitpid(server, os.WUNTRACED)
    snapshot = Snapshot(scene, "mirror[01]*")
    for server in pair:
        os.kill(server, signal.SIGCONT)
    highest = grant(scene, mirrors.url)
    mirrors.stop(0, 1, sign=signal.SIGKILL)
    snapshot.put_back()
    empty_the_memory(scene.folder)
    epoch = grant(scene, mirrors.start().settle().url)
    promised(epoch > highest, f"epoch {epoch} follows {highest}")


def outrun_the_clock(region, remove):
    with fablock.Table(region) as table:
        scratch = table.domain("scratch")
        for _ in range(50_000):
            scratch.lock().unlock()
        del scratch
        if remove:
            table.remove("scratch")


def test_cold_domain_after_hot_one_repeats_epochs(scene, region):
    def start_and_grant():
        empty_the_memory(region)
        return grant(scene, region)

    outrun_the_clock(region, remove=True)
    grant(scene, region)
    snapshot = Snapshot(scene, "region*")
    highest = start_and_grant()
    snapshot.put_back()
    promised(start_and_grant() > highest, "an epoch was granted again")


@known_bug(steady=False)
def test_hot_domain_repeats_epochs_after_rollback(scene, region):
    """A machine that makes under 1,024 grants a second does not show it."""
    scene.grant(region, "scratch")
    snapshot = Snapshot(scene, "region*")
    outrun_the_clock(region, remove=False)
    highest = scene.grant(region, "scratch")[0]
    snapshot.put_back()
    empty_the_memory(region)
    promised(scene.grant(region, "scratch")[0] > highest, "an epoch was granted again")


def test_floor_inflates_grant_rate(scene, region):
    grant(scene, region)
    watcher = scene.spawn("status", "--json", "--sample", 2, region)
    eventually(lambda: region in pathlib.Path(f"/proc/{watcher.pid}/maps").read_text())
    empty_the_memory(region)
    assert grant(scene, region, **with_date_error(scene, YEAR)) > 2**30
    rate = json.loads(watcher.finish()[1])["totals"]["grants_per_s"]
    promised(rate < 100, f"one grant showed as {rate} a second")


def test_two_restores_of_one_snapshot_repeat_no_epoch(scene, region):
    """The note of the first restore goes back too, and the operator has forgotten it."""
    outrun_the_clock(region, remove=False)
    grant(scene, region)
    snapshot, highest = Snapshot(scene, "region*"), 0
    for _ in range(2):
        scene.fablock("restore", "--above", 1, region)
        epoch = grant(scene, region)
        promised(epoch > highest, f"epoch {epoch} follows {highest}")
        highest = epoch
        snapshot.put_back()
        empty_the_memory(region)


@pytest.mark.parametrize("renewal", ["restore", "format"])
def test_a_wild_clock_neither_uses_up_the_epochs_nor_lowers_one(scene, region, renewal):
    grant(scene, region)
    scene.fablock("backup", region, scene.folder / "backup")
    empty_the_memory(region)
    wild = grant(scene, region, **with_date_error(scene, 200 * YEAR))
    assert wild == 2**39 - 1
    if renewal == "restore":
        os.rename(scene.folder / "backup", region)
        scene.fablock("restore", region)
    else:
        scene.region("--force", **SMALL)
    assert wild < grant(scene, region, **with_date_error(scene, -50 * YEAR)) < 2**41
