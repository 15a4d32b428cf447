"""A peer whose life ends while a server refuses it."""
import time

from known import promised_outcome
from links import serve_stripes
from peers import Peer
from scene import PATIENCE, eventually
from servers import url_of


def test_refused_rejoin_ends_submission_as_revoked(scene):
    first, second = serve_stripes(scene)
    worker = Peer(scene, url_of(first, second), lease=2)
    worker.run("events = table.column('events'); events.append(b'first')")
    seat = worker.seat
    worker.process.pause()
    scene.fablock("revoke", "--wait", PATIENCE, url_of(first, second), seat)
    second.process.end()
    right, second.path = second.path, scene.region("--stripes", 2, name="another")
    second.start()
    worker.process.resume()
    time.sleep(2)  # Any call that looked whether the rejoin has failed yet would take the news of its end.
    promised_outcome(worker.attempt("events.submit(b'second').wait()"), "Refused", bug="Revoked")
    second.process.end()
    second.path = right
    second.start()
    eventually(lambda: worker.attempt("events.submit(b'third').wait()") == "done")
    assert worker.run("[bytes(row).decode() for row in events.read()]") == ["first", "third"]
