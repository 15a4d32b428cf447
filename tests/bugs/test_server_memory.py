"""What a word server keeps for its connections."""
import pathlib
import re

from known import promised
from peers import Peer
from servers import Server


def private_mib(process):
    status = pathlib.Path(f"/proc/{process.pid}/status").read_text()
    return int(re.search(r"RssAnon:\s*(\d+)", status)[1]) >> 10


def test_connections_keep_the_buffers_of_a_burst(scene):
    """Every table writes and reads the same pages, so only its connections can add to the server's memory."""
    tables = 48
    server = Server(scene, scene.region(peers=64, domains=4, size="1G"), "--memory").start()
    peer = Peer(scene)
    peer.run(f"""
        tables = []
        def burst():
            tables.append(fablock.Table({server.url!r}))
            with tables[-1].domain("bytes", 2 << 20).lock() as guard:
                guard.write(0, os.urandom(2 << 20))
                guard.read(0, 2 << 20)
    """)
    peer.run("[burst() for _ in range(8)]")
    before = private_mib(server.process)
    for _ in range(tables):
        peer.run("burst()")
    grown = private_mib(server.process) - before
    print(grown)
    promised(grown < tables * 2 // 3, f"{tables} idle tables take {grown} MiB of their server")
