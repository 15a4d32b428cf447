"""A peer is revoked while one of its threads is in the last steps of an unlock.
A signal stalls that thread at a random step, so each test tries many times."""
import ctypes
import errno
import signal
import time

from known import known_bug, promised
from peers import Peer
from scene import Scene, eventually

TRYING = 10  # Seconds.
MOMENT = 0.05  # A call that takes longer is taken to be waiting for the stalled thread.
REVOKED = errno.EKEYREVOKED
STALL, WAKE = signal.SIGUSR1, signal.SIGUSR2
# It uses the C interface, since Python's unlock by path keeps the interpreter's lock.
PROGRAM = f"""
    import ctypes
    from ctypes import byref, c_int64, c_void_p
    libc, c = ctypes.CDLL(None), ctypes.CDLL({str(Scene.program("c_interface"))!r})
    libc.signal({STALL:d}, libc.pause), libc.signal({WAKE:d}, libc.getpid)
    table, leader, domain, events, guard, row = (c_void_p() for _ in range(6))
    FOREVER, ZERO = c_int64(2**63 - 1), c_int64(0)

    def take_turns():
        global unlocked
        while going:
            unlocked = None
            if c.fablock_lock(leader, byref(guard)) in (0, {errno.EOWNERDEAD}):
                unlocked = c.fablock_unlock(byref(guard))

    def start(region):
        global going, thread, unlocked
        unlocked = row.value = None
        assert c.fablock_open(region.encode(), None, byref(table)) == 0
        assert c.fablock_domain_open(table, b"leader", ZERO, FOREVER, byref(leader)) == 0
        assert c.fablock_domain_open(table, b"events", ZERO, FOREVER, byref(domain)) == 0
        assert c.fablock_column_open(domain, 0, byref(events)) == 0
        going, thread = True, threading.Thread(target=take_turns)
        thread.start()
        return thread.native_id

    def submit():
        return c.fablock_submit(events, b"row", c_int64(3), FOREVER, None, ZERO, byref(row))

    def wait():
        return c.fablock_submission_wait(row, FOREVER, ctypes.create_string_buffer(256)) if row else None

    def finish():
        global going
        going = False
        thread.join()
        results = unlocked, wait()
        c.fablock_submission_close(row), c.fablock_column_close(events)
        c.fablock_domain_close(domain), c.fablock_domain_close(leader), c.fablock_close(table)
        return results
"""


class Trial:
    """One life of the peer, whose thread is stalled somewhere in its turns at the lock."""

    def __init__(self, scene, region, peer):
        self.scene, self.region, self.peer = scene, region, peer
        self.thread = peer.run(f"start({region!r})")
        time.sleep(0.002)
        self.signal(STALL)

    def signal(self, number):
        ctypes.CDLL(None).tgkill(self.peer.process.pid, self.thread, number)

    def wake_until_answered(self):
        eventually(lambda: self.signal(WAKE) or self.peer.outcome(0.002) == "done")

    def revoke_after(self, order):
        """False if the order or the revocation waits for the stalled thread."""
        if self.peer.attempt(f"going = False; {order}", MOMENT) != "done":
            self.wake_until_answered()
            return False
        return self.scene.attempt("revoke", "-w", 1, "--pid", self.peer.process.pid, self.region)[0] == 0

    def finish(self):
        """Gives the results of the thread's last unlock and of the row. Either may be None."""
        self.peer.begin("finish()")
        self.wake_until_answered()
        return tuple(self.peer.value)


def trials_with_the_lock_free(scene):
    """Each comes with a second peer, which has had the lock since the thread was stalled."""
    region = scene.region()
    peer, other = Peer(scene), Peer(scene, region)
    peer.run(PROGRAM)
    deadline = time.monotonic() + TRYING
    while time.monotonic() < deadline:
        trial = Trial(scene, region, peer)
        if other.can_lock("leader", 0.002):
            yield trial, other
        else:
            trial.finish()


@known_bug(steady=False)
def test_row_outlives_revoked_unlock_by_path(scene):
    for trial, _ in trials_with_the_lock_free(scene):
        revoked, results = trial.revoke_after("submit(), wait()"), trial.finish()
        promised(not revoked or results != (REVOKED, 0), "a lost guard's row followed the next owner's hold")


@known_bug(steady=False)
def test_returning_unlock_refuses_rows(scene):
    for trial, other in trials_with_the_lock_free(scene):
        other.holding("events")
        revoked = trial.revoke_after("submit()")
        other.run("guard.unlock()")
        time.sleep(MOMENT)  # The row meets the revocation.
        results = trial.finish()
        promised(not revoked or results != (0, REVOKED), "the row was refused, though the unlock succeeded")
