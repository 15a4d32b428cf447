"""Programs that hang, crash or lose their table through something that they may do."""
import os
import signal
import time

import pytest

from files import flip, peek
from known import known_bug, needs_namespaces, needs_root, promised, promised_outcome
from links import Link
from peers import STUCK, Peer
from scene import PATIENCE, within
from servers import Server
from volumes import run, small_disk

HIDDEN_STACK = """
        @contextlib.asynccontextmanager
        async def holding():
            async with contextlib.AsyncExitStack() as exits:
                yield await exits.enter_async_context(aio.lock(events.domain))
"""
SELF_WAITS = {
    "exit stack": """
        async def main():
            other = asyncio.ensure_future(asyncio.sleep(100))
            async with contextlib.AsyncExitStack() as exits:
                await exits.enter_async_context(aio.lock(events.domain))
                await aio.append(events, b"row")
    """,
    "hidden stack": HIDDEN_STACK + """
        async def main():
            other = asyncio.ensure_future(asyncio.sleep(100))
            async with holding():
                await aio.append(events, b"row")
    """,
    "hidden stack on a stack": HIDDEN_STACK + """
        async def main():
            other = asyncio.ensure_future(asyncio.sleep(100))
            async with contextlib.AsyncExitStack() as exits:
                await exits.enter_async_context(holding())
                await aio.append(events, b"row")
    """,
    "older task": """
        async def main():
            go = asyncio.Event()
            async def write():
                await go.wait()
                await aio.append(events, b"row")
            task = asyncio.ensure_future(write())
            async with aio.lock(events.domain):
                go.set()
                await task
    """,
}


@pytest.mark.parametrize("way", SELF_WAITS)
def test_asyncio_holder_waits_for_itself(scene, way):
    peer = Peer(scene, scene.region())
    peer.run("import asyncio, contextlib; from fablock import aio; events = table.column('events')")
    peer.run(SELF_WAITS[way])
    promised_outcome(peer.attempt("asyncio.run(main())", PATIENCE), "InvalidArgument", bug="hung")


@known_bug
def test_holder_waits_for_itself_through_second_table(scene):
    peer = Peer(scene, region := scene.region(), lease=600)
    peer.run(f"events = fablock.Table({region!r}, lease=600).column('events')")
    promised_outcome(peer.attempt("with table.lock('events'): events.append(b'row')", STUCK),
                     "InvalidArgument", bug="hung")


def test_handler_of_second_table_keeps_catalogue(scene):
    url = Link(scene, Server(scene, scene.region(domains=1024), "--memory").start(), 0.02).url
    grower = Peer(scene, url)
    grower.run(f"""
        import itertools, signal
        second, numbers, guard = fablock.Table({url!r}), itertools.count(), table.domain("index", 4096).lock()
        def handler(*_):
            second.column(f"n{{next(numbers)}}", 4096)
            signal.setitimer(signal.ITIMER_REAL, 0.02)
        signal.signal(signal.SIGALRM, handler)
    """)
    growing = """
        signal.setitimer(signal.ITIMER_REAL, 0.02)
        for size in itertools.count(8192, 64):
            guard.grow(size)
    """
    promised_outcome(grower.attempt(growing, 2 * STUCK), "InvalidArgument", bug="hung")


def test_read_all_aborts_on_memory_shortage(scene):
    url = Server(scene, scene.region(size="1G", domains=4), "--memory").start().url
    Peer(scene, url).run("for name in 'one', 'other': table.column(name, 200 << 20).append(bytes(150 << 20))")
    reader = scene.python("""
        import contextlib, resource
        table = fablock.Table(sys.argv[1])
        columns = [table.column("one"), table.column("other")]
        mapped = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
        resource.setrlimit(resource.RLIMIT_AS, (mapped + (120 << 20), resource.RLIM_INFINITY))
        with contextlib.suppress(MemoryError, fablock.Error):
            fablock.read_all(columns)
        os._exit(0)
    """, url)
    promised_outcome(reader.finish()[0], 0, bug=-signal.SIGABRT)


@pytest.mark.parametrize("has_called", [True, pytest.param(False, marks=known_bug(steady=False))])
@pytest.mark.parametrize("change", ["faulthandler.enable()", "signal.pthread_sigmask(0, [signal.SIGBUS])"],
                         ids=["handler", "blocked"])
def test_later_faulthandler_dies_of_sigbus(scene, change, has_called):
    region = scene.region()
    program = scene.python(f"""
        import contextlib, faulthandler
        events = fablock.Table(sys.argv[1]).column("events")
        {change}
        time.sleep(0.05)
        if {has_called}:
            events.append(b"row", 60)
        os.truncate(sys.argv[1], 4096)
        with contextlib.suppress(fablock.Error):
            events.append(b"row", 5)
        os._exit(0)
    """, region)
    promised_outcome(program.finish()[0], 0, bug=-signal.SIGBUS)


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_a_programs_own_sigbus_reaches_its_later_handler(scene, is_withdrawn):
    status, said = scene.python(f"""
        import faulthandler, mmap, tempfile
        events = fablock.Table(sys.argv[1]).column("events")
        faulthandler.enable()
        time.sleep(0.05)
        events.append(b"row")
        if {is_withdrawn}:
            faulthandler.disable()
        with tempfile.TemporaryFile() as file:
            file.truncate(4096)
            memory = mmap.mmap(file.fileno(), 4096)
            file.truncate(0)
            memory[0]
    """, scene.region()).finish()
    assert (status, said.count("Fatal Python error")) == (-signal.SIGBUS, 0 if is_withdrawn else 1)


def test_small_stack_crashes_over_tls(scene):
    secret = scene.folder / "secret"
    secret.touch(0o600)
    secret.write_text("a secret that is long enough for any server")
    url = Server(scene, scene.region(), "--memory", "--secret-file", secret).start().url
    promised_outcome(scene.start(scene.program("small_stack"), url, secret).finish()[0], 0,
                     bug=-signal.SIGSEGV)


@needs_root
def test_chroot_ends_table(scene):
    daemon = Peer(scene, region := scene.region()).holding("leader")
    (scene.folder / "empty").mkdir()
    daemon.run(f"os.chroot({str(scene.folder / 'empty')!r})")
    outcome = daemon.attempt("for _ in range(20): time.sleep(0.1), guard.append(b'row')")
    lost = "BadRegion", "Revoked", "UnknownOutcome"
    assert outcome in ("done", *lost)
    promised(outcome == "done", daemon.value)
    os.remove(region)
    assert daemon.attempt("while True: time.sleep(0.1), guard.append(b'row')") in lost


@needs_namespaces
@pytest.mark.parametrize("mapped", ["-1", pytest.param("file.fileno()", marks=known_bug(steady=False))],
                         ids=["memory", "file"])
def test_exec_on_direct_keeps_lock(scene, mapped):
    disk = small_disk(scene, "1M")
    run("mount", "-t", "ramfs", "none", disk)
    scene.callback(run, "umount", "--lazy", disk)
    region = scene.region("--fabric", "direct", name="disk/region", size="16M", domains=4, dead_after_ms=1000)
    scene.python("""
        guard = fablock.Table(sys.argv[1], lease=2).lock("job")
        code = ("import mmap, tempfile, time; file = tempfile.TemporaryFile(); file.truncate(4096); "
                f"memory = mmap.mmap({sys.argv[2]}, 4096); print('replaced'); time.sleep(600)")
        os.execv(sys.executable, [sys.executable, "-u", "-c", code])
    """, region, mapped).expect("replaced")
    seconds = None if mapped == "-1" else STUCK
    promised_outcome(Peer(scene, region, lease=60).attempt(f"table.lock('job', {seconds}).unlock()"),
                     bug="Timeout")


@pytest.mark.parametrize("words", [[0], [1], [0, 1]], ids=["request", "completion", "both"])
def test_damaged_revocation_keeps_dead_holders_lock(scene, words):
    region = scene.region(peers=4, dead_after_ms=1000)
    holder = Peer(scene, region, lease=2).holding("job")
    revocation = 4096 + (1024 + 3 * holder.seat) * 64  # By docs/fabric.md.
    holder.process.pause()
    for word in words:
        flip(region, revocation + 8 * word, 4)
    holder.process.end()
    other = Peer(scene, region, lease=60)
    outcome = other.attempt(f"table.lock('job', {STUCK}).unlock()")
    assert outcome in ("done", "Timeout", "Corrupt"), other.value
    promised(outcome == "done", other.value)


def damage_revocation(region, seat, rows):
    """For 4 seats. Each host has a line of requests, and then one of completions."""
    first = peek(region, 0, 1 << 16).index((0xA5 << 24).to_bytes(8, "little") * 4)  # Those pad a line.
    for row in rows:
        flip(region, first - first % 64 + 64 * row + 8 * seat, 4)


@pytest.mark.parametrize("rows", [[0], [1], [0, 1]], ids=["request", "completion", "both"])
def test_damaged_revocation_keeps_dead_holders_lock_on_direct(scene, rows):
    region = scene.region("--fabric", "direct", peers=4, dead_after_ms=1000)
    holder = Peer(scene, region, lease=2).holding("job")
    seat = holder.seat
    holder.process.pause()
    damage_revocation(region, seat, rows)
    holder.process.end()
    other = Peer(scene, region, lease=60)

    def is_granted():
        outcome = other.attempt(f"table.lock('job', {STUCK}).unlock()")
        promised(outcome in ("done", "Corrupt"), other.value)  # The latter lasts until the word is mended.
        return outcome == "done"

    promised(within(STUCK, is_granted), other.value)


@pytest.mark.parametrize("row", [2, pytest.param(3, marks=known_bug(steady=False))],
                         ids=["request", "completion"])
def test_damaged_revocation_of_an_idle_host_keeps_dead_holders_lock(scene, row):
    region = scene.region("--fabric", "direct", "--hosts", "alpha,beta", peers=4, dead_after_ms=1000)
    holder = Peer(scene, region, host="alpha", lease=60).holding("job")
    other, seat = Peer(scene, region, host="alpha", lease=60), holder.seat
    damage_revocation(region, seat, [row])
    holder.process.end()
    promised(within(PATIENCE if row == 2 else 2, lambda: other.can_lock("job")), other.value)
    for host in ["alpha", "beta"] * 4:  # A seat that stays closed keeps nobody from the others.
        other.run("table.close()")
        other = Peer(scene, region, host=host, lease=60)


def test_dead_table_says_it_carries_on(scene):
    url = Server(scene, scene.region(dead_after_ms=2000)).start().url
    worker = Peer(scene, url)
    worker.run("events = table.column('events'); events.append(b'first')")
    scene.fablock("restore", url)
    time.sleep(3)  # On a crowded machine the rejoin may still not have failed.
    worker.run("""
        try:
            events.append(b'second', timeout=30)
        except fablock.Error as error:
            said, transient = str(error), error.transient
    """)
    said, transient = worker.run("said, transient")
    promised("carries on" not in said and not (transient and "cannot rejoin" in said), said)


def test_with_many_locks_takes_quadratic_time(scene):
    peer = Peer(scene, scene.region("--profile", "free", domains=65536, peers=2, size="8G"))
    peer.run("""
        def processor_time_of_a_block(count):
            guards = table.lock_all([f"d{n}" for n in range(count)])
            began = time.thread_time()
            with guards:
                pass
            return time.thread_time() - began
        domains = table.domains([f"d{n}" for n in range(65536)])
    """)

    def processor_time(count):
        """Taking the locks is seconds of work, so its limit is in processor time too."""
        began = peer.run("time.thread_time()")
        assert peer.attempt(f"processor_time_of_a_block({count})", None) == "done", peer.value
        of_the_block = peer.value
        assert peer.run("time.thread_time()") - began < PATIENCE
        return of_the_block

    few, many = (min(processor_time(count) for _ in range(3)) for count in (4096, 65536))
    promised(many < 16 * 3 * few, f"16 times as many locks took {many / few:.0f} times as long")
