"""A change is bound to the guards of the moment when its call was made, however they are lost afterwards."""
import signal

import pytest

from known import promised
from links import serve_stripes
from peers import Peer
from scene import eventually
from servers import Server, url_of


def depose(scene, region, leader):
    scene.fablock("revoke", region, leader.seat)
    return Peer(scene, region).holding("leader")


def served(scene):
    server = Server(scene, scene.region()).start()
    leader = Peer(scene, server.url)
    leader.run("plans = table.column('plans'); plans.append(b'first')")
    return server, leader


def while_silent(server, peer, code):
    server.process.pause()
    outcome = peer.attempt(code)
    server.process.resume()
    return outcome


def test_guard_released_under_its_caller_still_fences(scene):
    server, leader = served(scene)
    leader.holding("leader").run("guard.write_all([(0, b'x' * 64)])")
    assert while_silent(server, leader, "guard.write_all([(0, b'y' * 64)])") == "Unavailable"
    Peer(scene, server.url).holding("leader")
    leader.run("other = table.lock('other')")
    for change in "plans.append(b'old')", "plans.submit(b'old').wait()", "other.write(0, b'old')":
        promised(leader.attempt(change) == "Revoked", change)
    leader.attempt("guard.unlock()")
    leader.run("other.write(0, b'free'); plans.append(b'free')")  # The life and its other lock have gone on.
    assert scene.fablock("cat", server.url, "plans") == "firstfree"


def test_revoked_guard_does_not_judge_by_its_old_tail(scene):
    server, leader = served(scene)
    leader.holding("plans").run("guard.rows()")
    scene.fablock("revoke", server.url, leader.seat)
    scene.fablock("append", server.url, "plans", stdin="second")
    leader.run(f"tail = fablock.ColumnReader({server.url!r}, 'plans').read().next")
    assert leader.attempt("guard.truncate(tail)") == "Revoked"
    assert scene.fablock("cat", server.url, "plans") == "firstsecond"


def test_failed_unlock_frees_no_queued_row(scene):
    server, leader = served(scene)
    busy = Peer(scene, server.url).holding("plans")
    leader.holding("leader").run("queued = plans.submit(b'old')")
    assert while_silent(server, leader, "guard.unlock()") == "Unavailable"
    Peer(scene, server.url).holding("leader")
    busy.run("guard.unlock()")
    promised(leader.attempt("queued.wait()") == "Revoked", "the row landed")
    leader.run("plans.append(b'free')")
    assert scene.fablock("cat", server.url, "plans") == "firstfree"


def test_failed_unlock_frees_no_task(scene):
    server, leader = served(scene)
    leader.run("""
        import asyncio, contextvars
        from fablock import aio
        loop = asyncio.new_event_loop()
        entered, done = loop.create_future(), loop.create_future()
        async def lead():
            async with aio.lock(table.domain('leader')):
                entered.set_result(contextvars.copy_context())  # As a task that it started would have.
                await done
        leading = loop.create_task(lead())
        started = loop.run_until_complete(entered)
        done.set_result(None)
    """)
    assert while_silent(server, leader, "loop.run_until_complete(leading)") == "Unavailable"
    Peer(scene, server.url).holding("leader")
    promised(leader.attempt("started.run(plans.append, b'old')") == "Revoked", "the row landed")


@pytest.mark.parametrize("call", [
    "aio.append(plans, b'old')", "aio.submit(plans, b'old')", "aio.drop_before(values, values.bounds()[1])"])
def test_call_that_is_awaited_late_keeps_its_fence(scene, call):
    region = scene.region()
    leader = Peer(scene, region)
    leader.run("import asyncio; from fablock import aio; plans = table.column('plans')")
    leader.run("values = table.dataset('values', {'a': 'int64'}); values.append((1,))")
    leader.holding("leader").run(f"made = {call}")
    depose(scene, region, leader)
    assert leader.attempt("guard.unlock()") == "Revoked"
    promised(leader.attempt("result = asyncio.run(made); result and result.wait()") == "Revoked", call)
    leader.run("assert len(plans.read()) == 0 and len(values.snapshot()) == 1")


@pytest.mark.parametrize("change", [
    "plans.append(b'old')", "fablock.append_all([plans], [b'old'])", "fablock.truncate_all([plans])",
    "table.remove('plans')"])
def test_call_that_a_signal_restarts_keeps_its_fence(scene, change):
    region = scene.region()
    leader = Peer(scene, region)
    leader.run("plans = table.column('plans'); plans.append(b'kept')")
    busy = Peer(scene, region).holding("plans")
    leader.run(f"lead = fablock.Table({str(region)!r}); guard = lead.lock('leader')")
    # The handler drops the dead guard, so the call's second try starts with none open.
    leader.run("""
        import contextlib, signal
        def drop(*_):
            print('["interrupted", 0, 0, 0]', flush=True)
            sys.stdin.readline()
            with contextlib.suppress(fablock.Revoked):
                guard.unlock()
            print('["dropped", 0, 0, 0]', flush=True)
        signal.signal(signal.SIGUSR1, drop)
    """)
    leader.begin(change)
    eventually(lambda: scene.domain(region, "plans")["waiters"])
    leader.process.send_signal(signal.SIGUSR1)
    assert leader.outcome() == "interrupted"
    scene.fablock("revoke", region, scene.domain(region, "leader")["holder"]["seat"])
    Peer(scene, region).holding("leader")
    leader.process.say()
    assert leader.outcome() == "dropped"
    busy.run("guard.unlock()")
    promised(leader.outcome() == "Revoked", change)
    assert scene.fablock("cat", region, "plans") == "kept"


def test_refused_write_leaves_its_domain_dirty(scene):
    region = scene.region()
    leader = Peer(scene, region).holding("leader")
    leader.run(f"state = fablock.Table({str(region)!r}).lock('state'); state.write(0, b'half')")
    depose(scene, region, leader)
    assert leader.attempt("state.write(4, b'rest')") == "Revoked"
    leader.run("state.unlock()")
    promised(scene.grant(region, "state")[1], "half a change is clean")


def test_independent_call_keeps_a_guards_writes_in_order(scene):
    stripes = serve_stripes(scene)
    holder = Peer(scene, url_of(*stripes))
    holder.run("""
        from concurrent.futures import ThreadPoolExecutor
        first, second, _, log = [table.domain(name) for name in ("first", "second", "spare", "log")]
        log = table.column("log").independent()
        log.append(b"0")
        far, near = ThreadPoolExecutor(1).submit(lambda: (first.lock(), second.lock())).result()
        far.write(0, b"0"), near.write(0, b"0")
    """)
    stripes[1].process.pause()
    assert holder.attempt("far.write(0, b'1')") == "Unavailable"
    holder.attempt("log.submit(b'note')")
    promised(holder.attempt("near.write(0, b'2')") == "Unavailable", "it passed the earlier write")
