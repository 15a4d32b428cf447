"""Mirrors move to other addresses."""
import shutil

from known import known_bug, promised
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


@known_bug
def test_three_moves_strand_idle_reader(scene):
    mirrors = Mirrors(scene).init().start().settle()
    reader = reader_of_one_row(scene, mirrors)
    for number in range(3):
        move(scene, mirrors, number)
    promised(reader.attempt("len(events.read())") == "done", reader.value)


@known_bug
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


def test_twins_oust_each_other(scene):
    """The new one has the same URL, as when a name is pointed at another machine."""
    old, new = Mirrors(scene).init().start().settle(), Mirrors(scene)
    new.addresses, new.files[2] = old.addresses, scene.folder / "twin"
    new.start(2, options=["--listen", f"127.0.0.1:{reserve_port(scene)}"])
    eventually(lambda: "has replaced it" in old.said(2))
    scene.fablock("append", old.url, "events", stdin="row")
    eventually(lambda: "follows" in new.said(2))
    assert "has replaced it" not in new.said(2)
