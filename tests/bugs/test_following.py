"""Followers behind slow links, after restores and deaths, and short of memory."""
import os

import fablock

from known import promised
from links import Link
from peers import Peer
from scene import PATIENCE, within
from servers import Server


def test_follower_never_passes_large_row(scene):
    region = scene.region(size="256M", domains=4)
    with fablock.Table(region) as table:
        table.column("rows", 32 << 20).append(bytes(17 << 20))
    link = Link(scene, Server(scene, region, "--memory").start(), bytes_a_second=12e6)
    news = fablock.follow(link.url, {"rows": 0}).read(timeout=80)
    promised(news and len(news["rows"][0]) == 17 << 20, "the row never came")


def test_follower_rereads_column_after_restore(scene):
    def add(*rows):
        scene.fablock("append", "--lines", region, "orders", stdin="".join(f"{row}\n" for row in rows))
        return fablock.ColumnReader(region, "orders").bounds()[1]

    region, backup = scene.region(), scene.folder / "nightly"
    add(*range(100))
    scene.fablock("restore", region)
    last_kept = add(*range(100, 130))
    scene.fablock("backup", region, backup)
    scene.fablock("restore", region)
    cursor = add("lost")
    scene.fablock("restore", backup)
    os.rename(backup, region)
    add("new")

    follower = fablock.follow(region, {"orders": cursor})
    try:
        follower.read(PATIENCE)
        assert False, "the follower was not told of the loss"
    except fablock.errors.Truncated as loss:
        promised(loss.next == last_kept and f"read again from {last_kept}" in str(loss),
                 f"{loss.next}: {loss}")
    assert list(map(bytes, follower.read(PATIENCE)["orders"])) == [b"new\n"]


def test_follower_misses_dead_writers_committed_row(scene):
    """The writer is paused, which a follower cannot tell from a death.
    The first column decides, and is not followed."""
    def lacking():
        cursors.update({name: rows.next for name, rows in follower.read(0).items()})
        return [name for name in cursors if readers[name].bounds()[1] != cursors[name]]

    region = scene.region(size="8G", domains=32)
    writer = Peer(scene, region)
    writer.run("columns = [table.column(f'c{n}') for n in range(16)]")
    cursors = {f"c{n}": 0 for n in range(1, 16)}
    follower = fablock.follow(region, cursors)
    readers = {name: fablock.ColumnReader(region, name) for name in cursors}
    for _ in range(60):
        writer.begin("for _ in range(300): fablock.append_all(columns, [b'row'] * 16)")
        cursors.update({name: rows.next for name, rows in follower.read(PATIENCE).items()})
        writer.process.pause()
        promised(within(PATIENCE / 3, lambda: not lacking()),
                 "readers have a row that the follower never gives")
        writer.process.resume()
        assert writer.outcome() == "done" and within(PATIENCE, lambda: not lacking())


def follower_short_of_memory(scene):
    """Once it calls `limit_memory()`, the row in `files` is too large for its `follower`."""
    peer = Peer(scene, scene.region(size="1G", domains=4))
    peer.run("""
        import resource, select
        table.dataset("orders", {"n": "int64"}, 4 << 20).append((7,))
        table.column("files", 256 << 20).append(bytes(150 << 20))
        follower = table.follow({"files": 0})
        def limit_memory():
            mapped = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
            resource.setrlimit(resource.RLIMIT_AS, (mapped + (140 << 20), resource.RLIM_INFINITY))
        def read(timeout):
            try:
                return {name: len(news) for name, news in follower.read(timeout).items()}
            except MemoryError:
                return {"no memory": 1}
    """)
    return peer


def test_follower_skips_rows_after_memory_error(scene):
    peer = follower_short_of_memory(scene)
    peer.run("follower.add({'orders': 0}); limit_memory()")
    reads = [peer.run("(table.dataset('orders').append((7,)), read(0))[1]") for _ in range(20)]
    assert {"no memory": 1} in reads
    peer.run("resource.setrlimit(resource.RLIMIT_AS, (resource.RLIM_INFINITY,) * 2)")
    reads += iter(lambda: peer.run("read(2)"), {})
    promised(sum(each.get("orders", 0) for each in reads) == 21, "the follower passed over rows")
    assert sum(each.get("files", 0) for each in reads) == 1


def test_follower_thread_aborts_on_memory_shortage(scene):
    peer = follower_short_of_memory(scene)
    outcome = peer.attempt("limit_memory(), select.select([follower], [], []), read(0)")
    promised(outcome != "dead", "the follower's thread ended the program")
    assert peer.value[2] == {"no memory": 1}
