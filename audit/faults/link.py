"""One host's link to the word servers: a proxy on loopback that can be cut in either direction."""

import asyncio
import threading
from collections.abc import Callable
from contextlib import suppress

from audit.wire import MIRROR_AT, sending_mirror


class Link:
    """A cut holds bytes back and delivers them when it heals, as TCP does, however late that is."""

    def __init__(self, server_ports: list[int], round_trip: float = 0) -> None:
        self._delay = round_trip / 2
        self._tripwire = b""
        self._loop = asyncio.new_event_loop()
        self._flowing = {(port, way): asyncio.Event() for port in server_ports for way in ("up", "down")}
        self._connections: set[object] = set()  # The loop itself keeps no task alive.
        self._outcasts: tuple[int, ...] = ()
        self._senders: dict[asyncio.Event, int] = {}  # The gate of each connection from a mirror, and whose.
        self._peers: set[asyncio.StreamWriter] = set()
        self._listeners = [self._loop.run_until_complete(self._listen(port)) for port in server_ports]
        self.ports = [int(listener.sockets[0].getsockname()[1]) for listener in self._listeners]
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()
        self.heal()

    def cut(self, *directions: str, only_port: int | None = None) -> None:
        for (port, direction), flowing in self._flowing.items():
            if direction in directions and only_port in (None, port):
                self._soon(flowing.clear)

    def cut_at(self, pattern: bytes) -> None:
        """Cuts a direction to a stripe just before the first of its bytes that match."""
        self._tripwire = pattern

    def cut_mirrors(self, *numbers: int) -> None:
        """Cuts only the connections that these mirrors have made to this one, or make from now on."""
        self._outcasts = numbers
        self._soon(self._admit)

    def heal(self) -> None:
        self._tripwire, self._outcasts = b"", ()
        self._soon(self._admit)
        for flowing in self._flowing.values():
            self._soon(flowing.set)

    def reset(self) -> None:
        """Ends the peers' side of every connection. What they sent before still goes to the server."""

        def abort() -> None:
            for peer in self._peers:
                peer.transport.abort()

        self._soon(abort)

    def close(self) -> None:
        asyncio.run_coroutine_threadsafe(self._shut_down(), self._loop).result()
        self._soon(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def _soon(self, action: Callable[[], object]) -> None:
        self._loop.call_soon_threadsafe(action)

    def _admit(self) -> None:
        for admitted, sender in self._senders.items():
            (admitted.clear if sender in self._outcasts else admitted.set)()

    async def _shut_down(self) -> None:
        for listener in self._listeners:
            listener.close()
        while others := asyncio.all_tasks() - {asyncio.current_task()}:
            for task in others:
                task.cancel()
            await asyncio.gather(*others, return_exceptions=True)

    async def _listen(self, port: int) -> asyncio.Server:
        async def connect(from_peer: asyncio.StreamReader, to_peer: asyncio.StreamWriter) -> None:
            self._connections.add(asyncio.current_task())
            self._peers.add(to_peer)
            (admitted := asyncio.Event()).set()
            opening = bytearray()

            def recognise(data: bytes) -> None:
                if len(opening) <= MIRROR_AT:
                    opening.extend(data)
                    if (sender := sending_mirror(opening)) is not None:
                        self._senders[admitted] = sender
                        self._admit()

            with suppress(OSError, asyncio.CancelledError):
                from_server, to_server = await asyncio.open_connection("127.0.0.1", port)
                await asyncio.gather(
                    self._pump(from_peer, to_server, self._flowing[port, "up"], admitted, recognise),
                    self._pump(from_server, to_peer, self._flowing[port, "down"], admitted),
                )
            self._connections.discard(asyncio.current_task())
            self._peers.discard(to_peer)
            self._senders.pop(admitted, None)
            to_peer.close()

        return await asyncio.start_server(connect, "127.0.0.1", 0)

    async def _pump(
        self,
        source: asyncio.StreamReader,
        sink: asyncio.StreamWriter,
        flowing: asyncio.Event,
        admitted: asyncio.Event,
        watch: Callable[[bytes], None] = lambda _: None,
    ) -> None:
        with suppress(OSError):
            while data := await source.read(1 << 16):
                watch(data)
                if self._tripwire and self._tripwire in data:
                    flowing.clear()
                await admitted.wait()
                await flowing.wait()
                self._loop.call_later(self._delay, self._deliver, sink, data)
                await sink.drain()
        await admitted.wait()
        await flowing.wait()
        self._loop.call_later(self._delay, sink.close)

    @staticmethod
    def _deliver(sink: asyncio.StreamWriter, data: bytes) -> None:
        if not sink.is_closing():
            sink.write(data)
