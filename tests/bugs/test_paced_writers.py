"""Writers that are faster than their server's disk."""
import os

from known import needs_namespaces, promised
from peers import Peer
from servers import Server
from volumes import small_disk


@needs_namespaces
def test_checkpoint_fails_guards_write(scene):
    """Each write changes as many pages as the disk takes in 2.7 s. The file is in memory."""
    small_disk(scene, "2G")
    path = scene.region("--profile", "free", name="disk/file", domains=4, peers=4, size="8G")
    server = Server(scene, path).start(env=os.environ | {"LD_PRELOAD": str(scene.program("narrow_disk"))})
    writer = Peer(scene, server.url).holding("index")
    for first in range(0, 120_000, 20_000):
        write = f"guard.write_all([(({first} + page) * 4096, b'scatter!') for page in range(20_000)])"
        promised(writer.attempt(write) == "done", writer.value)
    promised(writer.attempt("guard.unlock()") == "done", writer.value)
