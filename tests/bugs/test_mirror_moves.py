"""Mirrors move to other addresses."""
import json
import shutil

import pytest

from known import promised, promised_outcome
from mirrors import Mirrors
from peers import Peer
from scene import PATIENCE, eventually
from servers import reserve_port


def test_two_moves_strand_running_peers(scene):
    """In the end no address of its URL is left."""
    mirrors = Mirrors(scene).init().start().settle()
    peer = Peer(scene, mirrors.url, lease=60).holding("leader")
    peer.run("events = table.column('events')")
    for last in False, False, True:
        roles = [mirror["role"] for mirror in mirrors.look()]
        unmoved = [number for number in range(3) if mirrors.files[number].name.startswith("mirror")]
        number = min(unmoved, key=lambda number: roles[number] == "leader")
        mirrors.stop(number)
        if not last:
            mirrors.addresses[0][number] = f"127.0.0.1:{reserve_port(scene)}"
            mirrors.files[number] = scene.folder / f"moved{number}"
            mirrors.start(number).settle()
            peer.run("events.append(b'moved')")
    outcome = peer.attempt(f"events.append(b'after', timeout={PATIENCE / 2}), guard.check()")
    promised(outcome == "done", peer.value)


def move(scene, mirrors, number):
    mirrors.stop(number)
    port = reserve_port(scene)
    mirrors.addresses[0][number] = f"127.0.0.1:{port}"
    mirrors.files[number] = scene.folder / f"moved{port}"
    mirrors.start(number).settle()


def reader_of_one_row(scene, mirrors):
    writer, reader = Peer(scene, mirrors.url, lease=60), Peer(scene)
    writer.run("table.column('events').append(b'row'); table.close()")
    reader.run(f"events = fablock.ColumnReader({mirrors.url!r}, 'events')")
    return reader


def test_a_reader_with_no_seat_follows_its_mirrors(scene):
    mirrors = Mirrors(scene).init().start().settle()
    reader = reader_of_one_row(scene, mirrors)
    for number in 0, 1, 2, 0, 1, 2:
        move(scene, mirrors, number)
        promised(reader.attempt("len(events.read())") == "done", reader.value)


def test_three_moves_strand_idle_reader(scene):
    mirrors = Mirrors(scene).init().start().settle()
    reader = reader_of_one_row(scene, mirrors)
    for number in range(3):
        move(scene, mirrors, number)
    promised_outcome(reader.attempt("len(events.read())"), bug="Unavailable")


def test_top_loses_mirrors_that_all_moved(scene):
    def next_addresses():
        seen = json.loads(top.hear())["mirrors"]
        return [each["address"] for each in seen if each["role"] != "unreachable"]

    mirrors = Mirrors(scene).init().start().settle()
    top = scene.spawn("top", "--json", mirrors.url)
    for number in range(3):
        move(scene, mirrors, number)
        promised(any(next_addresses() == mirrors.addresses[0] for _ in range(30)), f"it lost mirror {number}")


@pytest.mark.parametrize("sign", ["their-column", '"follower"'])
def test_status_takes_stray_mirror_for_region(scene, sign):
    """Two addresses of the URL are dead, and the third has a mirror of another region."""
    theirs = Mirrors(scene).init().start().settle()
    scene.fablock("append", "-w", PATIENCE, theirs.url, "their-column", stdin="row")
    dead = [f"127.0.0.1:{reserve_port(scene)}" for _ in range(2)]
    url = "tcp://" + "+".join([*dead, theirs.addresses[0][2]])
    status, said = scene.attempt("status", "--all", "--json", url)
    assert status is not None
    promised(sign not in said, said)


def test_old_machine_with_no_file_ousts_moved_mirror(scene):
    old, new = Mirrors(scene).init().start().settle(), Mirrors(scene)
    old.stop(2)
    new.addresses = [[*old.addresses[0][:2], f"127.0.0.1:{reserve_port(scene)}"]]
    new.files[2] = scene.folder / "moved"
    shutil.move(old.files[2], new.files[2])
    new.start(2, options=["--moved"]).settle()
    old.start(2)
    eventually(lambda: "has replaced it" in old.said(2) + new.said(2))
    promised("has replaced it" not in new.said(2), "the moved mirror has stopped for good")

    old.stop(2)
    old.start(2, options=["--moved"]).settle()
    eventually(lambda: "has replaced it" in new.said(2))


def test_twins_oust_each_other(scene):
    """The new one has the same URL, as when a name is pointed at another machine."""
    old, new = Mirrors(scene).init().start().settle(), Mirrors(scene)
    new.addresses, new.files[2] = old.addresses, scene.folder / "twin"
    new.start(2, options=["--listen", f"127.0.0.1:{reserve_port(scene)}"])
    eventually(lambda: "has replaced it" in old.said(2))
    scene.fablock("append", old.url, "events", stdin="row")
    eventually(lambda: "follows" in new.said(2))
    assert "has replaced it" not in new.said(2)
