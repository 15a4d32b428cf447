"""What a leader's threads, jobs and calls can still do once its guard has been lost."""
import pytest

from known import known_bug, promised, promised_outcome
from links import serve_stripes
from peers import Peer
from scene import eventually
from servers import Relay, Server, url_of

STEP = """
    import asyncio, concurrent.futures, contextlib
    from fablock import aio
    plans, resume = table.column("plans"), threading.Event()

    def step(row=b"old"):
        resume.wait()
        for _ in range(3):
            with contextlib.suppress(fablock.Revoked):
                return plans.append(row)

    def be_deposed():
        print("leading", flush=True)
        sys.stdin.readline()
"""

WAYS = {
    "thread": """
        helper = threading.Thread(target=step)
        with contextlib.suppress(fablock.Revoked), table.lock("leader"):
            helper.start()
            be_deposed()
        resume.set()
        helper.join()
        step(b"deposed")
    """,
    "executor": """
        async def lead():
            await asyncio.to_thread(time.sleep, 0)  # The pool's thread is older than the guard.
            with contextlib.suppress(fablock.Revoked):
                async with aio.lock(table.domain("leader")):
                    job = asyncio.get_running_loop().run_in_executor(None, step)
                    be_deposed()
            resume.set()
            await job
            await asyncio.to_thread(step, b"deposed")
        asyncio.run(lead())
    """,
    "task": """
        async def later():
            step()
        async def lead():
            guard = table.lock("leader")
            task = asyncio.create_task(later())
            be_deposed()
            with contextlib.suppress(fablock.Revoked):
                guard.unlock()
            resume.set()
            await task
            step(b"deposed")
        asyncio.run(lead())
    """,
}


@pytest.mark.parametrize("way", WAYS)
def test_thread_appends_after_its_leader_is_deposed(scene, way):
    """The step's row is refused, and the row that the leader appends once it knows is not."""
    region = scene.region()
    leader = Peer(scene, region)
    leader.run(STEP)
    leader.begin(WAYS[way]).process.expect("leading")
    scene.fablock("revoke", "--pid", leader.process.pid, region)
    leader.process.say()
    assert leader.outcome() == "done"
    rows = scene.fablock("cat", region, "plans")
    promised(rows == "deposed", rows)


def test_callbacks_drop_frees_leaders_own_thread(scene):
    region = scene.region()
    leader = Peer(scene, region).holding("leader")
    leader.run("""
        import contextlib
        plans, dropped = table.column("plans"), threading.Event()
        def step_down(_):
            with contextlib.suppress(fablock.Revoked):
                guard.unlock()
            dropped.set()
        guard.on_loss(step_down)
    """)
    scene.fablock("revoke", "--pid", leader.process.pid, region)
    promised_outcome(leader.attempt("dropped.wait(), plans.append(b'late')"), "Revoked", bug="done")
    leader.run("guard = table.lock('leader'); plans.append(b'new')")


def test_lost_guard_never_calls_on_loss(scene):
    link = Relay(scene, Server(scene, scene.region()).start())
    leader = Peer(scene, link.url)
    leader.run(f"guard = fablock.Table({link.url!r}, lease=600).lock('leader'); lost = threading.Event()")
    leader.run("guard.on_loss(lambda _: lost.set()); guard.write_all([(0, b'first')])")
    link.cut()
    assert leader.attempt("guard.write_all([(0, b'second')])") == "Unavailable"
    leader.run("assert not guard.held")
    promised(leader.attempt("assert lost.wait(20)") == "done", "the callback never ran")


def test_c_truncation_outlives_its_leader(scene):
    region = scene.region()
    standby = Peer(scene, region).holding("queue")
    leader = scene.start(scene.program("late_truncation"), region)
    leader.expect("leading")
    eventually(lambda: scene.domain(region, "queue")["waiters"])
    scene.fablock("revoke", region, scene.domain(region, "leader")["holder"]["seat"])
    said = [leader.hear()]
    standby.run("guard.append(b'new'); guard.unlock()")
    said.append(leader.hear())
    promised(sorted(said) == ["deposed", "refused"] and scene.fablock("cat", region, "queue") == "new", said)


def test_cut_off_leader_hangs(scene):
    link = Relay(scene, Server(scene, scene.region()).start())
    leader = Peer(scene, link.url).holding("first")
    leader.run(f"other = fablock.Table({link.url!r}).lock('second')")
    link.cut()
    for call in "guard.write(0, b'state')", "guard.write_all([(0, b'state'), (4000, b'state')])":
        promised(leader.attempt(call) == "Unavailable", call)


def test_peek_frees_deposed_leaders_thread(scene):
    region = scene.region()
    leader, writer = Peer(scene, region).holding("leader"), Peer(scene, region).holding("state")
    leader.run("""
        from concurrent.futures import ThreadPoolExecutor
        plans, resume = table.column("plans"), threading.Event()
        step = ThreadPoolExecutor().submit(lambda: resume.wait() and plans.append(b"late"))
    """)
    scene.fablock("revoke", "--pid", leader.process.pid, region)
    assert leader.attempt("guard.unlock()") == "Revoked"
    writer.run("guard.write(0, b'new')")
    leader.begin("table.domain('state').peek(lambda moment: moment.read([(0, 8)]))")
    eventually(lambda: scene.domain(region, "state")["waiters"])
    writer.run("guard.unlock()")
    assert leader.outcome() == "done"
    promised_outcome(leader.attempt("resume.set(), step.result()"), "Revoked", bug="done")


def test_bare_locks_task_refused_for_good(scene):
    region = scene.region()
    worker = Peer(scene, region)
    worker.begin("""
        import asyncio, contextlib
        async def write():
            table.column("results").append(b"row")
        async def work():
            guard, writer = table.lock("first"), asyncio.create_task(write())
            print("holding", flush=True), input()
            with contextlib.suppress(fablock.Revoked):
                guard.unlock()
            guard = table.lock("second")
            await writer
        asyncio.run(work())
    """).process.expect("holding")
    scene.fablock("revoke", "--pid", worker.process.pid, region)
    worker.process.say()
    promised_outcome(worker.outcome(), bug="Revoked")


@known_bug
def test_workers_next_lock_frees_leaders_thread(scene):
    region = scene.region()
    leader = Peer(scene, region).holding("leader")
    leader.run("""
        from concurrent.futures import ThreadPoolExecutor
        plans, resume, worker = table.column("plans"), threading.Event(), ThreadPoolExecutor(1)
        step = ThreadPoolExecutor().submit(lambda: resume.wait() and plans.append(b"late"))
        part = worker.submit(table.lock, "first").result()
    """)
    scene.fablock("revoke", "--pid", leader.process.pid, region)
    for unlock in "guard.unlock()", "worker.submit(part.unlock).result()":
        assert leader.attempt(unlock) == "Revoked"
    leader.run("worker.submit(lambda: table.lock('second').unlock()).result()")
    promised_outcome(leader.attempt("resume.set(), step.result()"), "Revoked", bug="done")


def test_independent_heartbeat_frees_leaders_thread(scene):
    region = scene.region()
    program = Peer(scene, region)
    program.run("""
        import concurrent.futures
        worker, events = concurrent.futures.ThreadPoolExecutor(1), table.column("events")
        worker.submit(events.independent().append, b"its own").result()
        guard = table.lock("first")
    """)
    scene.fablock("revoke", "--pid", program.process.pid, region)
    assert program.attempt("guard.unlock()") == "Revoked"
    promised_outcome(program.attempt("worker.submit(events.append, b'row').result()"), "Revoked", bug="done")


def test_second_table_opened_in_outage_is_not_fenced(scene):
    """The second table's call must wait for its column in the guard's seat, whose revocation fences it."""
    near, far = serve_stripes(scene)
    link, region = Relay(scene, far), url_of(near, far)
    blocker, leader = Peer(scene, region), Peer(scene, region)
    blocker.run("[table.column(name) for name in ('far', 'leader', 'further', 'plans')]")
    blocker.run("guard = table.lock('plans')")
    leader.run("guard = table.lock('leader')")
    link.cut()
    leader.begin(f"fablock.Table({url_of(near, link)!r}).column('plans').truncate()")
    waiters = eventually(lambda: scene.domain(region, "plans")["waiters"])
    promised(waiters[0]["seat"] == scene.domain(region, "leader")["holder"]["seat"], "it uses its own life")
