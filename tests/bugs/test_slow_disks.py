"""By path, one program's wait for the disk should hold up nobody else."""
import fcntl
import os
import subprocess
import time

from known import known_bug, promised
from peers import Peer, outcomes
from volumes import BLOCK, Volume, needs_volumes, run

FIFREEZE, FITHAW = 0xC0045877, 0xC0045878


def test_remove_all_syncs_table_for_each_name(scene):
    stalling = "env", f"LD_PRELOAD={scene.program('stalled_sync')}", "STALL_AT_SYNC=100", "STALL_ANY_THREAD=1"
    remover = Peer(scene, scene.region(domains=256), inside=stalling)
    remover.run("names = [table.domain(f'empty/{number}', 4096).name for number in range(200)]")
    promised(remover.attempt("table.remove_all(names)") == "done", "it synced a hundred times")
    assert not remover.run("table.list()")


@known_bug(steady=False)
@needs_volumes
def test_neighbours_fsync_on_slow_disk_revokes_holders(scene):
    """The region's disk is a file on another, which is frozen in turns. Its own file system never is."""
    outer, disk = Volume(scene), scene.folder / "disk"
    disk.mkdir()
    run("mkfs.ext4", "-q", "-b", BLOCK, outer.folder / "image", "40M")
    run("mount", "-o", "loop", outer.folder / "image", disk)
    scene.callback(subprocess.run, ["umount", "--lazy", disk], capture_output=True)
    region = scene.region(name="disk/region", peers=4, domains=4, size="24M", dead_after_ms=50)
    holders = [Peer(scene).begin(f"""
        table = fablock.Table({region!r})
        with table.lock("job/{number}", 30) as guard:
            for _ in range(500):
                guard.append(b"row")
                time.sleep(0.01)
    """) for number in range(3)]
    scene.python("""
        import os, sys, time
        other = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY)
        while os.write(other, b"x"):
            os.fsync(other)
            time.sleep(0.01)
    """, disk / "other")
    folder = os.open(outer.folder, os.O_RDONLY)
    scene.callback(os.close, folder)
    for _ in range(20):
        fcntl.ioctl(folder, FIFREEZE)
        try:
            time.sleep(0.3)
        finally:
            fcntl.ioctl(folder, FITHAW)
    promised(set(seen := outcomes(holders)) == {"done"}, seen)
