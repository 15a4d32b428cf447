"""On `direct`, a dead or silent holder is fenced, and a healthy one is not."""
import fcntl
import os
import pathlib
import signal
import textwrap

import pytest

from known import known_bug, needs_namespaces, promised
from peers import CONTAINER, STUCK, Peer
from scene import PATIENCE, eventually, within
from volumes import Overlay

PTRACE_ATTACH = 16
on_either = pytest.mark.parametrize("overlaid", [False, pytest.param(True, marks=needs_namespaces)],
                                    ids=["plain", "overlay"])


def direct(scene, *options, **shape):
    return scene.region("--fabric", "direct", *options, **shape)


def direct_on(scene, overlaid):
    if overlaid:
        Overlay(scene)
    return direct(scene, name="overlay/region" if overlaid else "region")


def test_direct_fence_needs_stderr(scene):
    """The fence command runs in a program that has closed its standard error."""
    region = direct(scene, "--hosts", "alpha,beta")
    Peer(scene, region, host="beta", lease=0.5).holding("orders").process.end()
    survivor = Peer(scene)
    survivor.run("os.close(2)")
    survivor.run(f"table = fablock.Table({region!r}, host='alpha', lease=120, fence_command='true')")
    promised(survivor.can_lock("orders", PATIENCE / 2), survivor.value)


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
    promised(survivor.hear() == "granted", "the paused holder keeps its lock")


def first_process(container):
    return int(pathlib.Path(f"/proc/{container.pid}/task/{container.pid}/children").read_text())


@needs_namespaces
@on_either
def test_direct_paused_container_is_not_taken_for_dead(scene, overlaid):
    """A peer that another namespace cannot kill keeps its locks, and its host's name, while it can store."""
    region = direct_on(scene, overlaid)
    holder = first_process(Peer(scene, region, inside=CONTAINER, lease=0.1).holding("orders").process)
    os.kill(holder, signal.SIGSTOP)
    eventually(lambda: ") T " in pathlib.Path(f"/proc/{holder}/stat").read_text())
    assert Peer(scene).attempt(f"fablock.Table({region!r})") == "InvalidArgument"
    assert scene.attempt("revoke", "-w", 0.5, "--pid", 1, region)[0] == 75


def kill_a_container(scene, region):
    container = Peer(scene, region, inside=CONTAINER, lease=2).holding("orders").process
    # A new namespace might otherwise get the same number.
    scene.enter_context(open(f"/proc/{container.pid}/ns/pid_for_children"))
    os.kill(first_process(container), signal.SIGKILL)
    container.wait()


@needs_namespaces
@on_either
def test_direct_container_restart_locked_out(scene, overlaid):
    """A container that is killed and started again gets a seat, and its old lock."""
    kill_a_container(scene, region := direct_on(scene, overlaid))
    restarted = Peer(scene, inside=CONTAINER)
    outcome = restarted.attempt(f"table = fablock.Table({region!r}, join_timeout={PATIENCE / 2})")
    promised(outcome == "done" and restarted.can_lock("orders", PATIENCE / 2), restarted.value)


@known_bug
@needs_namespaces
def test_direct_container_restart_on_a_new_mount_locked_out(scene):
    """The same, if the overlay has been mounted again under another device's number."""
    overlay = Overlay(scene)
    kill_a_container(scene, region := direct(scene, name="overlay/region"))
    overlay.remount()
    restarted = Peer(scene, inside=CONTAINER)
    outcome = restarted.attempt(f"fablock.Table({region!r}, join_timeout={STUCK})")
    assert outcome == "done" or "could not fence it" in str(restarted.value), (outcome, restarted.value)
    promised(outcome == "done", restarted.value)


def test_direct_debugged_holder_keeps_lock(scene):
    """The lock of a holder that a debugger has stopped is reclaimed, while the debugger sits idle."""
    region = direct(scene)
    survivor, holder = Peer(scene, region), Peer(scene, region, lease=1).holding("orders")
    debugger = Peer(scene)
    threads = list(map(int, os.listdir(f"/proc/{holder.process.pid}/task")))
    debugger.run("import ctypes")
    if any(debugger.run(f"ctypes.CDLL(None).ptrace({PTRACE_ATTACH}, {one}, None, None)") for one in threads):
        pytest.skip("needs the right to trace a process")
    promised(survivor.can_lock("orders", PATIENCE / 2), survivor.value)


def test_direct_exec_keeps_lock(scene):
    """A holder that becomes another program loses its lock, even if that one writes shared memory."""
    region = direct(scene)
    holder = Peer(scene, region, lease=1).holding("orders")
    successor = "import mmap; page = mmap.mmap(-1, 4096); print('mapped', flush=True); input()"
    holder.begin(f"os.execv(sys.executable, [sys.executable, '-c', {successor!r}])").process.expect("mapped")
    survivor = Peer(scene, region)
    promised(survivor.can_lock("orders", PATIENCE / 2), survivor.value)
    assert holder.process.poll() is None


@on_either
def test_direct_reexec_killed_for_old_life(scene, overlaid):
    """A program that execs itself and joins again is not killed by a neighbour that revokes its old life."""
    region = direct_on(scene, overlaid)
    fcntl.lockf(scene.enter_context(open(region, "rb")), fcntl.LOCK_SH)  # As if the old presence lingered.
    neighbour, daemon = Peer(scene, region, lease=120), Peer(scene, region, lease=120).holding("orders")
    successor = f"import fablock; table = fablock.Table({region!r}); print('joined', flush=True); input()"
    neighbour.process.pause()
    daemon.begin(f"os.execv(sys.executable, [sys.executable, '-c', {successor!r}])").process.expect("joined")
    neighbour.process.resume()
    assert neighbour.can_lock("orders", PATIENCE / 2)
    ending = daemon.process.finish(stdin=b"\n")
    promised(ending[0] == 0, ending)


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


def test_direct_close_waits_for_other_region(scene):
    """Closing a table does not wait for writes to another region, from a seat of the same number."""
    busy, idle = (direct(scene, name=name, peers=2, domains=8) for name in ("busy", "idle"))
    peer = Peer(scene, busy)
    peer.run(writing(6) + "time.sleep(1)")
    closings = peer.attempt(f"for _ in range(40): fablock.Table({idle!r}).close()")
    promised(closings == "done", "the idle tables do not close")


def test_direct_large_crash_fences_host(scene):
    """A large worker is revoked before its memory is freed, which takes longer than its host is given."""
    region = direct(scene)
    survivor = Peer(scene, region)

    def is_revoked_before_its_exit():
        worker = Peer(scene)
        # One file, mapped many times, is as slow to unmap as 12 GiB.
        worker.run("""
            import mmap
            file = os.memfd_create('pages')
            os.ftruncate(file, 16 << 20)
            maps = [mmap.mmap(file, 0, mmap.MAP_SHARED | mmap.MAP_POPULATE) for _ in range(768)]
        """)
        worker.run(f"table = fablock.Table({region!r}); time.sleep(0.3)")
        worker.holding("orders").process.kill()
        assert survivor.can_lock("orders", PATIENCE / 2)
        early = worker.process.poll() is None
        worker.process.wait()
        return early

    promised(within(PATIENCE, is_revoked_before_its_exit), "the revocation waits for the kernel's report")
