"""Signals, forks, threads and exits."""

import asyncio
import contextlib
import ctypes
import itertools
import json
import multiprocessing
import os
import signal
import subprocess
import sys
import threading
import time

import fablock
import pytest
from conftest import PATIENCE, eventually, is_dirty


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
            try:
                threading.Timer(0.3, os.kill, [os.getpid(), signal.SIGINT]).start()
                table.{wait}
            except KeyboardInterrupt:
                print("interrupted", flush=True)
            sys.stdin.read()
        """)
        assert waiter.stdout.readline() == "interrupted\n"
    assert not is_dirty(table, "a") and not is_dirty(table, "b")
    assert len(table.column("a").read()) == 0


def test_a_signal_ends_a_wait_behind_a_thread_of_the_same_peer(table, on_alarm):
    held = table.lock("a")
    with pytest.raises(Alarm):
        on_alarm(ring)
        table.lock("a")
    held.unlock()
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
def test_a_signal_ends_a_guards_wait_for_a_paused_server_but_not_the_life(table, server, on_alarm, call):
    life = table.identity
    with pytest.raises(Alarm), table.lock("a") as guard:
        server.process.send_signal(signal.SIGSTOP)
        os.waitpid(server.process.pid, os.WUNTRACED)
        on_alarm(ring)
        call(guard)
    server.process.send_signal(signal.SIGCONT)
    assert is_dirty(table, "a")
    assert table.identity == life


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


def test_a_waiter_keeps_its_place_while_no_signal_comes(region, table):
    epochs = {}

    def queued_threads():
        status = json.loads(subprocess.check_output(["fablock", "status", "--json", region]))
        return sum(peer["queued_threads"] for peer in status["peers"])

    def wait(who):
        with table.lock("a", timeout=PATIENCE) as guard:
            epochs[who] = guard.epoch

    def hold_while_both_queue():
        with table.lock("a"):
            holding.set()
            eventually(lambda: queued_threads() == 1)
            time.sleep(0.3)
            later.start()
            later.join(0.3)

    holding = threading.Event()
    later = threading.Thread(target=wait, args=["later"])
    threading.Thread(target=hold_while_both_queue).start()
    holding.wait()
    wait("first")
    later.join()
    assert epochs["first"] < epochs["later"]


def test_a_timer_does_not_starve_a_waiter(table, child):
    # Each of three threads holds the domain for longer than a waiter's first patience with signals.
    hogs = child("""
        def hog():
            while True:
                with table.lock("a"):
                    time.sleep(0.1)
        for _ in range(3):
            threading.Thread(target=hog, daemon=True).start()
        print(flush=True)
        sys.stdin.read()
    """)
    hogs.stdout.readline()
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
    try:
        table.lock("a", timeout=PATIENCE).unlock()
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)


@pytest.mark.parametrize("locks", [False, True])
def test_a_handler_may_append_to_the_column_that_its_thread_waits_for(table, other, on_alarm, locks):
    def append(row):
        if not locks:
            return table.column("a").append(row, PATIENCE)
        with table.lock("a", PATIENCE) as guard:
            guard.append(row)

    held = other.lock("a")
    on_alarm(lambda: (held.unlock(), append(b"handler")))
    append(b"waiter")
    assert [bytes(row) for row in table.column("a").read()] == [b"handler", b"waiter"]


def test_an_event_loop_hears_of_a_signal_that_came_during_a_wait(table, other):
    async def main():
        heard = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGALRM, heard.set)
        signal.setitimer(signal.ITIMER_REAL, 0.05)
        with other.lock("a"), pytest.raises(fablock.Timeout):
            table.lock("a", timeout=0.5)
        await asyncio.wait_for(heard.wait(), PATIENCE)

    asyncio.run(main())


def test_a_signal_just_before_the_timeout_is_not_lost(table, other):
    signal.signal(signal.SIGALRM, lambda *_: ring())
    with other.lock("a"), pytest.raises(Alarm):
        signal.setitimer(signal.ITIMER_REAL, 0.02)
        with contextlib.suppress(fablock.Timeout):
            table.lock("a", timeout=0.04)
        time.sleep(PATIENCE)


@pytest.mark.parametrize("lock", [lambda table: table.lock("a"), lambda table: table.lock_all(["a", "b"])])
def test_an_interrupt_at_any_line_of_the_module_leaves_nothing_held(table, other, lock):
    def interrupt(frame, event, _):
        if "fablock" in frame.f_globals["__name__"] and next(steps) == chosen:
            raise Alarm
        return interrupt

    for chosen in itertools.count():
        steps = itertools.count()
        sys.settrace(interrupt)
        try:
            with lock(table):
                pass
            break
        except Alarm:  # Its traceback keeps the frames alive.
            assert [other.lock(name, PATIENCE).unlock() for name in "ab"]
        finally:
            sys.settrace(None)
    assert chosen > 3


@pytest.mark.parametrize("in_main_thread", [False, True])
def test_a_waiting_append_does_not_need_the_interpreters_lock(table, child, in_main_thread):
    column = table.column("a")
    with table.lock("a"):
        hog = child(f"""
            import ctypes
            column = table.column("a")
            def append():
                column.append(b"theirs")
            def keep_the_lock():
                time.sleep(0.3)
                ctypes.PyDLL(None).write(1, b"\\n", 1)
                ctypes.PyDLL(None).getchar()
            here, there = (append, keep_the_lock) if {in_main_thread} else (keep_the_lock, append)
            threading.Thread(target=there).start()
            here()
        """)
        hog.stdout.readline()
        time.sleep(0.2)
    column.append(b"mine", PATIENCE)
    assert hog.communicate("\n", timeout=PATIENCE) == ("", None)


def test_a_grant_that_comes_with_the_interruption_goes_back_clean(table, other, on_alarm):
    held = other.lock("a")
    with pytest.raises(Alarm):
        on_alarm(lambda: (held.unlock(), ring()))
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
            pool.apply(append_from_a_worker, (region, bytes(table.domain("a").size - 64)))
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


@pytest.mark.parametrize("daemon", ["column.append, args=[b'x']", "column.domain.lock"])
def test_a_last_append_at_exit_gets_past_a_daemon_thread_that_was_waiting(table, child, daemon):
    with table.lock("a"):
        program = child(f"""
            class Journal:
                def __del__(self, column=table.column("a"), write=os.write):
                    write(1, b"\\n")
                    column.append(b"goodbye")
            journal = Journal()
            column = table.column("a")
            threading.Thread(target={daemon}, daemon=True).start()
            time.sleep(0.2)
        """)
        program.stdout.readline()
    assert program.communicate(timeout=PATIENCE) == ("", None)
    assert bytes(table.column("a").read()[-1]) == b"goodbye"


def test_an_exiting_interpreter_does_not_wait_for_ever(table, child):
    with table.lock("a"):
        program = child("""
            class Journal:
                def __del__(self, column=table.column("a")):
                    column.append(b"goodbye")
            journal = Journal()
        """)
        assert "Timeout" in program.communicate(timeout=PATIENCE)[0]


def test_nothing_that_python_allows_ends_the_interpreter(child):
    program = child("""
        import contextlib, copy, pickle
        column = table.column("a")
        things = [table, table._peer, column, column.domain, column.append(b"x"), column.read()]
        things.append(table.lock("b"))
        for thing in things:
            kind = type(thing)
            abuses = [lambda way=way: pickle.loads(pickle.dumps(thing, way)) for way in range(6)]
            abuses += [lambda: copy.deepcopy(thing), lambda: memoryview(kind.__new__(kind))]
            abuses.append(lambda: setattr(thing, "__class__", fablock.Rows))
            for member in vars(kind).values():
                method = member.fget if isinstance(member, property) else member
                abuses += [lambda m=method: m(None), lambda m=method: m(kind.__new__(kind))]
            for abuse in abuses:
                with contextlib.suppress(Exception):
                    abuse()
            assert type(thing) is kind
    """)
    assert program.communicate(timeout=PATIENCE) == ("", None)
    assert program.returncode == 0
