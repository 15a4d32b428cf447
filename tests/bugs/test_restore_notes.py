"""A restore or a format goes above every epoch that was granted, whoever raised them and however it ended."""
import os
import signal

import pytest

from files import copy
from known import promised
from scene import FABLOCK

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


@pytest.mark.parametrize("again", [[], ["--force"]], ids=["plain", "forced"])
@pytest.mark.parametrize("note", ["kept", "missing"])
def test_killed_forced_init_repeats_epochs(scene, again, note):
    region = scene.region(size="16M")
    highest = max(scene.grant(region, "nightly")[0] for _ in range(3))
    if note == "missing":
        os.unlink(region + ".fablock-restores")
    doomed = os.environ | {"LD_PRELOAD": str(scene.program("killed_after_rename")), "RENAMED_TO": region}
    assert scene.start(FABLOCK, "init", "--force", region, *SHAPE, env=doomed).finish()[0] == -signal.SIGKILL
    assert "half formatted" in scene.attempt("ls", region)[1]
    scene.fablock("init", *again, region, *SHAPE)
    epoch = scene.grant(region, "nightly")[0]
    promised(epoch > highest, f"epoch {epoch} follows {highest}")
