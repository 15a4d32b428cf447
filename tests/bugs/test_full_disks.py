"""A full disk fails the writes that need room, and nothing else."""
import os
import signal
import subprocess
import time

import pytest

from known import needs_namespaces, needs_program, promised
from peers import STUCK, Peer, outcomes
from scene import PATIENCE, within
from volumes import fill, needs_volumes, run, small_disk

pytestmark = needs_namespaces


def test_full_disk_ends_serving_leader(scene):
    """Peers that fill the disk with one column's rows keep their other locks."""
    small_disk(scene, "24M")
    region = scene.region(name="disk/region", domains=8, size="4G")
    leaders = [Peer(scene, region).holding(f"leader{number}") for number in range(4)]
    for leader in leaders:
        leader.run("events, refusals = table.column('events'), 0")
    for leader in leaders:
        leader.begin("""
            while refusals < 5000:
                try:
                    events.append(bytes(400))
                except fablock.errors.NoSpace:
                    refusals += 1
        """)
    assert "hung" not in outcomes(leaders, 5 * PATIENCE)
    for leader in leaders:
        promised(leader.attempt("guard.check()") == "done", leader.value)


@pytest.mark.parametrize("fabric", ["shim", "direct"])
@pytest.mark.parametrize("command", ["cat", "rm"])
def test_full_tmpfs_blocks_reads(scene, command, fabric):
    """A column that has filled its tmpfs can be read, and removed to make room."""
    small_disk(scene, "12M")
    region = scene.region("--fabric", fabric, name="disk/region", domains=16, peers=4, size="1G")
    writer = Peer(scene, region)
    writer.run("events = table.column('events')")
    for size in 300_000, 1:
        assert writer.attempt(f"while True: events.append(bytes({size}))") == "NoSpace"
    writer.run("del events; table.close()")
    status, said = scene.attempt(command, region, "events")
    promised(status == 0, said[-200:])


def test_refused_append_wedges_small_dataset(scene):
    """After the disk has refused a large append, the pages that the dataset has can still be used."""
    disk = small_disk(scene, "32M")
    writer = Peer(scene, scene.region(name="disk/region", domains=16, peers=4, size="1G"))
    writer.run("events = table.dataset('events', {'page': 'binary'}, 8 << 20)")
    writer.run("events.append((bytes(800_000),))")
    ballast = fill(disk)
    os.truncate(ballast, os.path.getsize(ballast) - (200 << 10))
    assert writer.attempt("events.append((b'x' * 2_400_000,))") == "NoSpace"
    promised(writer.attempt("events.append((b'x' * 80_000,))") == "done", "nothing fits any more")


def test_full_tmpfs_revokes_survivors(scene):
    """An idle holder keeps its lock when a neighbour crashes."""
    disk = small_disk(scene, "16M")
    region = scene.region(name="disk/region", peers=64, domains=1024, size="4G")
    survivor, neighbour = Peer(scene, region).holding("mine"), Peer(scene, region).holding("theirs")
    ballast = fill(disk)
    time.sleep(0.5)
    neighbour.process.end()
    time.sleep(2)
    ballast.unlink()
    promised(survivor.attempt("guard.unlock()") == "done", survivor.value)


@pytest.mark.parametrize("fabric", ["shim", "direct"])
def test_reader_sigbus_on_full_tmpfs(scene, fabric):
    """A reader survives if its rows are dropped in the middle of a read, and others take their room."""
    disk = small_disk(scene, "16M")
    for _ in range(8):
        region = scene.region("--fabric", fabric, name="disk/region", domains=16, peers=4, size="1G")
        writer = Peer(scene, region)
        writer.run("for _ in range(100): table.column('rows').append(bytes(60_000))")
        reader = Peer(scene)
        reader.run(f"rows = fablock.ColumnReader({region!r}, 'rows')")
        reader.begin("while rows.read(): pass")
        time.sleep(0.05)
        reader.process.pause()
        writer.run("fablock.truncate_all([table.column('rows')])")
        fill(disk)
        reader.process.resume()
        reader.outcome(STUCK)
        promised(reader.process.end() != -signal.SIGBUS, "the reader died of SIGBUS")
        writer.process.end()
        for file in disk.iterdir():
            file.unlink()


def peer_on_full_btrfs(scene, *options, first="pass"):
    """It has the table open, and does nothing after `first`. Gives the ballast too."""
    store = small_disk(scene, "200M")
    image, disk = store / "image", store / "btrfs"
    disk.mkdir()
    run("truncate", "--size", "200M", image)
    run("mkfs.btrfs", "-q", image)
    if subprocess.run(["mount", "-o", "loop", image, disk], capture_output=True).returncode != 0:
        pytest.skip("needs a kernel with btrfs")
    region = scene.region(*options, name="disk/btrfs/region", domains=8, peers=4, dead_after_ms=5000)
    idle = Peer(scene, region)
    idle.run(first)

    def dies_of_more_ballast():
        for size in "1M", "4K":
            subprocess.run(["dd", "if=/dev/zero", f"of={disk}/ballast", f"bs={size}", "oflag=append",
                            "conv=notrunc"], capture_output=True)
            subprocess.run(["sync", "--file-system", disk], capture_output=True)
        return idle.process.poll() is not None

    within(STUCK, dies_of_more_ballast)
    return idle, disk / "ballast"


@needs_volumes
@needs_program("mkfs.btrfs")
def test_full_btrfs_kills_idle_peers(scene):
    """A program that only has a table open survives when another fills a copy-on-write disk."""
    idle, _ = peer_on_full_btrfs(scene)
    promised(idle.process.poll() is None, f"it ended with {idle.process.returncode}")


@needs_volumes
@needs_program("mkfs.btrfs")
@pytest.mark.parametrize("fabric", ["shim", "direct"])
def test_full_btrfs_ends_table(scene, fabric):
    """Its table works again once there is room."""
    idle, ballast = peer_on_full_btrfs(scene, "--fabric", fabric, first="guard = table.lock('job')")
    ballast.unlink()
    run("sync", "--file-system", ballast.parent)
    idle.attempt("guard.unlock()")
    promised(within(PATIENCE, lambda: idle.can_lock("job")), idle.value)


@needs_volumes
@needs_program("mkfs.btrfs")
def test_full_btrfs_gives_bad_region(scene):
    """The calls that are under way as the disk fills get no error at which a program would give up."""
    writer, ballast = peer_on_full_btrfs(scene, first="""
        errors, busy = set(), table.domain("busy")
        def work():
            while True:
                try:
                    with busy.lock(1) as guard:
                        guard.write(0, os.urandom(8))
                    busy.peek([(0, 8)], 1)
                except fablock.Error as error:
                    errors.add(type(error).__name__)
                    time.sleep(0.001)
        for _ in range(4):
            threading.Thread(target=work, daemon=True).start()
    """)
    ballast.unlink()
    run("sync", "--file-system", ballast.parent)
    assert within(PATIENCE, lambda: writer.can_lock("job")), writer.value
    promised("BadRegion" not in writer.run("list(errors)"), writer.value)


@needs_volumes
@needs_program("mkfs.btrfs")
def test_direct_kills_closed_program_after_full_btrfs(scene):
    """A program that has been told of its loss, and has closed its table, is not killed for its old life."""
    holder, ballast = peer_on_full_btrfs(scene, "--fabric", "direct", first="guard = table.lock('job')")
    ballast.unlink()
    run("sync", "--file-system", ballast.parent)
    holder.attempt("table.close()")
    scene.attempt("run", "-w", 20, ballast.parent / "region", "job", "--", "true")
    promised(holder.attempt("pass") == "done", "it was killed")


def test_stripes_overfill_shared_disk(scene):
    """After stripes that share a disk have filled it, truncation makes room again."""
    small_disk(scene, "96M")
    region = scene.region("--stripes", 4, "--profile", "free", name="disk/region", domains=16, size="64G")
    url = scene.spawn("serve", region, "--listen", "127.0.0.1:0", "--threads", 1).hear().split()[-1]
    filler = Peer(scene, url)
    filler.run("columns = [table.column(name) for name in 'abcd']")
    filler.attempt("while True: [column.append(bytes(512 << 10), 3) for column in columns]")
    filler.attempt("for _ in range(1500): [column.domain.lock(2).unlock() for column in columns]", 2 * STUCK)
    for name in "abcd":
        promised((ending := scene.attempt("truncate", url, name))[0] == 0, ending)
    promised(within(PATIENCE, lambda: scene.attempt("append", url, "a", stdin="x" * (4 << 20))[0] == 0),
             "no row fits")


@pytest.mark.parametrize("fabric", ["shim", "direct"])
@pytest.mark.parametrize("call", ["big.append(row)", "big.submit(row).wait()",
                                  "big.domain.lock().append(row)"], ids=["append", "submit", "guard"])
def test_refused_append_fills_mapped_disk(scene, fabric, call):
    """One row that is larger than the free space gives its pages back, and only its own."""
    small_disk(scene, "24M")
    writer = Peer(scene, scene.region("--fabric", fabric, name="disk/region", domains=16, peers=4, size="1G"))
    writer.run("big, other = (fablock.Column(table.domain(name, 100 << 20)) for name in ('big', 'other'))")
    writer.run("big.append(b'kept' * 3000); other.append(b'first'); row = bytes(50 << 20)")
    assert writer.attempt(call) == "NoSpace"
    promised(writer.attempt("other.append(bytes(10 << 20))") == "done", writer.value)
    assert writer.run("list(map(bytes, big.read())) == [b'kept' * 3000]")
