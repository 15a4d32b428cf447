"""A shortage of disk space, descriptors or seats costs only the calls that meet it."""
import time

import pytest

from known import needs_namespaces, promised
from peers import STUCK, Peer
from scene import PATIENCE, eventually, within
from servers import Server
from volumes import fill, small_disk


@needs_namespaces
def test_full_disk_transaction_blocks_domain(scene):
    """After a transaction has met a full disk, the domain's old bytes can still be read."""
    disk = small_disk(scene, "16M")
    peer = Peer(scene, scene.region(name="disk/region", domains=16, peers=4, size="1G")).holding("index")
    peer.run("guard.write_all([(0, b'old' * 4000)])")
    fill(disk)
    peer.attempt("guard.write_all([(12288, b'new' * 3000)])")
    peer.run("guard.held and guard.unlock()")
    promised(peer.attempt("with table.lock('index') as guard: guard.read(0, 3)") == "done", peer.value)


@needs_namespaces
def test_full_disk_kills_table_for_good(scene):
    """A table rejoins by itself once its server has room again."""
    disk = small_disk(scene, "16M")
    region = scene.region("--profile", "free", name="disk/region", domains=4, size="32M", dead_after_ms=500)
    url = Server(scene, region).start().url
    peer = Peer(scene, url)
    peer.run("table.column('events').append(b'x' * 100_000)")
    ballast = fill(disk)
    assert peer.attempt("while True: table.lock('events', 2).unlock()") != "hung"
    time.sleep(1)  # So that it tries to rejoin.
    ballast.unlink()
    eventually(lambda: scene.attempt("run", "-w", 2, url, "other", "--", "true")[0] == 0)
    promised(within(PATIENCE, lambda: peer.can_lock("events", 1)), peer.value)


@pytest.mark.parametrize("fabric", ["shim", "direct"])
def test_descriptor_shortage_kills_table(scene, fabric):
    """A peer keeps its locks if a neighbour dies while it is at its limit of open files."""
    region = scene.region("--fabric", fabric)
    neighbour, survivor = Peer(scene, region).holding("theirs"), Peer(scene, region).holding("mine")
    survivor.run("""
        import contextlib, resource
        time.sleep(0.2)
        resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
        files = []
        with contextlib.suppress(OSError):
            while True:
                files.append(open(os.devnull))
    """)
    neighbour.process.end()
    survivor.run("time.sleep(0.5); files.clear()")
    promised(survivor.attempt("guard.unlock()") == "done" and survivor.can_lock("theirs", 30),
             survivor.value)


def test_open_calls_passing_errors_lasting(scene):
    region = scene.region(peers=2, dead_after_ms=2000)
    seated, late = [Peer(scene, region, lease=120) for _ in range(2)], Peer(scene)
    late.run(f"""
        try:
            fablock.Table({region!r})
        except fablock.errors.NoSeat as error:
            refusal = error
    """)
    seated[0].run("table.close()")
    late.run(f"fablock.Table({region!r}).close()")
    promised(late.run("refusal.transient"), "it is called lasting, though the same call has succeeded")


def test_memory_shortage_aborts_open(scene):
    region, allocator = scene.region(), str(scene.program("no_memory"))
    peer = Peer(scene, inside=("env", f"LD_PRELOAD={allocator}"))
    peer.run(f"import ctypes; allocator = ctypes.CDLL({allocator!r})")
    for spared in range(4):
        peer.run(f"allocator.refuse_large_allocations_everywhere(ctypes.c_long({spared}))")
        outcome = peer.attempt(f"""
            try:
                table = fablock.Table({region!r})
            except MemoryError:
                pass
            finally:
                allocator.allow_allocations()
        """)
        promised(outcome in ("done", "System"), outcome)
        if outcome == "System":  # It comes from the thread that takes the seat.
            return peer.run(f"fablock.Table({region!r}).lock('any').unlock()")
    pytest.fail("the library's thread met no shortage")


def test_failed_small_allocation_keeps_asyncios_lock(scene):
    """Each allocation fails in turn while the errand for the unlock is made. The guard stays referenced."""
    region, allocator = scene.region(), str(scene.program("no_memory"))
    peer = Peer(scene, region, inside=("env", f"LD_PRELOAD={allocator}"), lease=600)
    rival = Peer(scene, region)
    peer.run(f"""
        import asyncio, ctypes
        from fablock import _native, aio
        allocator, unlocking, domain = ctypes.CDLL({allocator!r}), _native.unlocking, table.domain("job")
        kept = []

        async def meets_shortage(spared):
            def short_of_memory(*arguments):
                allocator.refuse_one_allocation(ctypes.c_long(spared))
                try:
                    return unlocking(*arguments)
                finally:
                    allocator.allow_allocations()

            _native.unlocking = short_of_memory
            try:
                async with aio.lock(domain) as guard:
                    kept.append(guard)
            except MemoryError as error:
                kept.append(error)
                return True
            return False
    """)
    spared = 0
    while peer.run(f"asyncio.run(meets_shortage({spared}))"):
        promised(rival.can_lock("job", PATIENCE / 2), f"the lock was kept after allocation {spared}")
        spared += 1
    assert spared > 0


def submit_with_no_descriptors(scene, call):
    """The row must wait for a holder, so it needs the library's own tasks. Gives both peers."""
    region = scene.region()
    sender, holder = Peer(scene, region), Peer(scene, region).holding("events")
    sender.run(f"""
        import contextlib, resource
        events, other, files = table.column("events"), table.column("other"), []
        resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
        with contextlib.suppress(OSError):
            while True:
                files.append(os.dup(0))
        submission = {call}
        time.sleep(0.5)
        for file in files:
            os.close(file)
    """)
    holder.run("guard.unlock()")
    return sender, holder


def test_descriptor_shortage_strands_submitted_row(scene):
    _, reader = submit_with_no_descriptors(scene, "events.submit(b'row')")
    landed = within(PATIENCE, lambda: reader.run("len(table.column('events').read())"))
    promised(landed, "the row waits for its sender's next call")


def test_descriptor_shortage_drops_joint_row(scene):
    sender, _ = submit_with_no_descriptors(scene, "fablock.submit_all([events, other], [b'row', b'row'])")
    promised(sender.attempt("submission.wait()") == "done", sender.value)


def test_thread_shortage_strands_submitted_row(scene):
    """A submitted row needs no further call, though no thread could start when it was sent."""
    region = scene.region()
    sender, holder = Peer(scene, region), Peer(scene, region).holding("events")
    sender.run("""
        import contextlib, resource
        events = table.column("events")
        table.column("other").submit(b"row").wait()
        time.sleep(0.3)
        in_use = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
        before = resource.getrlimit(resource.RLIMIT_AS)
        resource.setrlimit(resource.RLIMIT_AS, (in_use + (30 << 20), before[1]))
        with contextlib.suppress(RuntimeError):
            while True:
                threading.Thread(target=threading.Event().wait, daemon=True).start()
        events.submit(b"row")
        resource.setrlimit(resource.RLIMIT_AS, before)
    """)
    holder.run("guard.unlock()")
    promised(within(STUCK, lambda: holder.run("len(table.column('events').read())")), "the row still waits")
