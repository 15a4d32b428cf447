"""The mirrors' disks have long been nearly full, so a refusal must cost their one writer no lock."""
import os

from known import needs_namespaces, promised
from mirrors import Mirrors
from peers import Peer
from volumes import small_disk


@needs_namespaces
def test_followers_checkpoint_ends_lone_writers_life(scene):
    mirrors, disks = Mirrors(scene), [small_disk(scene, "300M", f"disk{number}") for number in range(3)]
    mirrors.files = [disk / "region" for disk in disks]
    scene.region("--mirrors", 3, name="disk0/region", domains=16, peers=4, size="2G")
    mirrors.start().settle()
    for disk in disks:
        with open(disk / "ballast", "wb") as ballast:
            os.posix_fallocate(ballast.fileno(), 0, os.statvfs(disk).f_bavail * 4096 - (70 << 20))
    mirrors.stop()  # So that no figure is from before the ballast.
    writer = Peer(scene, mirrors.start().settle().url, lease=60)
    writer.run("events = table.column('events', 200 << 20)")
    writer.holding("leader")
    for _ in range(10):
        writer.attempt("while True: events.append(bytes(5 << 20))")
        outcome = writer.attempt("guard.check()")
        assert outcome in ("done", "NoSpace", "Revoked"), (outcome, writer.value)
        promised(outcome == "done", writer.value)
        writer.attempt("with events.domain.lock() as owner: owner.truncate()")
        writer.run("time.sleep(1.5)")
