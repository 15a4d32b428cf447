"""Where C, C++ and Python meet their runtimes."""
import time

import pytest

from known import promised
from peers import Peer
from servers import Server


@pytest.mark.parametrize("served", [False, True])
def test_cancelled_waiter_costs_peers_locks(scene, served):
    region = Server(scene, scene.region()).start().url if served else scene.region()
    Peer(scene, region).holding("held")
    said = scene.start(scene.program("pending_cancel"), region).hear()
    promised(said == "finished, still leading", said)


def test_truncating_tails_splits_joint_row(scene):
    region = Server(scene, scene.region()).start("--memory").url
    writer = Peer(scene, region)
    writer.run("columns = [table.column('names'), table.column('prices')]")
    writer.begin("while True: fablock.append_all(columns, [b'pen', b'3'])")
    said = scene.start(scene.program("empty_both"), region, 50).hear()
    promised(said == "paired", said)
    assert writer.outcome(0) == "hung", "the writer has stopped"


def test_loss_callback_starts_after_unlock(scene):
    region = scene.region()
    leader = Peer(scene, region)
    leader.run("""
        import ctypes, struct
        guard, events = table.lock("leader"), []
        guard.on_loss(lambda error: events.append("callback"))
        lost = struct.pack("ihh", guard.loss_fileno(), 1, 0)
        sys.setswitchinterval(1000)
    """)
    seat = leader.seat
    leader.begin("""
        print(json.dumps(["waiting", 0, 0, 0]), flush=True)
        ctypes.PyDLL(None).poll(ctypes.create_string_buffer(lost), 1, 60_000)  # It keeps the interpreter.
        ctypes.PyDLL(None).usleep(100_000)
        try:
            guard.unlock()
        except fablock.Revoked:
            events.append("unlocked")
        for thread in set(threading.enumerate()) - {threading.current_thread()}:
            thread.join()
    """)
    assert leader.outcome() == "waiting"
    scene.fablock("revoke", region, seat)
    assert leader.outcome() == "done"
    promised(leader.run("events")[-1] == "unlocked", leader.value)


@pytest.mark.parametrize("commit", ["guard.append(b'')", "fablock.Transaction().append(guard, b'').commit()"])
def test_failed_append_unfences_deposed_thread(scene, commit):
    region = scene.region()
    leader = Peer(scene, region).holding("journal")
    leader.run("plans = table.column('plans')")
    scene.fablock("revoke", region, leader.seat)
    scene.fablock("append", region, "plans", stdin="the next leader's")
    leader.run(f"""
        try:
            {commit}
        except (fablock.UnknownOutcome, fablock.Revoked) as error:
            token = getattr(error, "token", None)
    """)
    outcomes = [leader.attempt("fablock.truncate_all([plans])") for _ in range(3)]
    promised(outcomes == ["Revoked"] * 3, outcomes)
    assert leader.run("token and table.settle(token, 30)") in (None, False)
    assert leader.attempt("guard.unlock()") == "Revoked"
    assert scene.fablock("cat", region, "plans") == "the next leader's"


@pytest.mark.parametrize("call", ["epoch", "dirty", "consistent", "inconsistent"])
def test_c_guards_epoch_leaves_thread_unfenced(scene, call):
    region = scene.region()
    leader = scene.start(scene.program("handed_guard"), region, call)
    leader.expect("leading")
    scene.fablock("revoke", "--pid", leader.pid, region)
    scene.grant(region, "office")
    scene.fablock("append", region, "plans", stdin="new;")
    assert leader.finish(stdin=b"\n")[0] == 0
    promised(scene.fablock("cat", region, "plans") == "new;", "the deposed leader's row landed")


def test_settle_refused_after_revoked_append(scene):
    region = scene.region()
    leader = Peer(scene, region).holding("journal")
    leader.run("guard.__enter__()")
    scene.fablock("revoke", region, leader.seat)
    outcome = leader.attempt("""
        try:
            guard.append(b"plan")
        except fablock.UnknownOutcome as unknown:
            assert not table.settle(unknown.token, 30)
    """)
    promised(outcome in ("done", "Revoked"), leader.value)


def test_loss_callbacks_unlock_crashes_owner(scene):
    region = scene.region()
    leader = scene.start(scene.program("late_callback"), region)
    scene.fablock("revoke", region, leader.hear())
    said = leader.hear()
    promised(said == "second, revoked", said)


@pytest.mark.parametrize("ending", ["process", "thread"])
def test_exit_handler_escapes_dead_guard(scene, ending):
    region = scene.region()
    leader = scene.start(scene.program("deposed_exit"), region, ending)
    scene.fablock("revoke", region, leader.hear())
    said = leader.hear()
    promised(said == "revoked" and scene.fablock("cat", region, "plans") == "", said)


@pytest.mark.parametrize("last", ["table.close()", "table.close(); del domain; held.lock()"])
def test_ctrl_c_waits_for_last_look(scene, last):
    """The look ends in the holder's revocation, unless the signal cuts it short."""
    def is_cut_short(number):
        region = scene.region(name=f"region{number}", dead_after_ms=1000)
        holder = Peer(scene, region).holding("leader")
        holder.process.pause()
        for pause, alarm in (0, 0), (1.5, 0.2):
            time.sleep(pause)
            scene.python(f"""
                import contextlib, fablock, os, signal, sys
                table = fablock.Table(sys.argv[1])
                domain = table.domain("leader") if "del" in {last!r} else None
                with contextlib.suppress(fablock.Error):
                    table.try_lock("leader")
                held = fablock.Table(sys.argv[1]).domain("leader")
                signal.signal(signal.SIGALRM, signal.default_int_handler)
                try:
                    signal.setitimer(signal.ITIMER_REAL, {alarm})
                    {last if alarm else "table.close()"}
                except KeyboardInterrupt:
                    os._exit(0)
            """, region).finish()
        holder.process.resume()
        return holder.attempt("guard.check()") == "done"

    # On a crowded machine a visitor may stay for long enough to revoke the holder in the ordinary way.
    promised(any(map(is_cut_short, range(8))), "the close ran to its end")
