"""Rows and locks that wait because of a steward, a stand-in or the way to them."""
import re
import statistics
import time

import pytest

from files import flip, peek, stretches
from known import promised, promised_outcome
from links import Link, serve_stripes
from peers import STUCK, Peer
from scene import eventually, within
from servers import Server, url_of

SUBMIT_TO_ALL = "[column.submit(b'row') for column in columns * 3], table.flush()"


def busy_sender(scene, url, count=16, before="pass", **options):
    """A peer whose `columns` have had rows committed by a steward."""
    sender = Peer(scene, url, **options)
    sender.run(f"columns = [*map(fablock.Column, table.domains([f'c{{n}}' for n in range({count})]))]")
    sender.run(before)
    eventually(lambda: sender.run(f"({SUBMIT_TO_ALL}, table.append_counts.offered)[2]") > 20 * count)
    return sender


def kill_a_leader_with_guarded_rows(scene, url):
    leader = busy_sender(scene, url, 64, before="guard = table.lock('leader')", lease=60)
    leader.begin(f"while True: {SUBMIT_TO_ALL}")
    time.sleep(0.1)
    leader.process.end()


def test_brief_callers_never_reclaim_dead_leader(scene):
    url = url_of(*serve_stripes(scene, domains=128, peers=16, dead_after_ms=50))
    kill_a_leader_with_guarded_rows(scene, url)
    statuses = [time.sleep(0.5) or scene.attempt("run", "-n", url, "leader", "--",
                                                 "true")[0] for _ in range(6)]
    assert set(statuses) <= {0, 1, 75} and Peer(scene, url, lease=60).can_lock("leader", 50)
    promised(0 in statuses[:3], statuses)


def test_polling_standby_delays_reclaim_by_seconds(scene):
    """Each try takes several round trips of at least 1 ms, so 50 of them take over 250 ms."""
    server = Server(scene, scene.region(domains=128, dead_after_ms=1000), "--memory", "--no-steward").start()
    link = Link(scene, server, 0.001)
    standby, refusals = Peer(scene, link.url, lease=60), []
    standby.run("leadership = table.domain('leader')")
    for _ in range(2):
        kill_a_leader_with_guarded_rows(scene, server.url)
        tries = (standby.attempt("leadership.try_lock().unlock()") for _ in range(60))
        refusals.append(next((count for count, outcome in enumerate(tries) if outcome == "done"), 60))
        standby.run("leadership.lock().unlock()")
        promised(refusals[-1] <= 50, refusals)


def test_paused_stand_in_stops_other_columns(scene):
    def pause_at_answer(left):
        def count_down(connection, data):
            nonlocal left
            left -= 1
            if left == 0:
                link.cut()
        link.on_reply = count_down

    server = Server(scene, scene.region(dead_after_ms=1000), "--memory", "--no-steward").start()
    link, other = Link(scene, server), Peer(scene, server.url, lease=600)
    busy_sender(scene, server.url, 64, lease=60).process.end()
    victim = Peer(scene, link.url, lease=600)
    victim.run("domains = table.domains([f'c{n}' for n in range(64)])")
    for answers in range(1, 31):
        pause_at_answer(answers)
        outcome = victim.attempt(f"domains[{2 * answers}].lock().unlock()", 0.3)
        promised_outcome(other.attempt(f"table.lock('c{2 * answers + 1}', {STUCK}).unlock()"), bug="Timeout")
        pause_at_answer(-1)
        link.mend()
        assert outcome == "done" or victim.outcome() == "done"


def test_append_resent_to_steward_loses_its_turn(scene):
    url = Server(scene, scene.region(peers=4), "--memory").start().url
    sender, passed = busy_sender(scene, url), []
    sender.run("events = table.column('events'); events.append(b'row')")
    for _ in range(3):
        Peer(scene, url).begin("""
            for domain in [table.domain("events")] * 20_000:
                with domain.lock() as guard:
                    guard.append(b"row"), time.sleep(0.002)
        """)
    for _ in range(11):
        sender.run(f"for _ in range(5): {SUBMIT_TO_ALL}")
        passed.append(sender.run("-events.bounds()[1] + events.append(b'row').position"))
    assert statistics.median(passed) < 2000
    promised(statistics.median(passed) <= 12, passed)  # The count takes in the grants just before the wait.


def test_killed_growth_bars_steward(scene):
    def goes_to_the_steward():
        sender.run(f"for _ in range(5): {SUBMIT_TO_ALL}")
        before = sender.run("table.append_counts.offered")
        sender.run("for _ in range(20): events.submit(b'row').wait()")
        return sender.run("table.append_counts.offered") > before

    server = Server(scene, scene.region(size="2G", domains=256), "--memory").start()
    sender, link = busy_sender(scene, server.url), Link(scene, server)
    for requests in range(8, 40):
        sender.run(f"events = table.column('grown{requests}', 1 << 20); events.append(b'row')")
        grower = Peer(scene, link.url)
        grower.run(f"domain = table.domain('grown{requests}')")
        link.cut_after(requests)
        grower.begin("domain.grow(4 << 20)")
        eventually(lambda: link.is_cut or grower.outcome(0) == "done")
        grower.process.end()
        if not link.is_cut:
            return
        link.drop()
        link.mend()
        sender.run("events.append(b'this repairs it')")
        promised(any(goes_to_the_steward() or time.sleep(1) for _ in range(4)), "no steward takes the column")


def test_damaged_cursor_hangs_sender(scene):
    """A new office has a cursor for each seat: two words, of which the first is 0."""
    region = scene.region(peers=8)
    with open(region, "rb") as file:
        cursors = next(at for start, end in stretches(file) for at in range(start, end, 64)
                       if re.fullmatch(rb"(?s)(\0{8}(?!\0{8}).{8}){8}", peek(region, at, 128)))
    for seat in range(8):
        flip(region, cursors + 16 * seat, 70)
    sender = Peer(scene, Server(scene, region).start().url)
    sender.run("columns = [table.column(f'c{n}') for n in range(16)]")
    for _ in range(20):
        promised_outcome(sender.attempt(SUBMIT_TO_ALL, 2 * STUCK), bug="hung")


def test_second_revoke_misses_sent_row(scene):
    """While a steward may commit a row of a life that has ended, no revocation of its program succeeds."""
    for attempt in range(10):
        server = Server(scene, scene.region(name=f"region{attempt}"), "--memory", "--no-steward").start()
        link = Link(scene, server)
        scene.spawn("steward", link.url)
        sender = busy_sender(scene, server.url, 8)
        sender.begin(f"while True: {SUBMIT_TO_ALL}")
        time.sleep(0.5)
        link.on_request = lambda _, data: b"row" in data and link.requests.clear()
        if not within(2, lambda: link.is_cut):
            continue  # The sender serves itself.
        sender.process.pause()
        revoke = "revoke", "--pid", sender.process.pid, server.url
        if "a steward may still commit" not in scene.attempt(*revoke, "-w", 0)[1]:
            continue  # The sender has revoked the steward already.
        assert (again := scene.attempt(*revoke, "-w", 0))[0] == 75 and "a steward" in again[1], again
        scene.fablock(*revoke, "-w", 60)
        rows = [scene.fablock("cat", server.url, f"c{number}") for number in range(8)]
        link.on_request = lambda *_: None
        link.mend()
        time.sleep(0.5)
        assert [scene.fablock("cat", server.url, f"c{number}") for number in range(8)] == rows
        return
    pytest.skip("no pass was caught on its way")
