"""Word servers on loopback, and faulty links to them."""
import contextlib
import socket
import threading

from scene import FABLOCK, eventually


def reserve_port(scene):
    """The kernel picks it, and an idle socket keeps it from others until the scene ends."""
    keeper = scene.enter_context(socket.socket())
    keeper.bind(("127.0.0.1", 0))
    keeper.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return keeper.getsockname()[1]


def url_of(*stripes):
    return "tcp://" + ",".join(stripe.address for stripe in stripes)


class Server:
    """`fablock serve` for one file. It has the same port at every start."""

    def __init__(self, scene, path, *options):
        self.scene, self.path, self.options = scene, path, options
        self.port = reserve_port(scene)
        self.address = f"127.0.0.1:{self.port}"
        self.url = url_of(self)
        self.log = scene.folder / f"server-{self.port}.log"
        self.process = None

    def launch(self, *options, command=(FABLOCK,), **how):
        arguments = "serve", self.path, "--listen", self.address, "--threads", 2, *self.options, *options
        with self.log.open("w") as log:
            self.process = self.scene.start(*command, *arguments, stdout=log, **how)

    def try_start(self, *options, **how):
        """False if it exits instead of serving."""
        self.launch(*options, **how)
        eventually(lambda: self.url in self.said() or self.process.poll() is not None)
        return self.process.poll() is None

    def start(self, *options, **how):
        assert self.try_start(*options, **how), self.said()
        return self

    def said(self):
        return self.log.read_text(errors="replace")


class Relay:
    """Forwards to a server. Clearing `requests` or `replies` holds that direction, until it is set again."""

    def __init__(self, scene, server):
        self.server = server
        self.door = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.door.getsockname()[1]}"
        self.url = url_of(self)
        self.requests, self.replies = threading.Event(), threading.Event()
        self.sockets = []
        self.mend()
        threading.Thread(target=self._accept, daemon=True).start()
        scene.callback(self._close)

    def cut(self):
        self.requests.clear()
        self.replies.clear()

    def mend(self):
        self.requests.set()
        self.replies.set()

    def drop(self):
        """Ends every connection, with whatever it holds."""
        ended, self.sockets = self.sockets, []
        for end in ended:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def _close(self):
        self.door.shutdown(socket.SHUT_RDWR)
        self.door.close()
        self.drop()
        self.mend()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                self._connect(self.door.accept()[0])

    def _connect(self, near):
        try:
            far = socket.create_connection(("127.0.0.1", self.server.port))
        except OSError:
            return near.close()
        self.sockets += near, far
        for source, sink, allowed in (near, far, self.requests), (far, near, self.replies):
            source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self._pump, args=(source, sink, allowed), daemon=True).start()

    @staticmethod
    def _pump(source, sink, allowed):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                allowed.wait()
                sink.sendall(data)
        allowed.wait()
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
