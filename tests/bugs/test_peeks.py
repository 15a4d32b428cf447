"""Peeks and first reads, where a writer has died or is in the way."""
import time

from known import known_bug, promised
from peers import Peer, pause_in_a_creation
from scene import eventually


def test_crash_blocks_peeks_under_next_holder(scene):
    """A peek goes ahead once a dead writer's domain is reclaimed, if the new holder has not written."""
    region = scene.region()
    writer, standby, reader = Peer(scene, region).holding("config"), Peer(scene, region), Peer(scene, region)
    writer.run("guard.write_all([(0, b'settings')])")
    standby.begin("guard = table.lock('config')")
    eventually(lambda: scene.domain(region, "config")["waiters"])
    writer.process.end()
    assert standby.outcome() == "done"
    promised(reader.attempt("table.find('config').peek([(0, 8)])") == "done", reader.value)


def test_killed_peeker_dirties_domain(scene):
    """A reader that dies in a peek harms nobody, even if a writer was in its way."""
    region = scene.region()
    writer = Peer(scene, region).holding("index")
    writer.run("guard.write(0, b'under way')")
    reader = scene.python("""
        def steps(moment):
            moment.read([(0, 8)])
            print("reading")
            input()
        index = fablock.Table(sys.argv[1]).find("index")
        print("ready")
        index.peek(steps)
    """, region)
    reader.expect("ready")
    time.sleep(1)
    writer.run("guard.unlock()")
    reader.expect("reading")
    reader.end()
    promised(not writer.holding("index").run("guard.dirty"), "the reader's death left the domain dirty")


def test_guards_repair_ignores_stop_and_deadline(scene):
    """Finishing a dead writer's transaction waits for no other lock, such as a paused creator's."""
    region, names = scene.region(), [f"part{number}" for number in range(32)]
    reader = Peer(scene, region)
    reader.run(f"domains = table.domains({names})")
    pause_in_a_creation(Peer(scene, region), reader)
    for _ in range(15):
        writer = Peer(scene, region)
        seat = writer.seat
        writer.run(f"guards = table.lock_all({names})")
        writer.begin("""
            while True:
                move = fablock.Transaction()
                for guard in guards:
                    move.write(guard, 0, b'moved')
                move.commit()
        """)
        time.sleep(0.05)
        reader.begin("""
            with fablock.Stop() as stop:
                threading.Timer(0.5, stop.request).start()
                for domain in domains:
                    with domain.lock() as guard:
                        guard.read(0, 5)
        """)
        time.sleep(0.05)
        writer.process.end()
        scene.attempt("revoke", region, seat)  # Only the paused creator may have watched for its exit.
        promised((outcome := reader.outcome()) in ("done", "Cancelled"), outcome)


@known_bug(steady=False)
def test_peek_calls_revoked_holders_domain_clean_after_a_rival(scene):
    """A rival has overwritten the holder's claim, and no peer is left to sweep."""
    region = scene.region()
    holder = Peer(scene, region)
    holder.run("with table.lock('config') as guard: guard.write(0, b'old')")
    seat = holder.holding("config").seat
    assert scene.attempt("run", "-n", region, "config", "--", "true")[0] == 1
    holder.process.pause()
    scene.fablock("revoke", region, seat)
    dirty = Peer(scene).run(f"fablock.DomainReader({str(region)!r}, 'config').peek([(0, 3)]).dirty")
    promised(dirty, "the peek calls the domain clean")
