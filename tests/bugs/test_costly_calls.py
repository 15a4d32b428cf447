"""Calls whose traffic grows with the table, which makes them late on any real link.
The tests count the traffic."""
import dataclasses

import fablock

from known import known_bug, promised
from links import Link
from peers import Peer
from scene import eventually
from servers import Server

GIGABIT_IN_250_MS = 31_250_000  # Bytes.


@dataclasses.dataclass
class Traffic:
    requests: int = 0
    bytes: int = 0


def meter(link):
    def count(requests, data):
        traffic.requests += requests
        traffic.bytes += len(data)

    traffic = Traffic()
    link.on_request, link.on_reply = (lambda _, data: count(1, data)), (lambda _, data: count(0, data))
    return traffic


def served_domains(scene, count, peers=4):
    region = scene.region(size="64G", domains=count, peers=peers)
    with fablock.Table(region) as table:
        table.domains([f"d{n}" for n in range(count)])
    server = Server(scene, region, "--memory").start()
    return server.url, Link(scene, server)


def begin_append_after_a_death(scene, domains):
    url, link = served_domains(scene, domains)
    writer = Peer(scene, link.url)
    writer.run("one, other = table.column('d7'), table.column('d8')")
    writer.run("fablock.append_all([one, other], [b'1', b'2'])")
    Peer(scene, url).holding("d8").process.end()
    traffic = meter(link)
    return writer.begin("other.append(b'row').dirty"), traffic


def test_append_after_death_reads_every_record(scene):
    writer, traffic = begin_append_after_a_death(scene, 20_000)
    assert writer.outcome() == "done" and writer.value and traffic.bytes < 20_000 * 400
    promised(traffic.bytes < 20_000 * 64, traffic)


def test_append_after_death_keeps_lock_for_minutes(scene):
    writer, traffic = begin_append_after_a_death(scene, 300_000)
    eventually(lambda: traffic.requests > 3000 or writer.outcome(0) == "done")
    promised(traffic.requests <= 3000, "it takes a round trip for each domain")


def test_thousands_held_reclaim_late_on_gigabit(scene):
    """No link is slower than none, so nobody sweeps here."""
    url = served_domains(scene, 2000, peers=64)[0]
    holder = Peer(scene, url)
    holder.run("guards = table.lock_all([f'd{n}' for n in range(2000)])")
    epochs = holder.run("[guard.epoch for guard in guards[::100]]")
    seat = holder.seat
    holder.process.end()
    scene.fablock("revoke", url, seat)
    for number, epoch in enumerate(epochs):
        seen = fablock.DomainReader(url, f"d{100 * number}").peek([(0, 8)], 60)
        promised((seen.epoch, seen.dirty) == (epoch, True), seen)


@known_bug(steady=False)
def test_sweep_of_thousands_is_late_on_gigabit(scene):
    """The traffic for each domain is the same at any number, so 2,000 stand for 32,000."""
    url, link = served_domains(scene, 2000, peers=64)
    holder = Peer(scene, url)
    holder.run("guards = table.lock_all([f'd{n}' for n in range(2000)])")
    Peer(scene, link.url)
    traffic = meter(link)
    holder.process.end()
    eventually(lambda: all(domain["state"] == "free" for domain in scene.status(url)["domains"]))
    assert 16 * traffic.bytes < 4 * GIGABIT_IN_250_MS
    promised(16 * traffic.bytes < GIGABIT_IN_250_MS, traffic)


def test_unlocked_backup_ignores_its_wait(scene):
    """It makes round trips for each column, in loops that never look at its deadline."""
    link = served_domains(scene, 500)[1]
    traffic = meter(link)
    scene.fablock("backup", "--no-locks", link.url, scene.folder / "copy")
    assert traffic.requests < 500 * 30
    promised(traffic.requests < 500, traffic)


def test_keep_walks_every_block_under_lock(scene):
    region = scene.region(size="1G", domains=4)
    Peer(scene, region).run("""
        events = table.dataset("events", {"flag": "int8"}, 16 << 20)
        for _ in range(1000):
            events.submit_many([(0,)] * 4096).wait()
        del events
        table.close()
    """)
    link = Link(scene, Server(scene, region, "--memory").start())
    operator = Peer(scene, link.url)
    operator.run("events = table.dataset('events')")
    traffic = meter(link)
    operator.run("events.keep(bytes=100 << 12)")
    promised(traffic.requests < 600, f"it took {traffic.requests} requests to drop 900 blocks")
    assert 85 * 4096 <= operator.run("len(events.snapshot())") <= 100 * 4096


def test_held_snapshot_slows_writers_to_a_crawl(scene):
    def requests_for_10_megabytes():
        traffic = meter(link)
        writer.run("for _ in range(20): events.append(('x' * 500_000,))")
        return traffic.requests

    link = Link(scene, Server(scene, scene.region(size="1G", domains=4), "--memory").start())
    writer = Peer(scene, link.url)
    writer.run("events = table.dataset('events', {'text': 'string'}, 128 << 20); events.keep(bytes=1 << 20)")
    writer.run("snapshot = events.snapshot(hold=600)")
    first, *_, last = (requests_for_10_megabytes() for _ in range(10))
    promised(last < 2 * first, f"{first} requests at first, and {last} with 100 MB held")
