"""A waiter gets its turn, and a dead holder's lock, whatever the other peers do."""
import time

from files import flip
from known import needs_namespaces, promised
from peers import CONTAINER, STUCK, Peer
from records import LINE
from scene import FABLOCK, PATIENCE, eventually, within
from servers import Server


def queue_up(scene, region, name, *peers):
    for peer in peers:
        peer.begin(f"guard = table.lock({name!r})")
    eventually(lambda: len(scene.domain(region, name)["waiters"]) == len(peers))


def by_seat(scene, region, count, **options):
    return sorted((Peer(scene, region, **options) for _ in range(count)), key=lambda peer: peer.seat)


def test_damaged_seat_closes_region(scene):
    """A damaged revocation closes its own seat, and no other."""
    region = scene.region()
    flip(region, 4096 + 1024 * LINE, 4)  # Seat 0's, by docs/fabric.md.
    assert "revocation" in scene.attempt("check", region)[1]
    promised((ending := scene.attempt("run", "-w", STUCK, region, "job", "--", "true"))[0] == 0, ending)


def test_paused_neighbour_hides_crash(scene):
    """A crash is acted on at once if any peer runs on that host."""
    region = scene.region()
    standby, idle, leader = by_seat(scene, region, 3)
    leader.holding("leader")
    queue_up(scene, region, "leader", standby)
    time.sleep(0.5)
    idle.process.pause()
    leader.process.end()
    promised(standby.outcome(STUCK) == "done", "the standby waits for the dead leader's lease")


def test_killed_standby_never_swept(scene):
    """The standby dies one request into lock(), behind a leader that lasts."""
    server = Server(scene, scene.region(dead_after_ms=500), "--memory").start()
    standby = Peer(scene, server.url, lease=10)
    assert standby.can_lock("leader")
    Peer(scene, server.url, lease=10).holding("leader")
    server.process.pause()
    standby.begin("table.lock('leader')")
    time.sleep(0.06)
    standby.process.end()
    server.process.resume()

    def report():
        lines = scene.fablock("status", server.url).splitlines()
        return next((line for line in lines if f" {standby.process.pid} " in line and "exited" in line), None)

    eventually(report)
    promised(within(STUCK, lambda: "not yet" not in report()), report())


def test_damaged_seat_keeps_lock_silently(scene):
    """While a seat with both words damaged keeps a lock, a waiter is told why. Its peer's death frees it."""
    region = scene.region()
    holder = Peer(scene, region, lease=600).holding("job")
    seat = holder.seat
    holder.process.pause()
    for word in range(2):
        flip(region, 4096 + (1024 + 3 * seat) * LINE + 8 * word, 4)
    ending = scene.attempt("run", "-w", STUCK, region, "job", "--", "true")
    promised("fablock restore" in ending[1], ending)
    holder.process.end()
    ending = scene.attempt("run", "-w", STUCK, region, "job", "--", "printenv", "FABLOCK_DIRTY")
    promised(ending == (0, "1\n"), ending)


def test_direct_paused_repairer_holds_domain(scene):
    """A survivor that is paused in its sweep keeps none of a dead holder's domains from the others."""
    region = scene.region("--fabric", "direct", domains=4096)
    names, delay = [f"job{number}" for number in range(4000)], 0.004
    for _ in range(20):
        victim, sweeper = Peer(scene, region), Peer(scene, region)
        victim.run(f"guards = table.lock_all({names}); time.sleep(0.15)")
        victim.process.end()
        time.sleep(delay)
        sweeper.process.pause()
        left = scene.status(region)["totals"]["held"]
        if 0 < left < len(names):
            asker = Peer(scene, region)
            promised(asker.attempt(f"guards = table.lock_all({names}, {STUCK})") == "done", asker.value)
            asker.process.end()
        else:
            delay *= 1.5 if left else 0.7
        sweeper.process.end()


@needs_namespaces
def test_cron_job_never_frees_dead_holder(scene):
    """A holder dies with its container. Only jobs that wait for less than its lease come after it."""
    url, lease = Server(scene, scene.region(), "--memory").start().url, 4
    container = scene.start(*CONTAINER, FABLOCK, "run", "--lease", lease, url, "nightly", "--",
                            "sh", "-c", "echo held; read line")
    container.expect("held")
    container.end()
    job = "run", "-w", lease / 8, url, "nightly", "--", "true"
    promised(within(PATIENCE, lambda: scene.attempt(*job)[0] == 0), "every job finds the lock held")
