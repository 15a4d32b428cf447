"""Calls that wait for a silent stripe, or a stalled disk, while they hold a lock that others need."""
import time
from string import ascii_lowercase

import pytest

from known import promised, promised_outcome
from links import Link, serve_stripes
from peers import STUCK, Peer, outcomes, pause_in_a_creation
from scene import eventually, within
from servers import Server, url_of
from volumes import Volume, needs_volumes, run


def two_stripes(scene, **shape):
    servers = serve_stripes(scene, size="512M", **shape)
    return servers, url_of(*servers)


def take_turns(peer, log):
    peer.begin(f"""
        with open({str(log)!r}, "ab", buffering=0) as log:
            for domain in [table.domain("job")] * 10**6:
                with domain.lock():
                    log.write(b"+"), time.sleep(0.005)
    """)


def grows(log, seconds):
    before = log.stat().st_size
    return within(seconds, lambda: log.stat().st_size > before + 20)


def test_keep_holds_lock_through_outage(scene):
    servers, url = two_stripes(scene)
    writer, keeper = Peer(scene, url), Peer(scene, url)
    writer.run("events = table.column('events'); events.keep(bytes=1 << 20); events.append(b'row')")
    keeper.run("events = table.column('events')")
    servers[0].process.pause()
    keeper.attempt("events.keep(bytes=1 << 20)", STUCK)
    promised_outcome(writer.attempt(f"events.domain.lock({STUCK}).unlock()"), bug="Timeout")


def test_seldom_locker_keeps_lock_through_outage(scene):
    servers, url = two_stripes(scene)
    seldom, often = Peer(scene, url), Peer(scene, url)
    seldom.run("job = table.domain('job'); job.lock().unlock()")
    often.run("job = table.domain('job')")
    for _ in range(21):
        often.run("for _ in range(100): job.lock().unlock()")
    servers[0].process.pause()
    seldom.attempt("job.lock().unlock()", STUCK)
    promised_outcome(often.attempt(f"job.lock({STUCK}).unlock()"), bug="Timeout")


def test_restful_waiter_keeps_lock_through_outage(scene):
    servers, url = two_stripes(scene, dead_after_ms=1000)
    log = scene.folder / "grants"
    log.touch()
    for _ in range(4):
        take_turns(Peer(scene, url, lease=60), log)
    for _ in range(4):
        eventually(lambda: grows(log, 1))
        servers[0].process.pause()
        time.sleep(3)
        promised(grows(log, STUCK), "a domain of the healthy stripe has stopped")
        servers[0].process.resume()


def test_append_keeps_lock_through_outage(scene):
    servers, url = two_stripes(scene)
    workers = [Peer(scene, url) for _ in range(2)]
    for worker in workers:
        worker.run("events = table.column('events'); events.append(b'row'); time.sleep(1.5)")
    servers[0].process.pause()
    for worker in workers:
        worker.begin("for _ in range(100): events.append(b'row')")
    for outcome in outcomes(workers, 2 * STUCK):
        promised_outcome(outcome, bug="hung")


def test_creation_in_outage_keeps_catalogue(scene):
    servers, url = two_stripes(scene)
    link = Link(scene, servers[1])
    creator, other = Peer(scene, url_of(servers[0], link)), Peer(scene, url)
    other.run("table.domain('on-stripe-1'); events = table.column('on-stripe-0'); events.append(b'row')")
    creator.run("table.lock('on-stripe-1').unlock()")
    for requests in range(1, 8):
        link.cut_after(requests)
        if creator.attempt("table.domain('new', timeout=1)") != "done":
            promised_outcome(other.attempt(f"events.domain.grow(events.domain.size + 4096, {STUCK})"),
                             bug="Timeout")
        link.cut_after(-1)
        link.mend()
        creator.attempt("table.remove('new')")


def test_backup_keeps_locks_through_outage(scene):
    servers, url = two_stripes(scene)
    prober = Peer(scene, url)
    prober.run("healthy = table.domains([f'd{n}' for n in range(8)])[1]; healthy.lock().unlock()")
    for _ in range(2):
        Peer(scene, url).begin("while True:\n with table.lock('d6'): time.sleep(0.08)")
    for attempt in range(4):
        backup = scene.spawn("backup", url, scene.folder / f"copy{attempt}")
        eventually(lambda: prober.attempt("healthy.lock(0.02).unlock()") != "done"
                   or backup.poll() is not None)
        servers[1].process.pause()
        promised_outcome(prober.attempt(f"healthy.lock({2 * STUCK}).unlock()"), bug="Timeout")
        servers[1].process.resume()
        backup.finish()


@needs_volumes
def test_backup_to_stalled_disk_keeps_every_lock(scene):
    disk = Volume(scene).folder
    url = Server(scene, scene.region(size="32M", domains=16)).start().url
    writer = Peer(scene, url)
    writer.run("events = table.column('events'); events.append(b'row')")
    Peer(scene, url).holding("leader")  # The backup waits a second for it, before it takes the other locks.
    backup = scene.spawn("backup", url, disk / "copy")
    eventually(lambda: any(disk.glob("*partial*")) or backup.poll() is not None)
    time.sleep(0.5)
    run("fsfreeze", "--freeze", disk)
    scene.callback(run, "fsfreeze", "--unfreeze", disk)
    time.sleep(2)
    promised_outcome(writer.attempt(f"events.domain.lock({STUCK}).unlock()"), bug="Timeout")


def test_submit_all_deadlocks_with_other_peers_guard(scene):
    region = scene.region()
    holder, sender = Peer(scene, region), Peer(scene, region)
    for peer in holder, sender:
        peer.run("a, b = table.column('a'), table.column('b')")
    holder.holding("b")
    sender.run("fablock.submit_all([a, b], [b'1', b'2']); time.sleep(0.5)")
    promised_outcome(holder.attempt(f"a.append(b'row', timeout={STUCK})"), bug="Timeout")


@pytest.mark.parametrize("call, watched", [
    pytest.param("fablock.truncate_all(columns[1:3])", "c", id="truncate_all"),
    pytest.param("table.remove_all(['b', 'c'])", "c", id="remove_all"),
    pytest.param("list(ThreadPoolExecutor(13).map(table.remove, names[::2]))", ascii_lowercase[::2],
                 id="threads")])
def test_change_across_stripes_keeps_locks_in_outage(scene, call, watched):
    """Stripe 0 has "b", "d" and so on. It stops while the call waits for the catalogue."""
    servers, url = two_stripes(scene)
    changer, other, creator, prober = (Peer(scene, url, lease=600) for _ in range(4))
    changer.run(f"""
        from concurrent.futures import ThreadPoolExecutor
        names = {ascii_lowercase!r}
        columns = [table.column(name, 65536) for name in names]
        for column in columns:
            column.append(b"row")
    """)
    other.run(f"domains = [table.find(name) for name in {watched!r}]")
    other.run("for domain in domains: domain.lock().unlock()")
    pause_in_a_creation(creator, prober)
    changer.begin(call)
    eventually(lambda: all(scene.domain(url, name)["state"] == "held" for name in watched))
    assert prober.attempt("table.domain('later', 4096, 3)") == "Timeout"
    servers[0].process.pause()
    outcome = other.attempt(f"""
        until = time.monotonic() + {3 * STUCK}
        for domain in domains:
            domain.lock(max(0, until - time.monotonic())).unlock()
    """)
    promised_outcome(outcome, bug="Timeout")
    servers[0].process.resume()
    creator.process.resume()
    assert changer.outcome() == "done", changer.value
