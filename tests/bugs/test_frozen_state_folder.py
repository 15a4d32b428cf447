"""The state folder's marks are only extra witnesses, so its disk should hold nobody up."""
from known import known_bug, promised_outcome
from peers import STUCK
from volumes import Volume, needs_volumes, run


@known_bug
@needs_volumes
def test_frozen_state_folder_blocks_joins(scene, monkeypatch):
    volume = Volume(scene)
    monkeypatch.setenv("XDG_STATE_HOME", str(volume.folder))
    region = scene.region()
    run("fsfreeze", "--freeze", volume.folder)
    try:
        ending = scene.attempt("append", region, "events", stdin="a row", seconds=STUCK)
    finally:
        run("fsfreeze", "--unfreeze", volume.folder)  # Until then not even SIGKILL would end it.
    promised_outcome(ending[0], 0, bug=None)
