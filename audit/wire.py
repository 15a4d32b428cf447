"""A client of the word server's own protocol, written from docs/wire-format.md."""

import ctypes
import hashlib
import os
import socket
import struct
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from enum import IntEnum
from pathlib import Path

from audit.workload import PATIENCE

MAGIC, VERSION = b"fabword\n", 2
GREETING_BYTES = 48
SEAL_BYTES = 16
LARGEST_FRAME = 65_600
LARGEST_READ = 65_536
NO_SEAT, BY_OPERATOR = 65_535, 5
ATTACH, RUN, REVOKE, READ_REVOCATIONS = b"\1", b"\2", b"\3", b"\4"


class Role(IntEnum):
    PEER = 1
    OBSERVER = 2
    CONTROL = 4


class Status(IntEnum):
    DONE = 0
    REVOKED = 1
    REFUSED = 2
    FULL = 3


class Rejected(Exception):
    def __init__(self, status: Status, said: str) -> None:
        super().__init__(f"{status.name}: {said}")
        self.status = status


def reading(address: int, size: int) -> bytes:
    return struct.pack("<BQI", 1, address, size)


def writing(address: int, data: bytes) -> bytes:
    return struct.pack("<BQI", 2, address, len(data)) + data


def addresses(region: str) -> list[tuple[str, int]]:
    """The server of each stripe. A region that is opened by path has none."""
    servers = region.removeprefix("tcp://").split(",") if region.startswith("tcp://") else []
    return [(host.strip("[]"), int(port)) for host, _, port in (each.rpartition(":") for each in servers)]


def shared_key(secret_file: Path | None) -> bytes:
    if not (path := secret_file or os.environ.get("FABLOCK_SECRET_FILE")):
        return b""
    secret = Path(path).read_bytes().removeprefix(b"\xef\xbb\xbf").strip()
    return hashlib.blake2b(secret, digest_size=32).digest()


class Seal:
    """One direction of a connection that has a secret."""

    def __init__(self, shared: bytes, direction: int, greetings: bytes) -> None:
        self._key = hashlib.blake2b(bytes([direction]) + greetings, key=shared, digest_size=32).digest()
        self._sodium = ctypes.CDLL("libsodium.so.23")
        self._frames = 0

    def close(self, message: bytes) -> bytes:
        sealed = ctypes.create_string_buffer(len(message) + SEAL_BYTES)
        self._sodium.crypto_aead_chacha20poly1305_ietf_encrypt(
            sealed, None, *self._sized(message), *self._sized(b""), None, self._nonce(), self._key
        )
        return sealed.raw

    def open(self, sealed: bytes) -> bytes:
        message = ctypes.create_string_buffer(len(sealed) - SEAL_BYTES)
        if self._sodium.crypto_aead_chacha20poly1305_ietf_decrypt(
            message, None, None, *self._sized(sealed), *self._sized(b""), self._nonce(), self._key
        ):
            raise ConnectionError("the server's frame is not authentic")
        return message.raw

    @staticmethod
    def _sized(data: bytes) -> tuple[bytes, ctypes.c_ulonglong]:
        return data, ctypes.c_ulonglong(len(data))

    def _nonce(self) -> bytes:
        self._frames += 1
        return struct.pack("<Q4x", self._frames - 1)


class Connection:
    """Attached to one stripe. Any number of requests may be sent before their answers are read."""

    def __init__(
        self,
        region: str,
        role: Role,
        stripe: int = 0,
        identity: tuple[int, int] = (0, 0),
        secret_file: Path | None = None,
    ) -> None:
        servers = addresses(region)
        self.socket = socket.create_connection(servers[stripe], PATIENCE)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # During a cut the server may drop a connection with no reset, and only a probe finds that out.
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
        self._replies = self.socket.makefile("rb")
        key = shared_key(secret_file)
        greeting = struct.pack("<8sII32s", MAGIC, VERSION, bool(key), os.urandom(32) if key else b"")
        self.socket.sendall(greeting)
        greetings = greeting + self._receive(GREETING_BYTES)
        self._seals = [Seal(key, direction, greetings) for direction in (0, 1) if key]
        answer = self.ask(ATTACH + struct.pack("<40xIIIIB7x", stripe, len(servers), *identity, role))
        self.stripe_bytes, self.table_bytes = map(int, struct.unpack_from("<QQ", answer, 40))

    def close(self) -> None:
        self._replies.close()
        self.socket.close()

    def frame(self, request: bytes) -> bytes:
        content = self._seals[0].close(request) if self._seals else request
        return struct.pack("<I", len(content)) + content

    def send(self, request: bytes) -> None:
        self.socket.sendall(self.frame(request))

    def answer(self) -> bytes:
        reply = self._receive(int.from_bytes(self._receive(4), "little"))
        reply = self._seals[1].open(reply) if self._seals else reply
        if reply[0] != Status.DONE:
            raise Rejected(Status(reply[0]), reply[9:].decode())
        return reply[9:]

    def ask(self, request: bytes) -> bytes:
        self.send(request)
        return self.answer()

    def revoke(self, seat: int, life: int) -> None:
        self.ask(REVOKE + struct.pack("<IIHH", seat, life, NO_SEAT, BY_OPERATOR))

    def last_revoked_life(self, seat: int) -> int:
        return int.from_bytes(self.ask(READ_REVOCATIONS + struct.pack("<II", seat, 1))[:4], "little")

    def _receive(self, size: int) -> bytes:
        if len(data := self._replies.read(size)) < size:
            raise ConnectionError("the server closed the connection")
        return data


@contextmanager
def every_stripe(region: str, role: Role) -> Iterator[list[Connection]]:
    with ExitStack() as stack:
        stripes = range(len(addresses(region)))
        yield [stack.enter_context(closing(Connection(region, role, stripe))) for stripe in stripes]
