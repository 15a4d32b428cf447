"""Guards, handles and the end of a process."""
import os
import signal
import time

import pytest

from known import promised
from peers import Peer
from servers import Server
from test_wrapped_jobs import stop


def test_openssl_cleanup_loses_closing_rows(scene, monkeypatch):
    secret = scene.folder / "secret"
    secret.touch(mode=0o600)
    secret.write_text(os.urandom(24).hex())
    monkeypatch.setenv("FABLOCK_SECRET_FILE", str(secret))
    server = Server(scene, scene.region()).start()
    client = scene.start(scene.program("static_table"), server.url, 100)
    client.expect("open")
    server.process.end()
    client.say()
    client.expect("returning")
    time.sleep(0.3)  # So that it reconnects from inside its exit.
    server.start()
    ending = client.finish()
    promised(ending == (0, "") and scene.fablock("cat", server.url, "events") == "row\n" * 100, ending)


def test_inherited_receipts_close_childs_file(scene):
    daemon = scene.python("""
        table = fablock.Table(sys.argv[1])
        receipts = table.receipts()
        number = receipts.fileno()
        if os.fork() == 0:
            os.dup2(1, number)
            del receipts
            os.write(number, b"still open\\n")
            os._exit(0)
        os.wait()
    """, scene.region())
    promised((ending := daemon.finish()) == (0, "still open\n"), ending)


def test_direct_cloned_child_writes_late(scene):
    """A revoker kills the process that the seat names, so that must be the child and not its parent."""
    region = scene.region("--fabric", "direct")
    parent = scene.python("""
        import ctypes
        if ctypes.PyDLL(None)._Fork() == 0:
            guard = fablock.Table(sys.argv[1]).lock("job")
            print(os.getpid())
            input()
        print("the child ended by", os.wait()[1])
    """, region)
    child = int(parent.hear())
    holder = scene.domain(region, "job")["holder"]
    promised(holder["pid"] == child, f"{holder} is not process {child}")
    stop(child)  # One that sees the request first leaves its seat, and need not be killed.
    scene.fablock("revoke", region, holder["seat"])
    parent.expect(f"the child ended by {signal.SIGKILL:d}")


def test_a_cloned_child_cannot_use_its_parents_guard(scene):
    parent = scene.python("""
        import ctypes
        guard = fablock.Table(sys.argv[1]).lock("job")
        if ctypes.PyDLL(None)._Fork() == 0:
            try:
                guard.write(0, b"child")
            except fablock.Error as error:
                print(type(error).__name__)
            os._exit(0)
        os.wait()
    """, scene.region())
    assert parent.finish() == (0, "Forked\n")


def test_moved_guard_rows_land_late(scene):
    region = scene.region()
    leader = scene.python("""
        from concurrent.futures import ThreadPoolExecutor
        table = fablock.Table(sys.argv[1])
        plans = table.column("plans")
        guard = ThreadPoolExecutor().submit(table.lock, "leader").result()
        guard.write(0, b"leading")
        print(table.identity.seat)
        input()
        submission = plans.submit(b"old leader")
        print("submitted")
        try:
            submission.wait()
        except fablock.Revoked:
            print("refused")
    """, region)
    seat = leader.hear()
    blocker = scene.spawn("run", region, "plans", "--", "sh", "-c", "echo held; read line")
    blocker.expect("held")
    leader.say()
    leader.expect("submitted")
    scene.fablock("revoke", region, seat)
    blocker.say()
    promised(leader.hear() == "refused" and scene.fablock("cat", region, "plans") == "", "the row landed")


def leaves_dirty(scene, program, how):
    region = scene.region()
    ending = scene.start(scene.program(program), region, how).finish()
    promised(ending[0] is not None, "it never exits")
    assert ending[0] == 1, ending
    return scene.grant(region, "pair")[1]


@pytest.mark.parametrize("how", ["global", "local-static", "other-thread"])
def test_exit_under_static_guard_leaves_clean(scene, how):
    promised(leaves_dirty(scene, "cut_section", how), "the next owner was told clean")


def test_static_program_cancel_leaves_clean(scene):
    promised(leaves_dirty(scene, "static_cut_section", "cancelled"), "the next owner was told clean")


def test_exit_from_handler_keeps_locks(scene):
    assert leaves_dirty(scene, "cut_section", "signalled")


def test_append_all_waits_for_own_guard(scene):
    peer = Peer(scene, scene.region())
    outcome = peer.attempt("""
        a, b, c = map(table.column, "abc")
        with table.lock("a"):
            joint = threading.Thread(target=fablock.submit_all, args=([a, b], [b"joint", b"joint"]))
            joint.start(), joint.join()
            b.submit(b"mine")
            fablock.append_all([b, c], [b"late", b"late"])
    """)
    promised(outcome == "InvalidArgument", outcome)


@pytest.mark.parametrize("how", ["thread-local", "watchdog", "watched-vector"])
def test_exit_leaves_late_guard_clean(scene, how):
    promised(leaves_dirty(scene, "cut_section", how), "the next owner was told clean")


def test_last_thread_never_ends_process(scene):
    ending = scene.start(scene.program("last_rows"), scene.region(), "last-thread").finish()
    promised(ending == (0, ""), ending)


def test_exit_handlers_rows_vanish(scene):
    region = scene.region()
    program = scene.start(scene.program("last_rows"), region, "from-handler")
    program.expect("in the handler")
    blocker = Peer(scene, region).holding("events")
    program.say()
    program.expect("submitted")
    time.sleep(0.2)  # For an exit that does not wait.
    blocker.run("guard.unlock()")
    assert program.finish() == (0, "")
    promised(scene.fablock("cat", region, "events") == "rr", "the handler's row is missing")


def test_second_table_passes_dead_guard(scene):
    """A thread that keeps a dead guard cannot append, whichever of its process's tables it uses."""
    region = scene.region()
    leader = Peer(scene, region).holding("leader")
    leader.run(f"plans = fablock.Table({str(region)!r}).column('plans')")
    scene.fablock("revoke", region, leader.seat)
    Peer(scene, region).holding("leader")
    assert leader.attempt("guard.check()") == "Revoked"
    promised(leader.attempt("plans.append(b'old leader')") == "Revoked", "the row landed")
