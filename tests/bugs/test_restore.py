"""`fablock restore` as a command. tests/restore has what it makes of a region."""
import json
import pathlib
import signal
import socket
import struct
import subprocess

import fablock
import pytest

from files import copy, find_all, flip, overwrite, peek
from known import promised
from mirrors import Mirrors
from scene import PATIENCE, eventually
from servers import Server, url_of

OK, REFUSED, WORKING = 0, 2, 5
REGION_AT = 2 << 20


def test_a_second_restore_prints_the_losses_that_the_first_could_not(scene):
    region = scene.region("--fabric", "direct")
    with fablock.Table(region) as table:
        table.column("events").append(b"a row")
    [name] = find_all(region, b"events\0")
    for bit in 1, 10:
        flip(region, name, bit)
    with open("/dev/full", "w") as full:
        assert scene.attempt("restore", "--accept-loss", region, stdout=full)[0] != 0

    status, said = scene.attempt("restore", region)
    assert status == 65 and "recovered-1-1" in said
    losses = json.loads(scene.fablock("restore", "--accept-loss", "--json", region))["losses"]
    promised(len(losses) == 1, f"the second restore names {losses}")
    assert "recovered-1-1" in losses[0]["message"]
    assert scene.fablock("cat", region, "recovered-1-1") == "a row"
    assert json.loads(scene.fablock("restore", "--json", region))["losses"] == []


@pytest.mark.parametrize("line", [0, REGION_AT], ids=["label", "header"])
def test_restore_refuses_flipped_header(scene, line):
    region = scene.region(size="16M")
    scene.fablock("append", region, "events", stdin="a row")
    for word in range(8):
        flip(region, line + 8 * word, 1 + 7 * word)
        assert scene.attempt("cat", region, "events")[0] != 0
        ending = scene.attempt("restore", region)
        promised(ending[0] == 0, ending)
        assert scene.fablock("cat", region, "events") == "a row"


def greet_as_a_restore(server, known_format):
    """Gives the reply's status."""
    greeting = b"fabword\n" + struct.pack("<II", 3, 0) + bytes(32)
    attach = struct.pack("<B32xQ4I5B3x", 1, 77, 0, 1, 0, 0, 4, 1, 1, 0, known_format)
    link = socket.create_connection(("127.0.0.1", server.port), PATIENCE)
    with link, link.makefile("rb") as replies:
        link.sendall(greeting + struct.pack("<I", len(attach)) + attach)
        replies.read(len(greeting))
        while (status := replies.read(struct.unpack("<I", replies.read(4))[0])[0]) == WORKING:
            pass
        return status


def test_old_restore_closes_upgraded_region(scene):
    archive = pathlib.Path(__file__).parents[1] / "server/version2/marked.tar.xz"
    subprocess.run(["tar", "-xf", archive, "--no-same-owner", "-C", scene.folder, "lone"], check=True)
    server = Server(scene, scene.folder / "lone").start("--moved")
    assert [greet_as_a_restore(server, known) for known in (0, 1, 4, 5, 6)] == [REFUSED] * 4 + [OK]
    scene.grant(server.url, "a")
    for as_format_2_or_3 in 0, 1:
        promised(greet_as_a_restore(server, as_format_2_or_3) == REFUSED, "it may begin")
    scene.fablock("restore", "--above", 9, server.url)


def test_failed_restore_closes_healthy_stripe(scene):
    mirrors = Mirrors(scene).init().start().settle()
    scene.fablock("append", mirrors.url, "events", stdin="a row")
    mirrors.stop()
    for file in mirrors.files[1:]:
        file.rename(f"{file}.aside")
    mirrors.start()
    eventually(lambda: any("lost their data" in mirror["note"] for mirror in mirrors.look()))
    status, said = scene.attempt("restore", "--accept-loss", mirrors.url)
    assert status != 0 and "--above" in said, said
    promised(all(mirror["role"] != "leader" for mirror in mirrors.look()), "the restore has begun")
    scene.restore_with_loss("--above", 1, mirrors.url)
    assert scene.fablock("cat", mirrors.url, "events") == "a row"


def test_restore_of_one_stripes_file_drops_rows(scene):
    files = scene.region("--stripes", 2), scene.folder / "other"
    copy(*files)
    servers = [Server(scene, file, "--stripe", stripe).start() for stripe, file in enumerate(files)]
    url = url_of(*servers)
    peer = scene.python("""
        with fablock.Table(sys.argv[1]) as table:
            fablock.append_all([table.column("a"), table.column("b")], [b"row", b"row"])
    """, url)
    assert peer.finish() == (0, "")
    for server in servers:
        server.process.end()
        status, said = scene.attempt("restore", "--above", 9, server.path)
        promised(status != 0 and "URL" in said, said)
        server.start()
    assert [scene.fablock("cat", url, name) for name in "ab"] == ["row", "row"]


@pytest.mark.parametrize("moved", [0, 1])
def test_moved_stripes_old_file_restores_by_path(scene, moved):
    region = scene.region("--stripes", 2, peers=2)
    servers = [Server(scene, region, "--stripe", stripe).start() for stripe in range(2)]
    scene.grant(url_of(*servers), "job")
    for server in servers:
        server.process.end(signal.SIGTERM)
    servers[moved].path = scene.folder / "elsewhere"
    copy(region, servers[moved].path)
    url = url_of(*(server.start("--moved") for server in servers))
    for _ in range(8):
        scene.grant(url, "job")
    servers[1 - moved].process.end()
    status, said = scene.attempt("restore", region)
    promised(status != 0 and f"stripe {moved} is not served" in said, said)


def test_restore_regrows_wrapped_dataset(scene):
    """Its log has the same size after a growth in place, so only its blocks tell the two extents apart."""
    region, stripe = scene.region("--stripes", 2, "--profile", "free", size="96M"), 48 << 20
    with fablock.Table(region) as table:
        events = table.dataset("events", {"text": "string"}, size=16 << 20)
        for number in range(1, 601):
            events.append(("x" * 50_000,))
            if number % 20 == 0:
                events.drop_before(max(0, number - 150))
        old = peek(region, REGION_AT + stripe, stripe)
        events.drop_before(600)
    del events, table  # They keep the file open.
    scene.fablock("grow", region, "events", "24M")
    overwrite(region, REGION_AT + stripe, old)
    said = scene.fablock("restore", "--accept-loss", region)
    promised(len(fablock.DatasetReader(region, "events").snapshot()) == 150, said)
