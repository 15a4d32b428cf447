"""A link to a word server that breaks for good when certain bytes pass."""
import contextlib
import socket
import threading


class Relay:
    def __init__(self, url, trigger, deliver):
        """With `deliver`, the message with `trigger` reaches the server, and only its answer is lost."""
        self.server = ("127.0.0.1", int(url.rpartition(":")[2]))
        self.trigger, self.deliver, self.broken = trigger, deliver, False
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"tcp://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with self.listener, contextlib.suppress(OSError):
            while True:
                client = self.listener.accept()[0]
                server = socket.create_connection(self.server)
                for ends in (client, server), (server, client):
                    threading.Thread(target=self.forward, args=ends, daemon=True).start()

    def forward(self, source, sink):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and not self.broken:
                if self.trigger in data:
                    self.broken = True
                    self.listener.shutdown(socket.SHUT_RDWR)
                    if not self.deliver:
                        break
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
