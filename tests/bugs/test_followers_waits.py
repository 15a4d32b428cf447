"""How a follower's calls end: at a stop, at a deadline, and through its descriptor."""
import select

import fablock
import pytest

from known import promised, promised_outcome
from peers import STUCK, Peer
from scene import PATIENCE
from servers import Server


@pytest.mark.parametrize("wait, bug",
                         [("follower.read()", "Timeout"), ("asyncio.run(aio.read(follower))", "hung")])
def test_stop_never_ends_followers_aio_read(scene, wait, bug):
    peer = Peer(scene, scene.region())
    peer.run("import asyncio; from fablock import aio")
    peer.run("table.column('events'); follower, stop = table.follow({'events': 0}), fablock.Stop()")
    code = f"threading.Timer(0.2, stop.request).start()\nwith stop: {wait}"
    promised_outcome(peer.attempt(code, STUCK if bug == "hung" else PATIENCE), "Cancelled", bug=bug)


def test_follow_overruns_its_timeout(scene):
    """Its first read has a patience of its own, whatever the call's deadline. So with none it gives up."""
    server = Server(scene, scene.region()).start()
    peer = Peer(scene, server.url)
    peer.run("table.column('events')")
    server.process.pause()
    promised_outcome(peer.attempt("table.follow({'events': 0})", 4 * STUCK), "hung", bug="Unavailable")


def test_followers_descriptor_hides_rows(scene):
    with fablock.Table(scene.region()) as table:
        clicks, orders = (table.dataset(name, {"user": "int64"}) for name in ("clicks", "orders"))
        for dataset in clicks, orders:
            dataset.append((7,))
        clicks.drop_before(1)
        follower = table.follow({"clicks": 0, "orders": 0})
        assert select.select([follower], [], [], PATIENCE)[0]
        with pytest.raises(fablock.errors.Truncated):
            follower.read(0)
        promised(select.select([follower], [], [], STUCK)[0],
                 "the descriptor does not tell of the other name's row")
