"""Rows that wait for a column's lock, and what waits for them."""
import os
import time

import pytest

from known import promised
from links import Link, serve_stripes
from peers import Peer, outcomes, pause_in_a_creation
from servers import Server, url_of


def with_columns(peer, names):
    """Each column is in a variable of its name. Locks are ordered as the names are."""
    for name in names:
        peer.run(f"{name} = table.column({name!r})")
    return peer


def test_crowded_append_passed_more_than_n_times(scene):
    """Nor is an append whose core is crowded passed more often than there are peers."""
    region = scene.region(peers=3)
    for _ in range(2):
        Peer(scene, region).begin("""
            while True:
                with table.lock('events') as guard:
                    guard.append(str(time.monotonic()).encode())
                    time.sleep(0.02)
        """)
    waiter = with_columns(Peer(scene, region), ["events"])
    core = min(os.sched_getaffinity(0))
    for crowder in waiter.process, *(scene.python("while True: pass") for _ in range(2)):
        os.sched_setaffinity(crowder.pid, [core])
    passes = []
    for _ in range(20):
        time.sleep(0.05)
        waiter.run("start = events.bounds()[1]; stop = events.append(b'0').position")
        announced = waiter.began + 0.01
        passes.append(waiter.run(f"sum(float(row) > {announced} for row in events.read(start, stop=stop))"))
    promised(max(passes) <= 3, passes)


def test_close_revokes_held_guard(scene):
    """A guard outlives its table's close, even if a row for two columns is still waiting."""
    region = scene.region()
    leader = with_columns(Peer(scene, region), "ab").holding("leader")
    Peer(scene, region).holding("b")
    leader.run("fablock.submit_all([a, b], [b'1', b'2']); del a, b; time.sleep(3)")
    leader.run("import warnings; warnings.simplefilter('ignore'); table.close()")
    promised(leader.attempt("guard.check()") == "done", leader.value)


def test_append_deadlocks_behind_joint_row(scene):
    """A thread that holds one column can append to a free one, while another thread's row waits for both."""
    peer = with_columns(Peer(scene, scene.region()), "ab")
    peer.begin("""
        with a.domain.lock():
            submitter = threading.Thread(target=fablock.submit_all, args=([a, b], [b'1', b'2']))
            submitter.start()
            submitter.join()
            b.append(b'audit')
    """)
    promised(peer.outcome() != "hung", "the append and the row wait for each other")


def test_joint_row_deadlocks_other_order(scene):
    """The same, if the column that it holds is the later. Each append used to stall for 10 s."""
    peer = with_columns(Peer(scene, scene.region()), "ab").holding("b")
    peer.run("threading.Thread(target=fablock.submit_all, args=([a, b], [b'1', b'2'])).start()")
    outcome = peer.attempt("""
        for _ in range(12):
            time.sleep(0.3)
            with a.domain.lock() as held:
                held.append(b'audit')
    """)
    promised(outcome == "done", peer.value)


def test_joint_rows_deadlock_two_peers(scene):
    """Peers that take their locks in order do not deadlock through rows that they have only queued."""
    region = scene.region()
    peers = [with_columns(Peer(scene, region), "abcd") for _ in range(2)]
    for peer, held, joint, free in zip(peers, "ac", ["b, c", "a, d"], "bd"):
        peer.holding(held).run(f"joint, free = [{joint}], {free}")
    for peer in peers:
        peer.run("fablock.submit_all(joint, [b'1', b'2'])")
    for peer in peers:
        peer.begin("with guard: free.append(b'audit')")
    promised("hung" not in outcomes(peers), "each append waits for the other peer's lock")


@pytest.mark.parametrize("wait", ["table.flush()", "submission.wait()"])
def test_flush_waits_for_own_lock(scene, wait):
    """A wait for the lock of one's own `with` block is refused."""
    peer = with_columns(Peer(scene, scene.region()), "a")
    peer.begin(f"with table.lock('a'): submission = a.submit(b'row'); {wait}")
    promised(peer.outcome() != "hung", "the thread waits for itself")


@pytest.mark.parametrize("code", ["""
    with table.lock('a'):
        for _ in range(5): a.submit(bytes(1 << 20))
""", """
    import asyncio
    from fablock import aio
    async def main():
        async with aio.lock(a.domain):
            for _ in range(5): await aio.submit(a, bytes(1 << 20))
    asyncio.run(main())
"""], ids=["with", "async with"])
def test_submit_waits_for_own_lock(scene, code):
    """So is a wait for room that only its unlock can make. The refused row is not taken."""
    peer = Peer(scene, scene.region())
    peer.run("a = table.column('a', 16 << 20)")
    promised(peer.attempt(code) == "InvalidArgument", peer.value)
    peer.run("table.flush()")
    assert peer.run("len(a.read())") == 3


def test_submit_waits_for_catalogue(scene):
    """A submit waits for no other peer, even if the column's last writer died in `append_all`."""
    region = scene.region(domains=80, size="4G")
    opening = "columns = [table.column(f'c{n}') for n in range(64)]"
    submitter = Peer(scene, region)
    submitter.run(opening)
    pause_in_a_creation(Peer(scene, region), submitter)
    for _ in range(15):
        writer = Peer(scene, region)
        writer.run(opening)
        writer.begin("while True: fablock.append_all(columns, [b'row'] * 64)")
        time.sleep(0.05)
        writer.process.end()
        scene.attempt("revoke", region, "--pid", writer.process.pid)
        time.sleep(0.25)
        submitter.begin("for column in columns: column.submit(b'mine', 0.1); time.sleep(0.001)")
        promised(submitter.outcome() != "hung", "the submit waits for the paused creator")
        if submitter.attempt("fablock.bounds_all(columns, 1)") == "Timeout":
            break  # The repair waits, but it has held up no submit.


def test_memory_shortage_keeps_lock(scene):
    """An append that runs out of memory gives its lock back."""
    region = scene.region(domains=16, size="16G")
    other = Peer(scene, region)
    other.run("table.dataset('source', {'blob': 'binary'}).append((bytes(64 << 20),))")
    for spare in 80, 110:
        worker = Peer(scene, region)
        worker.run(f"""
            import contextlib, re, resource
            events, batch = table.dataset('events', dict(blob='binary')), table.dataset('source').snapshot()
            events.submit((b'first',)).wait()
            used = int(re.search(r'VmData:\\s*(\\d+)', open('/proc/self/status').read())[1]) << 10
            usual = resource.getrlimit(resource.RLIMIT_DATA)
            resource.setrlimit(resource.RLIMIT_DATA, (used + ({spare} << 20), usual[1]))
            with contextlib.suppress(MemoryError, fablock.Error):
                events.append(batch)
            resource.setrlimit(resource.RLIMIT_DATA, usual)
        """)
        promised(other.can_lock("events"), other.value)
        worker.process.end()


def test_idle_column_refuses_tries(scene):
    """Once every append has returned, a try gets the column. Dozens in a row used to be refused."""
    url = Link(scene, Server(scene, scene.region(), "--memory").start(), round_trip=0.008).url
    trier, *writers = (with_columns(Peer(scene, url), ["events"]) for _ in range(3))
    for _ in range(4):
        for writer in writers:
            writer.begin("for _ in range(30): events.append(b'row')")
        assert outcomes(writers) == ["done", "done"]
        tries = (trier.attempt("events.domain.try_lock().unlock()") for _ in range(8))
        promised("done" in tries, trier.value)


def test_harmless_signal_fails_append(scene):
    """After a signal whose handler raises nothing, an append with no timeout goes on."""
    url = Server(scene, scene.region(), "--memory").start().url
    appender, *writers = (with_columns(Peer(scene, url), ["events"]) for _ in range(3))
    for writer in writers:
        writer.begin("while True: events.submit(b'other'); time.sleep(0.0002)")
    appender.run("import signal; signal.signal(signal.SIGALRM, lambda *_: None)")
    appender.run("signal.setitimer(signal.ITIMER_REAL, 0.05, 0.05)")
    for _ in range(5):
        promised(appender.attempt("time.sleep(0.1); events.append(b'mine')") == "done", appender.value)
        for writer in writers:
            writer.process.pause()
        appender.begin("events.append(b'mine')")
        time.sleep(0.3)
        for writer in writers:
            writer.process.resume()
        promised(appender.outcome() == "done", appender.value)
    assert appender.run("sum(row == b'mine' for row in events.read())") == 10


UNLOCKED_BY_ASYNCIO = """
    import asyncio
    from fablock import aio
    async def main():
        global doubt
        async with aio.lock(leader.domain):
            try:
                far.append(b'in doubt', 5)
            except fablock.UnknownOutcome as error:
                doubt = error
    asyncio.run(main())
"""
COMMITTED_BY_A_TASK = """
    import asyncio
    from fablock import aio
    async def send():
        await aio.append(far, b"in doubt")
    async def main():
        global doubt
        async with aio.lock(leader.domain):
            try:
                with fablock.Stop() as stop:
                    asyncio.get_running_loop().call_later(5, stop.request)
                    await aio.append(far, b'in doubt')
            except fablock.UnknownOutcome as error:
                doubt = error
    asyncio.run(main())
"""
SENT_THROUGH_A_THREAD = UNLOCKED_BY_ASYNCIO.replace("far.append(", "await asyncio.to_thread(far.append, ")
SENT_BY_A_CHILD = COMMITTED_BY_A_TASK.replace("aio.append(far, b'in doubt')", "asyncio.create_task(send())")
UNLOCKED_BY_A_THREAD = """
    from concurrent.futures import ThreadPoolExecutor
    guard = leader.domain.lock()
    try:
        far.append(b'in doubt', 5)
    except fablock.UnknownOutcome as error:
        doubt = error
    ThreadPoolExecutor().submit(guard.unlock).result()
"""


@pytest.mark.parametrize("section", [
    UNLOCKED_BY_ASYNCIO, COMMITTED_BY_A_TASK, SENT_THROUGH_A_THREAD, SENT_BY_A_CHILD, UNLOCKED_BY_A_THREAD,
], ids=["asyncio", "task", "to-thread", "child", "thread"])
def test_untied_append_lands_after_aio_unlock(scene, section):
    """An unlock stays behind the row of the thread that had the guard, whoever makes it."""
    first, second = serve_stripes(scene)
    link = Link(scene, second)
    leader = with_columns(Peer(scene, url_of(first, link)), ["far", "leader"])
    other = with_columns(Peer(scene, url_of(first, second)), ["far", "leader"])
    leader.run("far.append(b'first')")
    link.on_request = lambda _, data: b"in doubt" in data and link.cut()
    leader.attempt(section)
    leader.run("doubt")
    if other.attempt("guard = table.lock('leader', 0.5)") == "done":
        before = other.run("len(far.read())")
        link.on_request = lambda *_: None
        link.mend()
        other.run("far.domain.lock().unlock()")
        promised(other.run("len(far.read())") == before, "the row landed under the next owner")


def test_timed_out_append_all_keeps_lock(scene):
    """After a timeout nothing is held on the stripe that still answers."""
    first, second = serve_stripes(scene)
    link = Link(scene, second)
    caller = with_columns(Peer(scene, url_of(first, link)), ["far", "near"])
    other = with_columns(Peer(scene, url_of(first, second)), ["far", "near"])
    connection = link.connection_of(caller)
    for count in 1, 2, 3:
        other.run("far.append(b'row'); near.append(b'row'); time.sleep(1.2)")
        link.cut_after(count, connection)
        if caller.attempt("fablock.append_all([far, near], [b'1', b'2'], 0.5)") == "Timeout":
            promised(other.can_lock("near"), other.value)
        link.mend()
