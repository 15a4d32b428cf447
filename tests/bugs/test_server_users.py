"""What another local user gets from a server that has no secret."""
import os
import textwrap

from known import known_bug, needs_root, promised
from mirrors import Mirrors
from servers import Server

pytestmark = needs_root

OTHER_USER = """
    import socket, struct
    os.setgroups([]), os.setgid(61234), os.setuid(61234)
    GREETING = b"fabword\\n" + struct.pack("<II", 3, 0) + bytes(32)
"""


def as_other_user(scene, code, *arguments):
    return scene.python(textwrap.dedent(OTHER_USER) + textwrap.dedent(code), *arguments)


def test_read_only_user_voids_writes(scene):
    region = scene.region()
    os.chmod(region, 0o644)
    server = Server(scene, region).start()
    reader = as_other_user(scene, """
        link = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
        replies = link.makefile("rb")

        def status_of(request):
            link.sendall(struct.pack("<I", len(request)) + request)
            while (status := replies.read(struct.unpack("<I", replies.read(4))[0])[0]) == 5:
                pass
            return status

        link.sendall(GREETING), replies.read(len(GREETING))
        print(status_of(struct.pack("<B32xQ4IB7x", 1, 77, 0, 1, 0, 0, 2)))  # It attaches as an observer.
        print(status_of(bytes([2, 0, 0, 8 << 2 | 0, 0])))  # A plain read.
        print(status_of(bytes([2, 1, 1, 8 << 2 | 2, 0])))  # A pinned one, which would count in stream 77.
        """, server.port)
    reader.expect("0")
    reader.expect("0")
    promised(reader.hear() == "2", "a reader's run was recorded")


def test_mirror_dials_other_user(scene):
    mirrors = Mirrors(scene).init()
    listener = as_other_user(scene, """
        door = socket.create_server(("127.0.0.1", 0))
        print(door.getsockname()[1])
        caller = door.accept()[0]
        caller.sendall(GREETING)
        print(len(caller.makefile("rb").read(len(GREETING) + 1)) - len(GREETING))
        """)
    mirrors.addresses[0][2] = f"127.0.0.1:{listener.hear()}"
    mirrors.start(0)
    promised(listener.hear() == "0", "the mirror told another user more than its greeting")


def test_replaced_mirror_forgets_file_mode(scene):
    """With no secret a mirror admits those whom its file's mode admits, so a new file needs that mode."""
    mirrors = Mirrors(scene).init().start().settle()
    for file in mirrors.files:
        file.chmod(0o666)
    mirrors.stop(0)
    mirrors.files[0].unlink()
    mirrors.start(0).settle()
    mode = mirrors.files[0].stat().st_mode & 0o777
    promised(mode == 0o666, f"the new file has mode {mode:o}")


@known_bug
def test_server_refuses_service_in_its_group(scene):
    """The caller has the file's group among its credentials, and not in the group database."""
    region = scene.region()
    os.chown(region, 0, 61234), os.chmod(region, 0o660)
    caller = scene.start(scene.shared_build() / "bin/fablock", "ls", Server(scene, region).start().url,
                         user=61234, group=61234, extra_groups=[], cwd="/", env={})
    status, said = caller.finish()
    assert status == 0 or "group database" in said, said
    promised(status == 0, said)
