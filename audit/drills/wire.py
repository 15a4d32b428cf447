"""What a word server does with requests that the library would never send."""

import struct
from collections.abc import Callable
from contextlib import closing

import fablock

from audit.drills.drill import NEVER_DEAD_MS, Drill, visit
from audit.faults.fleet import await_condition
from audit.faults.server import Server, url
from audit.wire import (
    BY_OPERATOR,
    DISCARD,
    LARGEST_FRAME,
    LARGEST_READ,
    NO_SEAT,
    READ_REVOCATIONS,
    Access,
    Connection,
    Rejected,
    Role,
    reading,
    writing,
)
from audit.workload import PATIENCE, run_command

OURS, THEIRS = (30, 1), (31, 1)  # Seats and lives that no table has taken.
BLANK = bytes(8)


def status_of(action: Callable[[], object]) -> str:
    try:
        action()
    except Rejected as rejected:
        return rejected.status.name
    except ConnectionError:
        return "closed"
    return "DONE"


def answer_to(connection: Connection, sent: bytes) -> str:
    """The status of the next reply, or "closed"."""

    def exchange() -> None:
        connection.socket.sendall(sent)
        connection.answer()

    return status_of(exchange)


def last_word(connection: Connection) -> int:
    """Its address. No domain of these drills reaches so far."""
    return connection.stripe_bytes - len(BLANK)


def read_word(connection: Connection, address: int) -> bytes:
    return connection.ask(connection.run(reading(address, len(BLANK))))


def bad_requests_are_refused(drill: Drill) -> None:
    """Each run begins with a good write, which must not land either."""
    with Server(drill.region("requests", NEVER_DEAD_MS)) as server:
        region = url([server.port])
        with closing(Connection(region, Role.OBSERVER)) as observer:
            word, end = last_word(observer), observer.stripe_bytes
            cases: list[tuple[str, Role, list[Access] | None]] = [
                ("an observer's write", Role.OBSERVER, []),
                ("a write by the control plane", Role.CONTROL, []),
                ("a write across the stripe's end", Role.PEER, [writing(end - 4, BLANK)]),
                ("an address that wraps", Role.PEER, [reading(2**64 - 4, 8)]),
                ("an empty access", Role.PEER, [reading(0, 0)]),
                ("too many bytes read", Role.PEER, [reading(0, LARGEST_READ), reading(0, 1)]),
                ("a write cut short", Role.PEER, [writing(0, BLANK)._replace(size=9)]),
                ("a discard of the lock table", Role.PEER, [Access(DISCARD, 0, 64)]),
                ("an unknown request", Role.PEER, None),
                ("an oversized frame", Role.PEER, [writing(word - LARGEST_FRAME, bytes(LARGEST_FRAME))]),
            ]
            for step, role, bad in cases:
                with closing(Connection(region, role, identity=OURS)) as client:
                    request = b"\xff" if bad is None else client.run(writing(word, b"no trace"), *bad)
                    # A server that closes with bytes unread resets the connection, and its reply may be lost.
                    refusals = ["REFUSED"] + ["closed"] * (len(request) > LARGEST_FRAME)
                    drill.expect(step, answer_to(client, client.frame(request)), *refusals)
                    afterwards = answer_to(client, client.frame(client.run()))
                    drill.expect(f"{step}, afterwards", afterwards, "closed")
            drill.expect("what they left", read_word(observer, word).hex(), BLANK.hex())
        with fablock.Table(region) as table:
            drill.expect("others are served", visit(table, timeout=PATIENCE)[1], False)


def revocations_are_listed(drill: Drill) -> None:
    with Server(drill.region("listed", NEVER_DEAD_MS)) as server:
        region = url([server.port])
        with closing(Connection(region, Role.CONTROL)) as control:
            drill.expect("a seat with no revocation", control.last_revoked_life(OURS[0]), 0)
            control.revoke(OURS[0], 3)
            control.revoke(OURS[0], 2)
            drill.expect("after an earlier life is revoked", control.last_revoked_life(OURS[0]), 3)
            found = status_of(lambda: read_word(Connection(region, Role.PEER, identity=OURS), 0))
            drill.expect("a life before the revoked one", found, "REVOKED")
            with fablock.Table(region) as table:
                seat, life = table.identity
                run_command("revoke", region, seat, check=True)
                listed = struct.unpack("<IHH", control.ask(READ_REVOCATIONS + struct.pack("<II", seat, 1)))
                drill.expect("an operator's revocation", list(listed), [life, NO_SEAT, BY_OPERATOR])


def queued_writes_never_land(drill: Drill) -> None:
    """The victim has thousands of writes under way when it is revoked, and its word is then overwritten."""
    modes: dict[str, list[str]] = {"queue": [], "queue-in-memory": ["--memory"]}
    for name, options in modes.items():
        with Server(drill.region(name, NEVER_DEAD_MS), *options) as server:
            region = url([server.port])
            with closing(Connection(region, Role.CONTROL)) as control, closing(
                Connection(region, Role.PEER, identity=THEIRS)
            ) as heir:
                word, found = last_word(heir), []
                for life in range(1, 11):
                    with closing(Connection(region, Role.PEER, identity=(OURS[0], life))) as victim:
                        writes = [victim.frame(victim.run(writing(word, b"too late"))) for _ in range(2001)]
                        victim.socket.sendall(b"".join(writes[:-1]))
                        control.revoke(OURS[0], life)
                        heir.ask(heir.run(writing(word, BLANK)))
                        ending = answer_to(victim, writes[-1])
                        while ending == "DONE":
                            ending = answer_to(victim, b"")
                        found.append(read_word(heir, word))
                drill.expect(f"{name}: late writes", sum(content != BLANK for content in found), 0)


def greedy_clients_are_shut_out(drill: Drill) -> None:
    """The server's steward would race these clients for its two connections."""
    with Server(drill.region("greedy", NEVER_DEAD_MS), "--max-connections", 2, "--no-steward") as server:
        region = url([server.port])
        with closing(Connection(region, Role.PEER, identity=OURS)) as polite:
            with closing(Connection(region, Role.PEER, identity=THEIRS)) as deaf:
                one_more = status_of(lambda: Connection(region, Role.OBSERVER).close())
                drill.expect("one connection too many", one_more, "REDIRECT")

                def is_dropped() -> bool:
                    read_word(polite, 0)
                    return status_of(lambda: deaf.send(deaf.run())) == "closed"

                deaf.socket.sendall(deaf.frame(deaf.run(reading(0, LARGEST_READ))) * 500)
                await_condition(is_dropped, "a client that never reads to be dropped")
            drill.expect("the other client", answer_to(polite, polite.frame(polite.run())), "DONE")


def forged_frames_end_the_connection(drill: Drill) -> None:
    (secret := drill.folder / "wire-secret").touch(0o600)
    secret.write_text("the wire drill's secret")
    with Server(drill.region("frames", NEVER_DEAD_MS), "--secret-file", secret) as server:

        def connect() -> closing[Connection]:
            return closing(Connection(url([server.port]), Role.PEER, identity=OURS, secret_file=secret))

        with connect() as other:
            write = other.run(writing(last_word(other), b"no trace"))  # As the first of any stream.
            # Each is given the frame that was last accepted, and the one that is due.
            forgeries: dict[str, Callable[[Connection, bytes, bytes], bytes]] = {
                "altered": lambda _, last, due: due[:-1] + bytes([due[-1] ^ 1]),
                "repeated": lambda _, last, due: last,
                "after a dropped one": lambda client, last, due: client.frame(write),
                "not sealed": lambda _, last, due: struct.pack("<I", len(write)) + write,
            }
            for step, forge in forgeries.items():
                with connect() as client:
                    last = client.frame(client.run())
                    drill.expect("a true frame", answer_to(client, last), "DONE")
                    forged = forge(client, last, client.frame(write))
                    drill.expect(f"a frame that is {step}", answer_to(client, forged), "REFUSED", "closed")
            with connect() as client, connect() as stranger:
                found = answer_to(client, stranger.frame(write))
                drill.expect("another connection's frame", found, "REFUSED", "closed")
            with connect() as reader:
                drill.expect("what they left", read_word(reader, last_word(other)).hex(), BLANK.hex())
