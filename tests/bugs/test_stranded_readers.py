"""A lone server whose write has failed refuses everyone, but only until it is restarted."""
import resource

import pytest

from known import promised_outcome
from peers import Peer
from scene import eventually
from servers import Server

READS = {"column": "fablock.ColumnReader(url, 'events').read",
         "domain": "functools.partial(fablock.DomainReader(url, 'plain').peek, [(0, 8)])",
         "dataset": "fablock.DatasetReader(url, 'set').snapshot"}


@pytest.mark.parametrize("kind", READS)
def test_failed_disk_strands_readers(scene, kind):
    server = Server(scene, scene.region()).start()
    reader = Peer(scene, server.url)
    reader.run(f"""
        import functools
        url = {server.url!r}
        table.column("events").append(b"row"), table.domain("plain"), table.dataset("set", {{"n": "int64"}})
        table.close()
        read = {READS[kind]}
        read()
    """)
    resource.prlimit(server.process.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    eventually(lambda: scene.attempt("append", server.url, "events", stdin="row")[0] != 0)
    eventually(lambda: reader.attempt("read()") == "Refused")
    server.process.end()
    server.start()
    eventually(lambda: scene.attempt("cat", server.url, "events")[0] == 0)
    promised_outcome([reader.attempt("read()") for _ in range(5)][-1], bug="Refused")
