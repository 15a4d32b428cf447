"""A leader whose guard is unlocked by a watcher of its loss, or while that watcher is at work."""
import pytest

from known import known_bug, promised, promised_outcome
from peers import STUCK, Peer
from servers import Relay, Server

STEP_DOWN = """
    import asyncio, contextlib
    from fablock import aio
    plans, heard, resume, dropped = table.column("plans"), *(threading.Event() for _ in range(3))

    def step_down(guard):
        with contextlib.suppress(fablock.Error):
            guard.unlock()
        dropped.set()

    def be_revoked():
        print(table.identity.seat, flush=True)
"""


def watched_leader(scene, region):
    leader = Peer(scene, region)
    leader.run(STEP_DOWN)
    return leader


def outcome_if_revoked(scene, region, leader, code):
    scene.fablock("revoke", region, leader.begin(code).process.hear())
    return leader.outcome()


def deposed_leader(scene):
    region = scene.region()
    leader = watched_leader(scene, region).holding("leader")
    code = "guard.on_loss(lambda _: step_down(guard)); be_revoked(); dropped.wait()"
    assert outcome_if_revoked(scene, region, leader, code) == "done"
    return region, leader


def cuttable_link(scene):
    """With no other peer, nobody is revoked however long it is cut."""
    return Relay(scene, Server(scene, scene.region(dead_after_ms=1000), "--no-steward").start())


@pytest.mark.parametrize("hears", [False, True], ids=["untold", "told"])
def test_callbacks_drop_lets_leader_lock_untold(scene, hears):
    _, leader = deposed_leader(scene)
    if hears:
        assert leader.attempt("guard.__exit__(None, None, None)") == "Revoked"
    else:
        promised_outcome(leader.attempt("table.lock('plans').append(b'late')"), "Revoked", bug="done")
    leader.run("with table.lock('ledger'): plans.append(b'new')")


def test_watchers_unlock_frees_leader_through_second_table(scene):
    region, leader = deposed_leader(scene)
    leader.run(f"work = fablock.Table({str(region)!r})")
    promised_outcome(leader.attempt("work.lock('item').unlock()"), "Revoked", bug="done")
    assert leader.attempt("plans.append(b'late')") == "Revoked"
    leader.run("with work.lock('item'): plans.append(b'new')")


def test_watchers_unlock_frees_leader_task(scene):
    region = scene.region()
    leader = watched_leader(scene, region)
    leader.run(f"log = fablock.Table({scene.region(name='log')!r})")
    assert outcome_if_revoked(scene, region, leader, """
        async def lead():
            loop, guard = asyncio.get_running_loop(), table.lock("leader")
            guard.on_loss(lambda _: loop.call_soon_threadsafe(step_down, guard))
            be_revoked()
            await asyncio.to_thread(dropped.wait)
            with contextlib.suppress(fablock.Revoked):
                await aio.append(plans, b"late")
            log.lock("item").unlock()
            with contextlib.suppress(fablock.Revoked):
                await aio.append(plans, b"late, after a lock of another region")
            async with aio.lock(table.domain("leader")):
                await aio.append(plans, b"new")
        asyncio.run(lead())
    """) == "done", leader.value
    promised(scene.fablock("cat", region, "plans") == "new", "the deposed task's row landed")


@pytest.mark.parametrize("block", [
    "with table.lock('leader')", "async with aio.lock(table.domain('leader'))"], ids=["with", "aio"])
def test_watchers_unlock_lets_block_end_silently(scene, block):
    region = scene.region()
    promised_outcome(outcome_if_revoked(scene, region, watched_leader(scene, region), f"""
        async def lead():
            {block} as guard:
                guard.on_loss(lambda _: step_down(guard))
                be_revoked()
                await asyncio.to_thread(dropped.wait)
        asyncio.run(lead())
    """), "Revoked", bug="done")


def test_callbacks_unlock_in_a_pause_frees_leader(scene):
    link = cuttable_link(scene)
    leader = watched_leader(scene, link.url).holding("leader")
    leader.run("guard.on_loss(lambda _: (heard.set(), resume.wait(), step_down(guard)))")
    link.cut()
    leader.run("heard.wait()")
    link.mend()
    leader.run("resume.set(); dropped.wait()")
    promised_outcome(leader.attempt("plans.append(b'late')"), "Revoked", bug="done")


def test_unlock_deadlocks_with_loss_callback(scene):
    link = cuttable_link(scene)
    leader = scene.start(scene.program("noting_callback"), link.url)
    leader.expect("leading")
    link.cut()
    leader.expect("heard")
    link.mend()
    leader.say()
    promised(leader.hear() == "unlocked", "the unlock and the callback wait for each other")


def test_unlock_leaves_tied_rows_for_flushing_callback(scene):
    link = cuttable_link(scene)
    Peer(scene, link.url, lease=600).holding("notes")
    leader = scene.start(scene.program("noting_callback"), link.url, "tied")
    leader.expect("leading")
    link.cut()
    leader.expect("heard")
    link.mend()
    leader.say()
    promised(leader.hear() == "unlocked", "the callback waits for rows that the unlock has not cancelled")


@pytest.mark.parametrize("work", ["log.column('log').append(b'note')", "log.lock('item').unlock()"])
def test_another_region_frees_deposed_leader(scene, work):
    _, leader = deposed_leader(scene)
    leader.run(f"log = fablock.Table({scene.region(name='log')!r}); {work}")
    promised_outcome(leader.attempt("plans.append(b'late')"), "Revoked", bug="done")


def test_inner_block_hears_for_deposed_leader(scene):
    region = scene.region()
    leader = watched_leader(scene, region).holding("leader")
    assert outcome_if_revoked(scene, region, leader, """
        item, both = table.lock("item"), threading.Barrier(3)
        for each in guard, item:
            each.on_loss(lambda _, each=each: (step_down(each), both.wait()))
        be_revoked()
        both.wait()
        item.__exit__(Exception, None, None)
    """) == "done"
    promised_outcome(leader.attempt("table.lock('next-item').unlock()"), "Revoked", bug="done")


@known_bug(steady=False)
def test_handlers_append_deadlocks_in_unlock(scene):
    """It shows only if the signal comes inside the unlock."""
    link = cuttable_link(scene)
    leader = watched_leader(scene, link.url).holding("leader")
    link.cut()
    leader.begin("""
        import signal
        signal.signal(signal.SIGALRM, lambda *_: (os.write(1, b"handling\\n"), plans.append(b"stopping")))
        signal.setitimer(signal.ITIMER_REAL, 0.3)
        guard.unlock()
    """).process.hear()
    link.mend()
    promised(leader.process.hear(STUCK) is not None, "the handler waits for its own thread's unlock")
