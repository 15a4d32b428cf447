"""Links to word servers that are slow, or that fail at a chosen request."""
import contextlib
import math
import queue
import socket
import threading
import time

from servers import Relay, Server

REVOKE = b"\x0d\0\0\0\x03"  # How that request starts, by docs/wire-format.md.


def serve_stripes(scene, count=2, **shape):
    """Domains are dealt in turn, and the first goes to stripe 1."""
    region = scene.region("--stripes", count, **shape)
    return [Server(scene, region, "--stripe", stripe).start() for stripe in range(count)]


class Link(Relay):
    """`on_request(connection, data)` and `on_reply` see each piece first, and may cut the link."""

    def __init__(self, scene, server, round_trip=0, bytes_a_second=math.inf):
        self.round_trip, self.bytes_a_second = round_trip, bytes_a_second
        self.on_request = self.on_reply = lambda connection, data: None
        super().__init__(scene, server)

    @property
    def is_cut(self):
        return not self.requests.is_set()

    def cut_after(self, count, connection=None):
        """So many more requests pass, on that connection or on all together."""
        def count_down(source, _):
            nonlocal count
            if connection in (None, source):
                if count == 0:
                    self.cut()
                count -= 1
        self.on_request = count_down

    def connection_of(self, peer):
        """The one for that peer's calls, which its heartbeats do not use."""
        mark, found = b"a mark for the link", queue.SimpleQueue()
        self.on_request = lambda connection, data: mark in data and found.put(connection)
        peer.run(f"with table.lock(f'mark{{table.identity.seat}}') as marked: marked.write(0, {mark})")
        return found.get_nowait()

    def _pump(self, source, sink, allowed):
        wire = queue.SimpleQueue()
        threading.Thread(target=self._deliver, args=(wire, sink, allowed), daemon=True).start()
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                self.on_request(source, data) if allowed is self.requests else self.on_reply(sink, data)
                wire.put((time.monotonic() + self.round_trip / 2, data))
                time.sleep(len(data) / self.bytes_a_second)
        wire.put((time.monotonic() + self.round_trip / 2, b""))

    @staticmethod
    def _deliver(wire, sink, allowed):
        with contextlib.suppress(OSError):
            while True:
                due, data = wire.get()
                time.sleep(max(0, due - time.monotonic()))
                allowed.wait()
                if not data:
                    return sink.shutdown(socket.SHUT_RDWR)
                sink.sendall(data)
