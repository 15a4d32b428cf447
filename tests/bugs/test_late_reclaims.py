"""A revoked holder's domains are reclaimed within 250 ms. These read the real clock, so none is steady."""
import os
import sys
import threading
import time

import fablock
from known import known_bug, promised
from links import REVOKE, Link
from peers import Peer
from scene import PATIENCE
from servers import Server

RECLAIM = 0.25


def writer_of(scene, region, names, **options):
    peer = Peer(scene, region, **options)
    peer.run(f"guards = [domain.lock() for domain in table.domains({names}, 4096)]")
    peer.run("for guard in guards: guard.write(0, b'half done')")
    peer.run("guards[-1].read(0, 1)")
    return peer


def time_to_reclaim(scene, region, victims, names):
    """Revokes them. A peek with no seat waits until a written domain is reclaimed, and does not help."""
    readers = [fablock.DomainReader(region, name) for name in names]
    seats = [victim.seat for victim in victims]
    for victim in victims:
        victim.process.pause()  # Or it would rejoin, and sweep.
    for revoker in [scene.spawn("revoke", region, seat) for seat in seats]:
        assert revoker.wait(PATIENCE) == 0
    revoked = time.monotonic()
    for reader in readers:
        reader.peek([(0, 8)], PATIENCE)
    return time.monotonic() - revoked


def in_time(seconds, limit=RECLAIM):
    promised(seconds <= limit, f"it took {seconds:.2f} s")


def join_crowd(scene, region, count):
    """So many idle peers, in one process."""
    Peer(scene).run(f"""
        from concurrent.futures import ThreadPoolExecutor
        with ThreadPoolExecutor(8) as threads:
            tables = list(threads.map(lambda _: fablock.Table({region!r}, lease=10), range({count})))
    """)


def time_to_reclaim_from_afar(scene, victims, survivors):
    """The survivors are 20 ms from the server."""
    server = Server(scene, scene.region(peers=64, domains=256, dead_after_ms=2000), "--memory").start()
    shares = [[f"job{victim}/{number}" for number in range(16)] for victim in range(victims)]
    join_crowd(scene, Link(scene, server, round_trip=0.02).url, survivors)
    writers = [writer_of(scene, server.url, share, lease=10) for share in shares]
    return time_to_reclaim(scene, server.url, writers, sum(shares, []))


@known_bug(steady=False)
def test_reclaim_late_after_one_death(scene):
    in_time(time_to_reclaim_from_afar(scene, victims=1, survivors=8))


@known_bug(steady=False)
def test_reclaim_late_after_mass_death(scene):
    in_time(time_to_reclaim_from_afar(scene, victims=8, survivors=8))


@known_bug(steady=False)
def test_large_cluster_stalls_after_deaths(scene):
    in_time(time_to_reclaim_from_afar(scene, victims=4, survivors=32), limit=1)


@known_bug(steady=False)
def test_busy_cores_reclaim_late(scene):
    """The survivor shares its processor with six busy programs."""
    region, names = scene.region(domains=4096), [f"job{number}" for number in range(4096)]
    confined = "taskset", "--cpu-list", min(os.sched_getaffinity(0))
    Peer(scene, region, inside=confined)
    victim = writer_of(scene, region, names)
    for _ in range(6):
        scene.start(*confined, sys.executable, "-c", "while True: pass")
    in_time(time_to_reclaim(scene, region, [victim], names[::-65]))


@known_bug(steady=False)
def test_lone_survivor_reclaims_late(scene):
    names = [f"job{number}" for number in range(100_000)]
    region = scene.region(peers=2, domains=len(names), size="2G")
    Peer(scene, region)
    in_time(time_to_reclaim(scene, region, [writer_of(scene, region, names)], names[::-3000]))


@known_bug(steady=False)
def test_unrung_revocation_reclaims_late(scene):
    """The revoker loses its link as the revocation completes, and so tells nobody."""
    server = Server(scene, scene.region(dead_after_ms=500), "--memory").start()

    def time_to_take_over(name):
        leaders, revokers, beat, times = Link(scene, server), Link(scene, server), threading.Event(), []
        leader, standby = Peer(scene, leaders.url, lease=10).holding(name), Peer(scene, server.url, lease=10)
        standby.begin(f"table.lock({name!r})")
        time.sleep(2)  # It comes to rest.

        def cut_at_the_answer(*_):
            times.append(time.monotonic())
            revokers.cut()

        def revoke_just_after_a_beat(connection, data):
            if data.startswith(REVOKE):
                leaders.on_request = lambda *_: beat.set()
                beat.wait(1)
                time.sleep(0.004)
                revokers.on_reply = lambda to, _: to is connection and cut_at_the_answer()

        revokers.on_request = revoke_just_after_a_beat
        scene.spawn("revoke", revokers.url, leader.seat)
        assert standby.outcome() == "done"
        for peer in leader, standby:
            peer.process.end()
        return standby.ended - times[0]

    for trial in range(7):
        in_time(time_to_take_over(f"leader{trial}"))
