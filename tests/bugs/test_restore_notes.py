"""A restore or a format goes above every epoch that was granted, whoever raised them and however it ended."""
import json
import os
import pathlib
import signal
import subprocess

import pytest

from files import copy
from known import needs_root, promised
from mirrors import Mirrors
from scene import FABLOCK, eventually
from servers import Server, url_of

SHAPE = "--peers", 4, "--domains", 8, "--size", "16M"


class Operator:
    """Has a state folder, and a folder in which to restore copies."""

    def __init__(self, scene, name, folder):
        self.scene, self.copy = scene, scene.folder / folder / "copy"
        self.copy.parent.mkdir(exist_ok=True)
        self.home = dict(env=os.environ | {"XDG_STATE_HOME": str(scene.folder / name)})

    def go_back(self, backup, region, highest):
        """Gives --above only if the restore asks for it."""
        copy(backup, self.copy)
        status, said = self.scene.attempt("restore", self.copy, **self.home)
        if status != 0:
            assert "--above" in said
            self.scene.fablock("restore", "--above", highest, self.copy, **self.home)
        os.rename(self.copy, region)


def test_second_operator_restore_repeats_epochs(scene):
    owner, visitor = Operator(scene, "state", "live"), Operator(scene, "visitor", "elsewhere")
    region, backup = scene.region(name="live/region", size="16M"), scene.folder / "monday"
    highest = scene.grant(region, "nightly")[0]
    scene.fablock("backup", region, backup)
    for operator in visitor, owner, visitor, owner:
        operator.go_back(backup, region, highest)
        epoch = scene.grant(region, "nightly")[0]
        promised(epoch > highest, f"epoch {epoch} follows {highest}")
        highest = scene.grant(region, "nightly")[0]


def test_a_copy_that_was_restored_too_low_is_refused_where_it_is_put(scene):
    visitor = Operator(scene, "visitor", "elsewhere")
    region, backup = scene.region(size="16M"), scene.folder / "monday"
    scene.fablock("backup", region, backup)
    scene.fablock("restore", region)
    highest = scene.grant(region, "nightly")[0]
    visitor.go_back(backup, region, 0)
    status, said = scene.attempt("run", region, "nightly", "--", "true")
    promised(status != 0 and "fablock restore" in said, "epochs are granted again")
    scene.fablock("restore", region)
    assert scene.grant(region, "nightly")[0] > highest


@pytest.mark.parametrize("served", [False, True], ids=["by path", "served"])
@pytest.mark.parametrize("knows", [False, True], ids=["too low", "high enough"])
def test_copy_restored_a_little_higher_repeats_epochs(scene, served, knows):
    region, backup = scene.region(size="16M"), scene.folder / "monday"
    scene.fablock("append", region, "events", stdin="first\n")
    scene.fablock("backup", region, backup)
    scene.fablock("restore", region)
    server = Server(scene, region)
    name = server.start().url if served else region
    highest = max(scene.grant(name, "events")[0] for _ in range(30))
    if served:
        server.process.end(signal.SIGTERM)
    Operator(scene, "visitor", "elsewhere").go_back(backup, region, highest if knows else 10)
    if not knows:
        if served:
            promised(not server.try_start() and "fablock restore" in server.said(), "it is served")
        else:
            status, said = scene.attempt("run", region, "events", "--", "true")
            promised(status != 0 and "fablock restore" in said, "epochs are granted again")
        scene.fablock("restore", "--accept-loss", region)
    assert scene.grant(server.start().url if served else region, "events")[0] > highest


@pytest.mark.parametrize("knows", [False, True], ids=["too low", "high enough"])
def test_a_forced_format_does_not_forget_the_restores_of_its_place(scene, knows):
    region, backup = scene.region(size="16M"), scene.folder / "monday"
    scene.fablock("backup", region, backup)
    scene.fablock("restore", region)
    scene.fablock("init", "--force", region, *SHAPE)
    highest = scene.grant(region, "nightly")[0]
    Operator(scene, "visitor", "elsewhere").go_back(backup, region, highest if knows else 10)
    if not knows:
        status, said = scene.attempt("run", region, "nightly", "--", "true")
        promised(status != 0 and "fablock restore" in said, "epochs fall")
        scene.fablock("restore", "--above", 10, region)
    assert scene.grant(region, "nightly")[0] > highest


@pytest.mark.parametrize("knows", [False, True], ids=["too low", "high enough"])
def test_a_mirror_remembers_a_restore_that_another_led(scene, knows):
    mirrors, backup = Mirrors(scene).init().start().settle(), scene.folder / "monday"
    scene.fablock("backup", mirrors.url, backup)
    scene.fablock("restore", "--above", 10, mirrors.url)
    mirrors.stop()
    highest = scene.grant(mirrors.start().settle().url, "job")[0]  # By now each has heard the others.
    mirrors.stop()
    for file in mirrors.files:
        file.unlink()
    Operator(scene, "visitor", "elsewhere").go_back(backup, mirrors.files[2], highest if knows else 20)
    mirrors.start()
    if not knows:
        eventually(lambda: all("fablock restore" in mirrors.said(number) for number in range(3))
                   or mirrors.settled())
        promised("restored elsewhere" in mirrors.said(2), "epochs are granted again")
        scene.restore_with_loss("--above", 20, mirrors.url)
    assert scene.grant(mirrors.settle().url, "job")[0] > highest


def restored_by_format(scene, version):
    """Gives that file, and a copy from before its restore."""
    archive = pathlib.Path(__file__).parents[1] / f"server/version{version}/restored.tar.xz"
    subprocess.run(["tar", "-xf", archive, "--no-same-owner", "-C", scene.folder], check=True)
    return scene.folder / "restored/region", scene.folder / "original/region"


@pytest.mark.parametrize("knows", [False, True], ids=["too low", "high enough"])
@pytest.mark.parametrize("version", [1, 2])
def test_upgraded_place_forgets_its_restore(scene, version, knows):
    region, backup = restored_by_format(scene, version)
    server = Server(scene, region).start()
    highest = max(scene.grant(server.url, "a")[0] for _ in range(30))
    server.process.end(signal.SIGTERM)
    Operator(scene, "visitor", "elsewhere").go_back(backup, region, highest if knows else 10)
    server.start()
    if not knows:
        promised("restored elsewhere" in scene.attempt("ls", server.url)[1], "it is served")
        scene.restore_with_loss("--above", 10, server.url)
    assert scene.grant(server.url, "a")[0] > highest


@pytest.mark.parametrize("knows", [False, True], ids=["too low", "high enough"])
def test_upgraded_path_forgets_its_restore_of_format_1(scene, knows):
    region, backup = restored_by_format(scene, 1)
    highest = max(scene.grant(region, "a")[0] for _ in range(30))
    Operator(scene, "visitor", "elsewhere").go_back(backup, region, highest if knows else 10)
    if not knows:
        promised("has had already" in scene.attempt("run", region, "a", "--", "true")[1], "it is used")
        scene.restore_with_loss("--above", 10, region)
    assert scene.grant(region, "a")[0] > highest


@pytest.mark.parametrize("version", [1, 2])
def test_upgraded_mirrors_forget_their_restore(scene, version):
    mirrors = Mirrors(scene)
    mirrors.files[0], backup = restored_by_format(scene, version)
    mirrors.start().settle()
    highest = max(scene.grant(mirrors.url, "a")[0] for _ in range(30))
    mirrors.stop()
    for file in mirrors.files:
        file.unlink()
    Operator(scene, "visitor", "elsewhere").go_back(backup, mirrors.files[0], 10)
    mirrors.start(0)
    eventually(lambda: "waits for" in mirrors.said(0))
    if "restored elsewhere" not in mirrors.said(0):
        epoch = scene.grant(mirrors.start(1, 2).settle().url, "a")[0]
        promised(epoch > highest, f"epoch {epoch} follows {highest}")


@pytest.mark.parametrize("made_for, backed_up", [(3, "mirrors"), (1, "mirrors"), (3, "file")])
def test_note_left_by_init_vouches_for_mirrors(scene, made_for, backed_up):
    admin, mirrors = Operator(scene, "admin", "desk"), Mirrors(scene)
    fresh, backup = admin.copy.with_name("pool"), admin.copy.with_name("monday")
    scene.fablock("init", fresh, "--mirrors", made_for, "--stripes", 1, *SHAPE, **admin.home)
    copy(fresh, mirrors.files[0])
    mirrors.start().settle()
    highest = scene.grant(mirrors.url, "job")[0]
    scene.fablock("backup", mirrors.url if backed_up == "mirrors" else fresh, backup, **admin.home)
    fresh.unlink()
    scene.fablock("restore", "--above", highest + 100, mirrors.url)
    highest = scene.grant(mirrors.url, "job")[0]
    mirrors.stop()
    for file in mirrors.files:
        file.unlink()
    mirrors.files = [scene.folder / f"new{number}" for number in range(3)]
    admin.go_back(backup, mirrors.files[1], highest)
    epoch = scene.grant(mirrors.start().settle().url, "job")[0]
    promised(epoch > highest, f"epoch {epoch} follows {highest}")


@pytest.mark.parametrize("again", [[], ["--force"]], ids=["plain", "forced"])
@pytest.mark.parametrize("note", ["kept", "missing"])
def test_killed_forced_init_repeats_epochs(scene, again, note):
    region = scene.region(size="16M")
    highest = max(scene.grant(region, "nightly")[0] for _ in range(3))
    if note == "missing":
        os.unlink(region + ".fablock-restores")
    doomed = os.environ | {"LD_PRELOAD": str(scene.program("format_faults")), "KILL_AT_RENAME_TO": region}
    assert scene.start(FABLOCK, "init", "--force", region, *SHAPE, env=doomed).finish()[0] == -signal.SIGKILL
    assert "half formatted" in scene.attempt("ls", region)[1]
    scene.fablock("init", *again, region, *SHAPE)
    epoch = scene.grant(region, "nightly")[0]
    promised(epoch > highest, f"epoch {epoch} follows {highest}")


@pytest.mark.parametrize("served", [False, True], ids=["by path", "served"])
@pytest.mark.parametrize("rival", [["init", "--force", *SHAPE], ["restore"], None],
                         ids=["init", "restore", "peer"])
def test_racing_forced_inits_repeat_epochs(scene, served, rival):
    region = scene.region(peers=4, domains=8, size="16M")
    if served:
        region = Server(scene, region).start().url
    slow = os.environ | dict(LD_PRELOAD=str(scene.program("format_faults")),
                             STOP_AT="connect" if served else "note",
                             XDG_STATE_HOME=str(scene.folder / "late"))
    late = scene.start(FABLOCK, "init", "--force", region, *SHAPE, env=slow)
    assert os.waitid(os.P_PID, late.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT).si_code == os.CLD_STOPPED
    if rival:
        scene.fablock(*rival, region)
    highest = scene.grant(region, "nightly")[0]
    late.resume()
    assert late.finish()[0] == 0
    epoch = scene.grant(region, "nightly")[0]
    promised(epoch > highest, f"epoch {epoch} follows {highest}")


def append(scene, region):
    receipt = json.loads(scene.fablock("append", "--json", region, "events", stdin="row"))
    return receipt["epoch"], receipt["position"]


@pytest.mark.parametrize("formatted", [0, 1])
def test_forced_init_misses_other_stripes(scene, formatted):
    files = scene.region("--stripes", 2, size="16M"), scene.folder / "second"
    copy(*files)
    servers = [Server(scene, path, "--stripe", stripe).start() for stripe, path in enumerate(files)]
    highest = append(scene, url_of(*servers))
    for server in servers:
        server.process.end(signal.SIGTERM)
    status, said = scene.attempt("init", "--force", files[formatted], *SHAPE)
    promised(status != 0 and "--above" in said, "it went by a stripe that is served from another file")
    scene.fablock("init", "--force", "--above", highest[0], files[formatted], *SHAPE)
    epoch, position = append(scene, files[formatted])
    assert epoch > highest[0] and position > highest[1]


def test_second_return_reuses_positions(scene):
    region = scene.region(size="16M")
    highest = append(scene, region)
    for day in "monday", "tuesday":
        (scene.folder / day).mkdir()
        scene.fablock("backup", region, scene.folder / day / "region")
        for _ in range(5):
            scene.grant(region, "busy")
    for day in "monday", "tuesday":
        machine = dict(env=os.environ | {"XDG_STATE_HOME": str(scene.folder / day)})
        scene.fablock("restore", "--above", highest[0], scene.folder / day / "region", **machine)
        earlier, highest = highest, append(scene, scene.folder / day / "region")
        promised(highest[1] > earlier[1], f"position {highest[1]} follows {earlier[1]}")


@needs_root
def test_failed_forced_init_closes_served_region(scene):
    (scene.folder / "operator").mkdir()
    made = scene.region(name="operator/region", peers=4, domains=8, size="16M")
    copy(made, scene.folder / "served")
    machine = dict(env=os.environ | {"XDG_STATE_HOME": str(scene.folder / "machine")})
    url = Server(scene, scene.folder / "served").start(**machine).url
    # Nobody but root may replace the note that `init` left.
    os.chmod(made + ".fablock-restores", 0o644)
    os.chmod(scene.folder / "served", 0o666)
    command = scene.shared_build() / "bin/fablock", "init", "--force", url, *SHAPE
    status, said = scene.start(*command, user=61201, group=61201, extra_groups=[]).finish()
    assert status != 0 and "cannot replace" in said
    promised(scene.attempt("append", url, "events", stdin="row")[0] == 0, "the region is closed")


@pytest.mark.parametrize("restored", ["beside the note", "in the note's place"])
def test_note_left_by_init_vouches_for_a_distant_server(scene, restored):
    admin = Operator(scene, "admin", "desk")
    fresh, backup = admin.copy.with_name("pool"), admin.copy.with_name("monday")
    scene.fablock("init", fresh, *SHAPE, **admin.home)
    (scene.folder / "machine").mkdir()
    copy(fresh, served := scene.folder / "machine/pool")
    fresh.unlink()
    server = Server(scene, served).start()
    highest = scene.grant(server.url, "job")[0]
    scene.fablock("backup", server.url, backup, **admin.home)
    scene.fablock("restore", "--above", highest + 100, server.url)
    highest = scene.grant(server.url, "job")[0]
    if restored == "in the note's place":
        backup = backup.rename(fresh)
    status, said = scene.attempt("restore", backup, **admin.home)
    promised(status != 0 and "--above" in said, said)
    scene.fablock("restore", "--above", highest, backup, **admin.home)
    assert scene.grant(backup, "job")[0] > highest


def test_a_lone_servers_note_vouches_for_its_backup_in_its_place(scene):
    server = Server(scene, scene.region(size="16M")).start()
    scene.fablock("backup", server.url, backup := scene.folder / "monday")
    scene.fablock("restore", server.url)
    highest = scene.grant(server.url, "job")[0]
    server.process.end(signal.SIGTERM)
    backup.rename(server.path)
    scene.fablock("restore", server.path)
    assert scene.grant(server.start().url, "job")[0] > highest
