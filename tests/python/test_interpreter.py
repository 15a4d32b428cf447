"""Signals, forks, threads and exits."""

import ctypes
import multiprocessing
import os
import signal
import threading

import fablock
import pytest
from conftest import PATIENCE, is_dirty


class Alarm(Exception):
    pass


@pytest.fixture
def on_alarm():
    """Has a handler run in 0.3 s."""
    def start(handler):
        signal.signal(signal.SIGALRM, lambda *_: handler())
        signal.setitimer(signal.ITIMER_REAL, 0.3)

    yield start
    signal.setitimer(signal.ITIMER_REAL, 0)


def ring():
    raise Alarm


@pytest.mark.parametrize("wait", [
    "lock('a')", "lock_all(['b', 'a'])", "column('a').append(b'x')", "remove('a')",
])
def test_ctrl_c_ends_a_wait_and_leaves_no_claim(table, child, wait):
    with table.lock("a"):
        waiter = child(f"""
            threading.Timer(0.3, os.kill, [os.getpid(), signal.SIGINT]).start()
            try:
                table.{wait}
            except KeyboardInterrupt:
                print("interrupted", flush=True)
            sys.stdin.read()
        """)
        assert waiter.stdout.readline() == "interrupted\n"
    assert not is_dirty(table, "a") and not is_dirty(table, "b")
    assert len(table.column("a").read()) == 0


def test_a_signal_ends_a_wait_behind_a_thread_of_the_same_peer(table, on_alarm):
    with table.lock("a"), pytest.raises(Alarm):
        on_alarm(ring)
        table.lock("a")
    assert not is_dirty(table, "a")


@pytest.mark.parametrize("region", ["tcp"], indirect=True)
def test_a_signal_ends_a_wait_for_a_paused_server(table, server, on_alarm):
    table.lock("a").unlock()
    server.process.send_signal(signal.SIGSTOP)
    os.waitpid(server.process.pid, os.WUNTRACED)
    with pytest.raises(Alarm):
        on_alarm(ring)
        table.lock("a")
    server.process.send_signal(signal.SIGCONT)
    assert not is_dirty(table, "a")


@pytest.mark.parametrize("region", ["tcp"], indirect=True)
@pytest.mark.parametrize("call", [lambda guard: guard.write(0, b"x"), lambda guard: guard.read(0, 1)])
def test_a_signal_ends_a_guards_wait_for_a_paused_server_and_with_it_the_life(table, server, on_alarm, call):
    life = table.identity
    with pytest.raises(Alarm), table.lock("a") as guard:
        server.process.send_signal(signal.SIGSTOP)
        os.waitpid(server.process.pid, os.WUNTRACED)
        on_alarm(ring)
        call(guard)
    server.process.send_signal(signal.SIGCONT)
    assert is_dirty(table, "a")
    assert table.identity != life


@pytest.mark.parametrize("region", ["tcp"], indirect=True)
def test_other_threads_run_while_a_dropped_guard_waits_for_a_paused_server(table, child, server):
    dropper = child(f"""
        guards = [table.lock("a")]
        def resume_the_server():
            while guards:
                time.sleep(0.001)
            os.kill({server.process.pid}, signal.SIGCONT)
        threading.Thread(target=resume_the_server).start()
        print("holding", flush=True)
        input()
        guards.clear()
        print("dropped", flush=True)
    """)
    assert dropper.stdout.readline() == "holding\n"
    server.process.send_signal(signal.SIGSTOP)
    os.waitpid(server.process.pid, os.WUNTRACED)
    assert dropper.communicate("\n", timeout=PATIENCE)[0] == "dropped\n"
    assert is_dirty(table, "a")


def test_a_waiter_keeps_its_place_while_a_handler_runs(table, on_alarm):
    epochs = {}

    def wait(who):
        with table.lock("a", timeout=PATIENCE) as guard:
            epochs[who] = guard.epoch

    def queue_another_then_release():
        later.start()
        later.join(0.3)
        held.unlock()

    held = table.lock("a")
    later = threading.Thread(target=wait, args=["later"])
    on_alarm(queue_another_then_release)
    wait("first")
    later.join()
    assert epochs["first"] < epochs["later"]


def test_a_grant_that_comes_with_the_interruption_goes_back_clean(table, other, on_alarm):
    held = other.lock("a")
    on_alarm(lambda: (held.unlock(), ring()))
    with pytest.raises(Alarm):
        table.lock("a")
    assert not is_dirty(other, "a")


@pytest.mark.parametrize("dead_after", [1])
def test_a_busy_interpreter_is_not_declared_dead(table, child):
    with table.lock("a") as guard:
        watcher = child("print('watching', flush=True); sys.stdin.read()")
        watcher.stdout.readline()
        ctypes.PyDLL(None).sleep(3)  # A PyDLL keeps the interpreter's lock during the call.
        guard.check()


def test_the_next_owner_after_a_killed_one_is_told(table, child):
    holder = child("guard = table.lock('a'); print('held', flush=True); sys.stdin.read()")
    holder.stdout.readline()
    holder.kill()
    assert is_dirty(table, "a")


@pytest.mark.parametrize("ending", ["pass", "sys.exit(0)"])
def test_a_forked_child_can_neither_use_nor_release_the_lock(table, child, ending):
    parent = child(f"""
        with table.lock("a") as guard:
            if os.fork() == 0:
                try:
                    guard.write(0, b"x")
                except fablock.errors.Forked:
                    print("refused", flush=True)
                {ending}
            else:
                print(os.wait()[1], flush=True)
                sys.stdin.read()
    """)
    assert [parent.stdout.readline() for _ in range(2)] == ["refused\n", "0\n"]
    with pytest.raises(fablock.Busy):
        table.try_lock("a")


def append_from_a_worker(region, row):
    fablock.Table(region).column("a").append(row)


def test_forked_workers_open_the_table_anew_and_their_errors_come_back(table, region):
    with multiprocessing.get_context("fork").Pool(2) as pool:
        pool.starmap(append_from_a_worker, [(region, b"x"), (region, b"y")])
        with pytest.raises(fablock.errors.ColumnFull):
            pool.apply(append_from_a_worker, (region, bytes(table.domain("a").size)))
    assert sorted(bytes(table.column("a").read())) == list(b"xy")


def test_the_interpreter_exits_quietly_while_daemon_threads_wait_and_lock(table, child):
    with table.lock("a"):
        program = child("""
            def lock_for_ever():
                while True:
                    table.lock("c").unlock()

            guard = table.lock("b")
            threading.Thread(target=table.lock, args=["a"], daemon=True).start()
            threading.Thread(target=lock_for_ever, daemon=True).start()
            time.sleep(0.2)
        """)
        assert program.communicate(timeout=PATIENCE) == ("", None)
        assert program.returncode == 0
    assert is_dirty(table, "b")
