"""A restore that would lose anything changes nothing until it is given --accept-loss. No other needs it."""
import hashlib
import json
import os
import signal
import subprocess

import fablock
import pytest

from files import copy, find_all, flip, overwrite, peek
from known import promised
from peers import Peer
from scene import FABLOCK
from servers import Server, url_of

REGION_AT = 2 << 20
SMALL = dict(peers=4, domains=16, size="16M")


@pytest.fixture(autouse=True)
def own_state_folder(scene, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(scene.folder / "state"))


def fingerprint(scene):
    """Of every file, with the marks and the notes."""
    found = {}
    for path in filter(os.path.isfile, scene.folder.rglob("*")):
        with open(path, "rb") as file:
            found[path] = hashlib.sha256(file.read()).digest()
    return found


def table_of(region):
    return peek(region, REGION_AT, int.from_bytes(peek(region, 40, 8), "little"))


def write_bytes(region, name, data):
    with fablock.Table(region) as table, table.domain(name, 4096).lock() as guard:
        guard.write(0, data)


def lose_a_record(scene, region):
    table = table_of(region)
    scene.fablock("append", region, "events", stdin="confirmed")
    overwrite(region, REGION_AT, table)
    return "events: took out 1 row"


def lose_a_creation(scene, region):
    table = table_of(region)
    write_bytes(region, "ledger", b"confirmed")
    overwrite(region, REGION_AT, table)
    return "1 page of data"


def damage_a_row(scene, region):
    flip(region, find_all(region, b"first row")[0], 0)
    return "events: it has damaged rows"


def damage_a_name(scene, region):
    [name] = find_all(region, b"events\0")
    for bit in 1, 10:
        flip(region, name, bit)
    return "recovered-1-1"


def revive_a_dataset(scene, region):
    with fablock.Table(region) as table:
        table.dataset("samples", {"id": "int64"}).append((1,))
    del table
    [name] = (at for at in find_all(region, b"samples\0") if at < REGION_AT + len(table_of(region)))
    entry = peek(region, name - 64, 128)
    scene.fablock("rm", region, "samples")
    overwrite(region, name - 64, entry)
    return "samples: "


@pytest.mark.parametrize("fabric, harm", [
    ("shim", lose_a_record), ("shim", lose_a_creation), ("shim", damage_a_row),
    ("direct", lose_a_creation), ("direct", damage_a_name), ("direct", revive_a_dataset)])
def test_restore_loses_data_with_status_0(scene, fabric, harm):
    region = scene.region("--fabric", fabric, **SMALL)
    scene.fablock("append", region, "events", stdin="first row")
    loss = harm(scene, region)
    before = fingerprint(scene)
    status, said = scene.attempt("restore", region)
    promised(status == 65 and loss in said and "--accept-loss" in said, said)
    refusal = json.loads(scene.attempt("restore", "--json", region, stderr=None)[1])
    assert fingerprint(scene) == before

    accepted = json.loads(scene.fablock("restore", "--accept-loss", "--json", region))
    assert (refusal["restored"], accepted["restored"]) == (False, True)
    assert refusal["losses"] == accepted["losses"]
    if harm is not damage_a_row:  # Those stay until they are dropped.
        scene.fablock("restore", region)


def test_a_refused_restore_leaves_a_served_region_in_service(scene):
    region = scene.region(**SMALL)
    scene.fablock("append", region, "events", stdin="first row")
    loss = lose_a_record(scene, region)
    url = Server(scene, region).start().url
    with fablock.Table(url) as table, table.domain("led").lock() as guard:
        status, said = scene.attempt("restore", url)
        promised(status == 65 and loss in said, said)
        guard.write(0, b"still its owner")
    assert loss in scene.fablock("restore", "--accept-loss", url)


@pytest.mark.parametrize("by", ["URL", "path"])
def test_a_servers_damaged_page_stops_a_restore(scene, by):
    server = Server(scene, scene.region(**SMALL)).start()
    write_bytes(server.url, "ledger", b"plain bytes")
    server.process.end(signal.SIGTERM)
    flip(server.path, find_all(server.path, b"plain bytes")[0], 0)
    region = server.start().url if by == "URL" else server.path
    for _ in range(2):
        status, said = scene.attempt("restore", region)
        promised(status == 65 and "stripe 0: " in said and "Nothing has been changed" in said, said)
    assert "stripe 0: " in scene.fablock("restore", "--accept-loss", region)
    scene.fablock("restore", region)


@pytest.mark.parametrize("stripe", [0, 1])
@pytest.mark.parametrize("copied", ["unused", "earlier"])
def test_a_stripe_that_is_older_than_another_stops_a_restore(scene, stripe, copied):
    files = [scene.region("--stripes", 2, **SMALL | dict(peers=2)), scene.folder / "second"]
    copy(*files)
    copy(files[0], old := scene.folder / "old")
    servers = [Server(scene, file, "--stripe", number).start() for number, file in enumerate(files)]
    url = url_of(*servers)

    def append_and_stop(times):
        for name in ["a", "b"] * times:
            scene.fablock("append", url, name, stdin="row")
        servers[stripe].process.end(signal.SIGTERM)

    if copied == "earlier":
        append_and_stop(1)
        copy(files[stripe], old)
        servers[stripe].start()
    append_and_stop(3)
    copy(files[stripe], latest := scene.folder / "latest")
    copy(old, files[stripe])
    servers[stripe].start()
    status, said = scene.attempt("restore", url)
    promised(status == 65 and f"stripe {stripe}: its file is older" in said, said)

    servers[stripe].process.end(signal.SIGTERM)
    copy(latest, files[stripe])
    servers[stripe].start()
    scene.fablock("restore", url)
    assert scene.fablock("cat", url, "a") == scene.fablock("cat", url, "b")


BUSY = """
    table = fablock.Table(sys.argv[1])
    rows, samples = table.column("rows", 1 << 20), table.dataset("samples", {"text": "string"}, size=1 << 20)
    others = table.column("others", 1 << 20)
    print("ready")
    try:
        while True:
            for _ in range(20):
                fablock.append_all([rows, others], [b"x" * 300, b"y"])
                samples.append(("x" * 3000,))
            fablock.truncate_all([rows, others])
            samples.drop_before(samples.bounds()[1])
            with table.domain("passing").lock() as passing:
                passing.write(0, b"bytes")
            table.remove("passing")
    except fablock.Error as error:
        print(repr(error))
"""


def test_busy_writers_are_no_loss(scene):
    url = Server(scene, scene.region(**SMALL)).start().url
    for _ in range(3):
        writer = scene.python(BUSY, url)
        writer.expect("ready")
        assert json.loads(scene.fablock("restore", "--json", url))["losses"] == []
        said = writer.finish()[1]
        assert said.startswith(("Revoked", "Refused", "UnknownOutcome")), said


def test_a_loss_is_seen_beside_busy_writers(scene):
    region = scene.region(**SMALL)
    scene.fablock("append", region, "events", stdin="first row")
    loss = damage_a_row(scene, region)
    url = Server(scene, region).start().url
    scene.python(BUSY, url).expect("ready")
    status, said = scene.attempt("restore", url)
    promised(status == 65 and loss in said and "Nothing has been changed" in said, said)


def stops_for(scene, loss, *arguments):
    for _ in range(2):
        status, said = scene.attempt("restore", *arguments)
        promised(status == 65 and loss in said and "Nothing has been changed" in said, said)
    assert loss in scene.fablock("restore", "--accept-loss", *arguments)
    scene.fablock("restore", *arguments)


@pytest.mark.parametrize("served", ["never", "later"])
def test_a_file_that_is_older_than_its_mark_stops_a_restore(scene, served):
    scene.fablock("append", region := scene.region(**SMALL), "events", stdin="kept")
    copy(region, old := scene.folder / "old")
    if served == "later":
        server = Server(scene, region).start()
        scene.fablock("append", server.url, "events", stdin="lost")
        server.process.end(signal.SIGTERM)
    else:
        scene.fablock("append", region, "events", stdin="lost")
    copy(old, region)
    before = fingerprint(scene)
    promised(scene.attempt("restore", region)[0] == 65, "it did not ask")
    assert fingerprint(scene) == before
    stops_for(scene, "remembers later state", region)
    stops_for(scene, "remembers later state", old)


@pytest.mark.parametrize("by", ["URL", "path"])
def test_restore_drops_known_missing_writes(scene, by):
    server = Server(scene, scene.region(**SMALL)).start()
    server.process.end(signal.SIGTERM)
    copy(server.path, old := scene.folder / "old")
    scene.fablock("append", server.start().url, "events", stdin="lost")
    server.process.end(signal.SIGTERM)
    copy(old, server.path)
    stops_for(scene, "stripe 0: it has an old disk", server.start().url if by == "URL" else server.path)


def test_dataset_damage_restore_silent(scene):
    value = b"\7" * 100_000  # Too large for the log, so it is a block.
    with fablock.Table(region := scene.region(**SMALL)) as table:
        table.dataset("samples", {"v": f"fixed_size_binary[{len(value)}] not null"}, 1 << 20).append((value,))
    del table
    before = scene.fablock("cat", region, "samples")
    flip(region, find_all(region, value[:64])[0] - 8, 0)  # In the padding after the block's directory.
    assert scene.attempt("check", region)[0] != 0
    scene.fablock("restore", region)
    promised(scene.attempt("check", region)[0] == 0, "it is still damaged")
    assert scene.fablock("cat", region, "samples") == before


def test_stale_losses_of_a_discarded_file(scene):
    scene.fablock("append", region := scene.region(**SMALL), "events", stdin="first row")
    scene.fablock("backup", region, sound := scene.folder / "sound")
    loss = lose_a_record(scene, region)
    with open("/dev/full", "w") as full:
        assert subprocess.run([FABLOCK, "restore", "--accept-loss", region], stdout=full).returncode != 0
    assert loss in scene.attempt("restore", region)[1]
    copy(sound, region)
    status, said = scene.attempt("restore", region)
    promised(status == 0 and loss not in said, said)


def test_killed_writer_makes_restore_ask(scene):
    """The table is put back to just before the commit, as such a kill leaves it."""
    region = scene.region(**SMALL)
    scene.fablock("append", region, "events", stdin="first row")
    writer = Peer(scene, region).holding("events")
    held = table_of(region)
    writer.run("guard.append(b'never committed')")
    writer.process.end()
    overwrite(region, REGION_AT, held)
    copy(region, other := scene.folder / "other")
    assert "took out 1 row" in scene.attempt("restore", other)[1]
    status, said = scene.attempt("restore", region)
    promised(status == 0 and "never committed" in said, said)
