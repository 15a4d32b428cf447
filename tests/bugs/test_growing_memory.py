"""Programs that repeat a few calls for ever."""
from known import promised
from peers import Peer

MEASURING = """
    import ctypes, gc

    class Heap(ctypes.Structure):
        _fields_ = [(name, ctypes.c_size_t) for name in "a b c d mapped e f in_use g h".split()]

    def heap():
        gc.collect()
        look = ctypes.CDLL(None).mallinfo2
        look.restype = Heap
        return (found := look()).mapped + found.in_use

    def growth(step, times):
        before = heap()
        for _ in range(times):
            step()
        return (heap() - before) / times
"""


def keeps_growing(peer, step, times):
    """A leak shows in every round, and a cache that is filling in only a few."""
    peer.run(MEASURING)
    return all(peer.run(f"growth({step}, {times})") > 64 for _ in range(12))


def test_each_closed_table_keeps_memory(scene):
    region = scene.region("--profile", "free", peers=4, domains=4)
    promised(not keeps_growing(Peer(scene), f"lambda: fablock.Table({str(region)!r}).close()", 50),
             "each table leaves something behind")


def test_follower_keeps_removed_names_until_it_reads(scene):
    peer = Peer(scene, scene.region("--profile", "free", peers=4, domains=4))
    peer.run("events = table.column('events'); follower = table.follow({})")
    promised(not keeps_growing(peer, "lambda: (follower.add({'events': 0}), follower.remove('events'))", 200),
             "each removal leaves something behind")
    peer.run("follower.add({'events': 0}); events.append(b'row')")
    assert peer.run("list(follower.read())") == ["events"]
