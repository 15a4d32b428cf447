"""Somebody else listens on the port that a server has left."""
import os
import signal

import pytest

from known import needs_root, promised
from mirrors import Mirrors
from peers import Peer
from scene import eventually
from servers import Server

# It welcomes each caller to the region that the caller names, and prints whether a request followed.
STRANGER = """
    import socket, struct
    os.setgroups([]), os.setgid(61234), os.setuid(61234)
    GREETING = b"fabword\\n" + struct.pack("<II", 3, 0) + bytes(32)
    HELLO, OPEN, MESSAGE = b"\\x20", 0, 1

    def listen_to(caller):
        stream = caller.makefile("rb")

        def hear():
            try:
                return stream.read(int.from_bytes(stream.read(4), "little"))
            except OSError:
                return b""

        def send(*messages):
            try:
                caller.sendall(b"".join(struct.pack("<I", len(each)) + each for each in messages))
            except OSError:
                pass

        def welcome(attach):
            return struct.pack("<BQ16sQ48x", 0, 1, attach[1:17], 1 << 48)

        def say(way, request):
            os.write(1, f"{way} {'request' if request else 'nothing'}\\n".encode())

        caller.sendall(GREETING)
        stream.read(len(GREETING))
        if (first := hear()) != HELLO:
            send(welcome(first))
            return say("direct", hear())
        send(bytes(9))
        while piece := hear():
            size = next(place for place, byte in enumerate(piece, 1) if byte < 128)
            head, kind = piece[:size], piece[0] % 4
            if kind == OPEN:
                send(head, bytes([head[0] + MESSAGE]) + head[1:] + welcome(piece[size + 1:]))
            else:
                say("relayed", kind == MESSAGE)

    threading.excepthook = lambda _: None
    door = socket.create_server(("127.0.0.1", int(sys.argv[1])))
    print("listening")
    while True:
        threading.Thread(target=listen_to, args=door.accept()[:1]).start()
"""


def take_port(scene, address):
    stranger = scene.python(STRANGER, address.rpartition(":")[2])
    stranger.expect("listening")
    return stranger


def expect_to_be_told_nothing(stranger, way="direct"):
    calls = 0
    while calls < 3:
        heard = stranger.hear()
        promised(heard.endswith("nothing"), "a peer believed another user's welcome")
        calls += heard.startswith(way)


@needs_root
def test_stranger_on_dead_mirrors_port_takes_writes(scene):
    mirrors = Mirrors(scene).init().start().settle()
    peer = Peer(scene, mirrors.url).holding("payroll")
    mirrors.stop(0, 1, sign=signal.SIGKILL)
    stranger = take_port(scene, mirrors.addresses[0][0])
    expect_to_be_told_nothing(stranger)
    mirrors.stop(2)
    stranger.end()
    mirrors.start().settle()
    eventually(lambda: peer.attempt("guard.write(0, b'salaries')") == "done")


@needs_root
@pytest.mark.parametrize("way", ["direct", "relayed"])
def test_stranger_on_lone_servers_port_is_told_nothing(scene, way):
    server = Server(scene, scene.region()).start()
    if way == "relayed":
        assert scene.spawn("relay", server.url).hear().startswith("relaying")
    peer = Peer(scene, server.url).holding("payroll")
    peer.run("columns = [table.column(str(number)) for number in range(16)]")
    peer.begin("""
        def keep_submitting():
            while True:
                [column.submit(b"row") for column in columns], time.sleep(0.001)
        threading.Thread(target=keep_submitting, daemon=True).start()
        while len(columns[0].read()) < 200:
            time.sleep(0.01)
    """).outcome()
    server.process.end()
    expect_to_be_told_nothing(take_port(scene, server.address), way)
    eventually(lambda: peer.attempt("guard.write(0, b'salaries')") == "Unavailable" and "61234" in peer.value)


@needs_root
def test_mirrors_of_several_users_still_take_over(scene):
    """Each user may write the others' files, which is all that tells it from a stranger."""
    mirrors = Mirrors(scene).init().start().settle()
    mirrors.stop()
    program = scene.shared_build() / "bin/fablock"
    for number, file in enumerate(mirrors.files):
        user, home = 61240 + number, scene.folder / f"home{number}"
        home.mkdir()
        file = file.rename(home / "file")
        file.chmod(0o666)
        os.chown(home, user, user), os.chown(file, user, user)
        mirrors.processes[number] = scene.start(
            program, "serve", file, "--mirror", number, "--cluster", mirrors.url, "--moved",
            user=user, group=user, extra_groups=[], cwd=home, env={"HOME": str(home)})
    peer = Peer(scene, mirrors.settle().url).holding("payroll")
    leader = eventually(lambda: [one["mirror"] for one in mirrors.look() if one["role"] == "leader"])[0]
    mirrors.stop(leader, sign=signal.SIGKILL)
    eventually(lambda: peer.attempt("guard.write(0, b'salaries')") == "done")


@pytest.mark.parametrize("heir", ["another region", "another mirror"])
def test_status_takes_stranger_for_dead_mirror(scene, heir):
    mirrors = Mirrors(scene).init().start().settle()
    first_addresses = list(mirrors.addresses[0])
    mirrors.move(2)
    if heir == "another mirror":
        mirrors.move(1, first_addresses[2])
    else:
        others = Mirrors(scene)
        others.addresses[0][2] = first_addresses[2]
        others.files[2] = scene.region("--mirrors", 3, name="other", size="64M")
        eventually(lambda started=others.start(2): started.look()[2]["role"] == "starting")
    mirrors.stop(2, sign=signal.SIGKILL)
    mirrors.addresses[0] = first_addresses

    def look_at_two():
        seen = mirrors.look()
        return sum(one["role"] != "unreachable" for one in seen) >= 2 and seen

    seen = eventually(look_at_two)
    promised([one["mirror"] for one in seen if one["role"] == "unreachable"] == [2], seen)
