"""On `direct`, a dead or silent holder is fenced, and a healthy one is not."""
import os
import textwrap

import pytest

from known import known_bug, needs_namespaces, promised
from peers import CONTAINER, STUCK, Peer
from scene import within

PTRACE_ATTACH = 16


def direct(scene, *options, **shape):
    return scene.region("--fabric", "direct", *options, **shape)


@known_bug
def test_direct_fence_needs_stderr(scene):
    """The fence command runs in a program that has closed its standard error."""
    region = direct(scene, "--hosts", "alpha,beta", dead_after_ms=500)
    Peer(scene, region, host="beta").holding("orders").process.end()
    survivor = Peer(scene)
    survivor.run("os.close(2)")
    survivor.run(f"table = fablock.Table({region!r}, host='alpha', lease=120, fence_command='true')")
    promised(survivor.can_lock("orders"), survivor.value)


@known_bug
def test_direct_no_fence_after_main_thread_ends(scene):
    """A program goes on fencing silent neighbours after its main thread has called pthread_exit()."""
    region = direct(scene)
    survivor = scene.python("""
        import ctypes, pathlib

        def take_over():
            while ") Z " not in pathlib.Path("/proc/self/stat").read_text():
                time.sleep(0.01)
            print("alone")
            input()
            table.lock("orders")
            print("granted")

        table = fablock.Table(sys.argv[1])
        threading.Thread(target=take_over).start()
        ctypes.CDLL(None).pthread_exit(None)
    """, region)
    survivor.expect("alone")
    Peer(scene, region, lease=1).holding("orders").process.pause()
    survivor.say()
    promised(survivor.hear(STUCK) == "granted", "the paused holder keeps its lock")


@known_bug
@needs_namespaces
def test_direct_container_restart_locked_out(scene):
    """A container that is killed and started again gets a seat, and its old lock."""
    region = direct(scene, dead_after_ms=1000)
    container = Peer(scene, region, inside=CONTAINER).holding("orders").process
    # A new namespace might otherwise get the same number.
    scene.enter_context(open(f"/proc/{container.pid}/ns/pid_for_children"))
    container.end()
    restarted = Peer(scene, inside=CONTAINER)
    outcome = restarted.attempt(f"table = fablock.Table({region!r}, join_timeout={STUCK})")
    promised(outcome == "done" and restarted.can_lock("orders"), restarted.value)


@known_bug(steady=False)
def test_direct_debugged_holder_keeps_lock(scene):
    """The lock of a holder that a debugger has stopped is reclaimed, while the debugger sits idle."""
    region = direct(scene)
    survivor, holder = Peer(scene, region), Peer(scene, region, lease=1).holding("orders")
    debugger = Peer(scene)
    threads = list(map(int, os.listdir(f"/proc/{holder.process.pid}/task")))
    debugger.run("import ctypes")
    if any(debugger.run(f"ctypes.CDLL(None).ptrace({PTRACE_ATTACH}, {one}, None, None)") for one in threads):
        pytest.skip("needs the right to trace a process")
    promised(survivor.can_lock("orders"), survivor.value)


def writing(threads):
    """An order that starts threads, each of which rewrites a domain of its own for ever."""
    return textwrap.dedent(f"""
        def write(guard):
            while True:
                guard.write(0, data)

        data = bytes(16 << 20)
        for guard in [table.domain(f'part{{number}}', len(data)).lock() for number in range({threads})]:
            threading.Thread(target=write, args=(guard,), daemon=True).start()
    """)


@known_bug(steady=False)
def test_direct_writers_starve_heartbeat(scene):
    """A peer goes on beating while 24 of its threads write."""
    region = direct(scene, domains=32, size="1G")
    Peer(scene, region)
    processors = ",".join(map(str, sorted(os.sched_getaffinity(0))[:3]))
    writer = Peer(scene, region, inside=("taskset", "--cpu-list", processors), lease=0.5)
    writer.begin(writing(24) + "time.sleep(10)")
    promised((outcome := writer.outcome()) == "done", outcome)


@known_bug(steady=False)
def test_direct_close_waits_for_other_region(scene):
    """Closing a table does not wait for writes to another region, from a seat of the same number."""
    busy, idle = (direct(scene, name=name, peers=2, domains=8) for name in ("busy", "idle"))
    peer = Peer(scene, busy)
    peer.run(writing(6) + "time.sleep(1)")
    closings = peer.attempt(f"for _ in range(40): fablock.Table({idle!r}).close()", 2 * STUCK)
    promised(closings == "done", "the idle tables do not close")


@known_bug(steady=False)
def test_direct_large_crash_fences_host(scene):
    """A host with a live peer is not fenced while its kernel takes a large worker's memory back."""
    region, fenced = direct(scene, "--hosts", "alpha,beta", dead_after_ms=1000), scene.folder / "fenced"
    Peer(scene, region, host="beta", lease=30)
    Peer(scene, region, host="alpha", fence_command=f"touch {fenced}; false")
    worker = Peer(scene)
    # One file, mapped many times, is as slow to unmap as 12 GiB.
    worker.run("""
        import mmap
        file = os.memfd_create('pages')
        os.ftruncate(file, 16 << 20)
        maps = [mmap.mmap(file, 0, mmap.MAP_SHARED | mmap.MAP_POPULATE) for _ in range(768)]
    """)
    worker.run(f"table = fablock.Table({region!r}, host='beta', lease=0.1); time.sleep(0.3)")
    assert not fenced.exists()
    worker.holding("orders").process.end()
    promised(not within(1, fenced.exists), "the fence command ran against a working host")
