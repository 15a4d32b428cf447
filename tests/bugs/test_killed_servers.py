"""A killed server leaves nothing in the way of the next."""
import socket

from known import promised
from scene import FABLOCK
from servers import Server


def test_a_server_that_is_killed_as_it_starts_frees_its_port(scene):
    """Until its steward has started, that process shares the listening socket."""
    server = Server(scene, scene.region(peers=4, domains=8, size="16M"))
    for _ in range(100):
        process = scene.start(FABLOCK, "serve", server.path, "--listen", server.address, "--threads", 2)
        assert any(server.url.encode() in line for line in process.stdout)
        process.end()
        with socket.socket() as caller:
            promised(caller.connect_ex(("127.0.0.1", server.port)) != 0, "something still listens")
