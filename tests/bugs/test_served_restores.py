"""A place remembers the restores that were made while it was served."""
import os
import signal

import pytest

from known import promised
from mirrors import Mirrors
from scene import eventually
from servers import Server


def try_epoch(scene, region):
    return scene.attempt("run", region, "job", "--", "printenv", "FABLOCK_EPOCH")


def test_mirrors_accept_outdated_restored_backup(scene):
    mirrors, standby = Mirrors(scene).init().start().settle(), scene.folder / "standby/region"
    standby.parent.mkdir()
    highest = scene.grant(mirrors.url, "job")[0]
    scene.fablock("backup", mirrors.url, standby)
    for region in standby, mirrors.url:
        scene.fablock("restore", "--above", highest, region)
    highest = scene.grant(mirrors.url, "job")[0]
    eventually(lambda: len({mirror["applied"] for mirror in mirrors.look()}) == 1)
    mirrors.stop()
    for file in mirrors.files:
        file.unlink()
    standby.rename(mirrors.files[1])
    mirrors.start()
    eventually(lambda: any(one["role"] == "leader" or "lost" in one["note"] for one in mirrors.look()))
    status, said = try_epoch(scene, mirrors.url)
    promised(status != 0 and "fablock restore" in said, f"epoch {said} follows {highest}")
    scene.restore_with_loss("--above", highest, mirrors.url)
    assert scene.grant(mirrors.url, "job")[0] > highest


@pytest.mark.parametrize("restored", ["by URL", "by path"])
@pytest.mark.parametrize("served", [True, False], ids=["served", "opened"])
def test_served_place_forgets_its_epochs(scene, restored, served):
    server, backup = Server(scene, scene.region(size="16M")).start(), scene.folder / "away/monday"
    backup.parent.mkdir()
    scene.grant(server.url, "job")
    scene.fablock("backup", server.url, backup)
    if restored == "by URL":
        scene.fablock("restore", server.url)
    else:
        server.process.end(signal.SIGTERM)
        scene.fablock("restore", server.path)
        server.start()
    highest = scene.grant(server.url, "job")[0]
    server.process.end()
    scene.fablock("restore", "--above", 1, backup, env=os.environ | {"XDG_STATE_HOME": str(backup.parent)})
    backup.rename(server.path)
    region = server.start().url if served else server.path
    status, said = try_epoch(scene, region)
    promised(status != 0 and "fablock restore" in said, f"epoch {said} follows {highest}")
    scene.restore_with_loss(region)
    assert scene.grant(region, "job")[0] > highest
