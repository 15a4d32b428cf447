"""The state folder's marks are only extra witnesses, so its disk should hold nobody up."""
from known import known_bug, promised, promised_outcome
from machines import Machine
from peers import STUCK, Peer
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


@known_bug(steady=False)
@needs_volumes
def test_stalled_state_folder_misses_disks_rollback(scene, monkeypatch):
    """It shows only if the marks' thread has stalled before the snapshot."""
    volume = Volume(scene)
    monkeypatch.setenv("XDG_STATE_HOME", str(volume.folder))
    disk = Machine(scene)
    peer = Peer(scene, region := scene.region(name="machine/region", peers=4, domains=8, size="16M"))
    run("fsfreeze", "--freeze", volume.folder)
    try:
        peer.run("table.column('events').append(b'kept')")
        disk.snapshot()
        peer.run("table.column('events').append(b'lost')")
        peer.process.kill()
    finally:
        run("fsfreeze", "--unfreeze", volume.folder)
    peer.process.end()
    disk.go_back()
    promised(scene.attempt("append", region, "events", stdin="next")[0] != 0, "the older state was used")
