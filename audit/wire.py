"""A client of the word server's own protocol, written from docs/wire-format.md."""

import hmac
import os
import socket
import struct
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from enum import IntEnum
from pathlib import Path
from typing import NamedTuple

from audit.tls import Tls
from audit.workload import PATIENCE

MAGIC, VERSION = b"fabword\n", 3
GREETING_BYTES = 48
VERB_AT = GREETING_BYTES + 4  # Of the first request.
MIRROR_AT = VERB_AT + 1 + 4 + 13  # The sender's number, in a mirror's second message.
LARGEST_FRAME = 262_208
LARGEST_READ = 262_144
READ, WRITE, PINNED_READ, DISCARD = range(4)
NO_SEAT, BY_OPERATOR = 65_535, 5
MIRRORS, MIRROR_TALK = 3, 9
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
    REDIRECT = 4
    WORKING = 5


class Rejected(Exception):
    def __init__(self, status: Status, said: str) -> None:
        super().__init__(f"{status.name}: {said}")
        self.status = status


class Access(NamedTuple):
    operation: int
    address: int
    size: int
    data: bytes = b""


def reading(address: int, size: int) -> Access:
    return Access(READ, address, size)


def writing(address: int, data: bytes) -> Access:
    return Access(WRITE, address, len(data), data)


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def addresses(region: str, mirror: int = 0) -> list[tuple[str, int]]:
    """The server of each stripe, or one of its mirrors. A region that is opened by path has none."""
    stripes = region.removeprefix("tcp://").split(",") if region.startswith("tcp://") else []
    servers = [(stripe.split("+") * MIRRORS)[mirror] for stripe in stripes]
    return [(host.strip("[]"), int(port)) for host, _, port in (each.rpartition(":") for each in servers)]


def sending_mirror(sent: bytearray) -> int | None:
    """Its number, if the first bytes of a connection with no secret come from a mirror."""
    return sent[MIRROR_AT] if len(sent) > MIRROR_AT and sent[VERB_AT] == MIRROR_TALK else None


def shared_key(secret_file: Path | None) -> bytes:
    if not (path := secret_file or os.environ.get("FABLOCK_SECRET_FILE")):
        return b""
    secret = Path(path).read_bytes().removeprefix(b"\xef\xbb\xbf").strip()
    return hmac.digest(b"fablock word protocol 3", secret, "sha256")


class Connection:
    """Attached to one stripe. Any number of requests may be sent before their answers are read."""

    def __init__(
        self,
        region: str,
        role: Role,
        stripe: int = 0,
        identity: tuple[int, int] = (0, 0),
        secret_file: Path | None = None,
        mirror: int = 0,
    ) -> None:
        servers = addresses(region, mirror)
        self.socket = socket.create_connection(servers[stripe], PATIENCE)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # During a cut the server may drop a connection with no reset, and only a probe finds that out.
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
        self._input = bytearray()
        self._recorded = 0
        self._tls: Tls | None = None
        key = shared_key(secret_file)
        self.socket.sendall(struct.pack("<8sII32x", MAGIC, VERSION, bool(key)))
        self._receive(GREETING_BYTES)
        self._tls = Tls(key) if key else None
        while self._tls and not self._tls.is_ready():
            self.socket.sendall(self._tls.seal())
            self._read_more()
        attach = struct.pack("<32x8sIIIIB7x", os.urandom(8), stripe, len(servers), *identity, role)
        answer = self.ask(ATTACH + attach)
        self.stripe_bytes, self.table_bytes = map(int, struct.unpack_from("<QQ", answer, 32))

    def close(self) -> None:
        self.socket.close()

    def run(self, *accesses: Access) -> bytes:
        """The stream's next run. None is ever sent again."""
        recorded = any(access.operation != READ for access in accesses)
        self._recorded += recorded
        parts, end = [RUN, varint(self._recorded), varint(recorded)], 0
        for operation, address, size, data in accesses:
            distance = (address - end + 2**63) % 2**64 - 2**63
            parts += [varint(size << 2 | operation), varint(distance << 1 ^ distance >> 63), data]
            end = address + size
        return b"".join(parts)

    def frame(self, request: bytes) -> bytes:
        framed = struct.pack("<I", len(request)) + request
        return self._tls.seal(framed) if self._tls else framed

    def send(self, request: bytes) -> None:
        self.socket.sendall(self.frame(request))

    def answer(self) -> bytes:
        while (reply := self._receive(int.from_bytes(self._receive(4), "little")))[0] == Status.WORKING:
            pass
        if reply[0] != Status.DONE:
            raise Rejected(Status(reply[0]), reply[9:].decode(errors="replace"))
        return reply[9:]

    def ask(self, request: bytes) -> bytes:
        self.send(request)
        return self.answer()

    def revoke(self, seat: int, life: int) -> None:
        self.ask(REVOKE + struct.pack("<IIHH", seat, life, NO_SEAT, BY_OPERATOR))

    def last_revoked_life(self, seat: int) -> int:
        return int.from_bytes(self.ask(READ_REVOCATIONS + struct.pack("<II", seat, 1))[:4], "little")

    def _receive(self, size: int) -> bytes:
        while len(self._input) < size:
            self._read_more()
        data = bytes(self._input[:size])
        del self._input[:size]
        return data

    def _read_more(self) -> None:
        if not (data := self.socket.recv(1 << 16)):
            raise ConnectionError("the server closed the connection")
        self._input += self._tls.open(data) if self._tls else data


def leader(region: str, role: Role, stripe: int = 0) -> Connection:
    """The others redirect."""
    for mirror in range(1, MIRRORS if "+" in region else 1):
        with suppress(Rejected):
            return Connection(region, role, stripe, mirror=mirror)
    return Connection(region, role, stripe)


@contextmanager
def every_stripe(region: str, role: Role) -> Iterator[list[Connection]]:
    with ExitStack() as stack:
        stripes = range(len(addresses(region)))
        yield [stack.enter_context(closing(leader(region, role, stripe))) for stripe in stripes]
