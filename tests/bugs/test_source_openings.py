"""What an opening of a source says when it runs out of time."""
import fablock
import pytest

from known import promised
from links import Link
from servers import Server


def test_timed_out_opening_closes_running_source(scene):
    """The link is too slow to read back to the source's last row, so the deadline passes in that read."""
    region = scene.region(domains=2, size="512M")
    with fablock.Table(region) as table:
        events = table.column("events")
        events.source("kafka/7").append(b"first", 1)
        for _ in range(64):
            events.submit_many([bytes(1000)] * 1000).wait()
        del events
    server = Server(scene, region).start()
    slow = Link(scene, server, bytes_a_second=1 << 20)
    with fablock.Table(server.url) as near, fablock.Table(slow.url) as far:
        worker = near.column("events").source("kafka/7")
        for offset in range(2, 12):
            with pytest.raises(fablock.Error) as failed:
                far.column("events").source("kafka/7", timeout=offset / 2)
            try:
                worker.append(b"next", offset)
            except fablock.errors.SourceClosed:
                break
            near.column("events").submit_many([bytes(1000)] * 8000).wait()
        else:
            pytest.fail("no opening got as far as the table of sources")
    promised(failed.type is fablock.errors.Unavailable,
             f"the worker was shut out by an opening that gave {failed.value!r}")
