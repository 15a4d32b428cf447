"""A client that has seen a stripe go further stops its old server, even after the client's own restart."""
import os
import pathlib
import signal

import pytest

from files import copy
from known import promised
from machines import Machine
from mirrors import Mirrors
from peers import Peer
from scene import eventually
from servers import Server, reserve_port, url_of
from volumes import Volume, fill, needs_volumes, run, small_disk

SMALL = dict(peers=8, domains=8, size="32M")
SHAPE = [f"--{key}={value}" for key, value in SMALL.items()]
LIMIT = 1024  # Files in either folder.


class Lone(Machine):
    """One with a lone server, which is running."""

    def __init__(self, scene, *options, name="machine"):
        super().__init__(scene, name)
        self.path = self.folder / "region"
        scene.fablock("init", self.path, *SHAPE, **self.own)
        self.server = Server(scene, self.path, *options)
        self.url = self.server.url
        self.start()

    def start(self, *options):
        self.server.start(*options, **self.own)

    def while_stopped(self, action):
        self.server.process.end(signal.SIGTERM)
        action()
        self.start()


class SpreadMirrors(Mirrors):
    """Each on a machine of its own."""

    def __init__(self, scene):
        super().__init__(scene)
        self.machines = [Machine(scene, f"machine{number}") for number in range(3)]
        self.files = [machine.folder / "region" for machine in self.machines]
        scene.region("--mirrors", 3, name="machine0/region", **SMALL)
        self.start().settle()

    def start(self, *numbers, **how):
        for number in numbers or range(3):
            with pytest.MonkeyPatch.context() as patch:
                patch.setenv("XDG_STATE_HOME", str(self.machines[number].folder / "state"))
                super().start(number, **how)
        return self


def append(scene, url, row="row", column="events", **how):
    scene.fablock("append", url, column, stdin=row + "\n", **how)


def stranger(scene):
    return dict(env=os.environ | {"XDG_STATE_HOME": str(scene.folder / "stranger")})


def on_disk(scene):
    return list((scene.folder / "state/fablock/seen").glob("*"))


def in_memory(scene):
    """The files that are about the same regions as those on disk."""
    lines = [file.read_bytes() for file in on_disk(scene)]
    ids = {data[at:at + 8] for data in lines for at in range(0, len(data), 64)} - {bytes(8)}
    found = []
    for file in pathlib.Path(f"/dev/shm/fablock-seen-{os.geteuid()}").glob("*"):
        try:
            found += [file] if any(one in file.read_bytes() for one in ids) else []
        except FileNotFoundError:  # Another test's client has made room.
            continue
    assert found
    return found


def expect_stopped(scene, url):
    status, said = scene.attempt("append", url, "events", stdin="late\n")
    promised(status != 0, "the old server was used")
    assert "old disk" in said and "fablock restore" in said, said
    status, said = scene.attempt("append", "-w", 1, url, "events", stdin="late\n", **stranger(scene))
    promised(status != 0, "the old server goes on for others")


def test_machine_snapshot_is_refused_by_a_new_client(scene):
    lone = Lone(scene)
    append(scene, lone.url, "kept")
    lone.while_stopped(lone.snapshot)
    append(scene, lone.url, "lost")
    highest = scene.grant(lone.url, "nightly")[0]
    lone.while_stopped(lone.go_back)
    expect_stopped(scene, lone.url)

    scene.restore_with_loss("--above", highest, lone.url, **stranger(scene))
    assert scene.grant(lone.url, "nightly")[0] > highest
    assert scene.fablock("cat", lone.url, "events") == "kept\n"


def test_old_server_that_others_have_taken_further_is_refused(scene):
    lone = Lone(scene)
    lone.while_stopped(lone.snapshot)
    append(scene, lone.url)
    lone.while_stopped(lone.go_back)
    for _ in range(5):
        append(scene, lone.url, **stranger(scene))
    expect_stopped(scene, lone.url)


def test_killed_client_has_saved_its_last_write(scene, monkeypatch):
    """With no state folder, only what it keeps at each reply can tell."""
    monkeypatch.setenv("XDG_STATE_HOME", "/dev/null/state")
    lone = Lone(scene)
    peer = Peer(scene, lone.url)
    peer.run("column = table.column('events'); column.append(b'kept')")
    lone.server.process.pause()
    lone.snapshot()
    lone.server.process.resume()
    assert peer.attempt("column.append(b'lost'); os.kill(os.getpid(), 9)") in ("dead", "hung")
    lone.while_stopped(lone.go_back)
    expect_stopped(scene, lone.url)


@pytest.mark.parametrize("ending", ["closed", "killed"])
def test_client_remembers_after_its_machines_restart(scene, ending):
    lone = Lone(scene)
    lone.while_stopped(lone.snapshot)
    peer = Peer(scene, lone.url)
    peer.run("table.column('events').append(b'lost')")
    if ending == "closed":
        peer.run("table.close(); del table")
    eventually(lambda: any(file.stat().st_size for file in on_disk(scene)))
    peer.process.end()
    for file in in_memory(scene):
        file.unlink()
    lone.while_stopped(lone.go_back)
    expect_stopped(scene, lone.url)


def test_snapshot_from_before_a_restore_is_refused(scene):
    lone = Lone(scene)
    append(scene, lone.url)
    lone.while_stopped(lone.snapshot)
    for _ in range(2):
        scene.fablock("restore", lone.url)
        append(scene, lone.url)
    lone.while_stopped(lone.go_back)
    expect_stopped(scene, lone.url)


def test_one_old_stripe_among_new_ones_is_refused(scene):
    machines = [Machine(scene, f"machine{stripe}") for stripe in range(2)]
    files = [machine.folder / "region" for machine in machines]
    copy(scene.region("--stripes", 2, name="machine0/region", **SMALL), files[1])
    servers = [Server(scene, files[stripe], "--stripe", stripe).start(**machines[stripe].own)
               for stripe in range(2)]
    url = url_of(*servers)
    for action in machines[1].snapshot, machines[1].go_back:
        append(scene, url)
        servers[1].process.end(signal.SIGTERM)
        action()
        servers[1].start(**machines[1].own)
    expect_stopped(scene, url)


def two_mirrors_gone_back(scene):
    """Gives the mirrors, which serve their old disks, and the highest epoch that was granted."""
    mirrors = SpreadMirrors(scene)
    append(scene, mirrors.url, "kept")
    mirrors.stop(2, sign=signal.SIGKILL)
    for number in 0, 1:
        mirrors.processes[number].pause()
        mirrors.machines[number].snapshot()
    for number in 0, 1:
        mirrors.processes[number].resume()
    append(scene, mirrors.url, "lost")
    highest = scene.grant(mirrors.url, "nightly")[0]
    mirrors.stop(0, 1, sign=signal.SIGKILL)
    for number in 0, 1:
        mirrors.machines[number].go_back()
    mirrors.start()
    eventually(lambda: scene.attempt("cat", mirrors.url, "events", **stranger(scene)) == (0, "kept\n"))
    return mirrors, highest


def test_two_mirrors_that_go_back_together_are_refused_by_a_new_client(scene):
    mirrors, highest = two_mirrors_gone_back(scene)
    expect_stopped(scene, mirrors.url)

    scene.restore_with_loss("--above", highest, mirrors.url)
    assert scene.grant(mirrors.url, "nightly")[0] > highest


def test_stopped_mirrors_claim_a_restore(scene):
    """Callers who have seen nothing are told why the stripe has stopped, whenever they came."""
    url = two_mirrors_gone_back(scene)[0].url
    reader = Peer(scene, inside=("env", f"XDG_STATE_HOME={scene.folder}/stranger"))
    reader.run(f"events = fablock.ColumnReader({url!r}, 'events')")
    expect_stopped(scene, url)
    for call in "events.read()", f"fablock.ColumnReader({url!r}, 'events')":
        eventually(lambda: reader.attempt(call) == "Refused")
        promised("old disks" in reader.value and "fablock restore" in reader.value, reader.value)


def test_restores_and_formats_cause_no_refusal(scene):
    lone = Lone(scene)
    backup, forced = scene.folder / "backup", [*SHAPE, "--force"]

    def go_back_and_restore():
        lone.go_back()
        scene.fablock("restore", "--above", 1 << 44, lone.path, **lone.own)

    def return_to_backup():
        os.rename(backup, lone.path)
        scene.fablock("restore", "--above", 1 << 45, lone.path, **lone.own)

    for step in (lambda: lone.while_stopped(lone.snapshot),
                 lambda: scene.fablock("backup", lone.url, backup),
                 lambda: scene.fablock("restore", lone.url, **stranger(scene)),
                 lambda: lone.while_stopped(go_back_and_restore),
                 lambda: lone.while_stopped(return_to_backup),
                 lambda: scene.fablock("init", lone.url, *forced, **stranger(scene)),
                 lambda: lone.while_stopped(lambda: scene.fablock("init", lone.path, *forced, **lone.own))):
        append(scene, lone.url)
        step()
    append(scene, lone.url)


def test_moves_and_replaced_mirrors_cause_no_refusal(scene):
    mirrors = SpreadMirrors(scene)
    first_url = mirrors.url
    for number in range(3):
        append(scene, first_url if number < 2 else mirrors.url, str(number))
        mirrors.stop(number)
        mirrors.files[number].unlink()
        if number == 1:
            mirrors.addresses[0][number] = f"127.0.0.1:{reserve_port(scene)}"
        mirrors.start(number).settle()
    for url in first_url, mirrors.url:
        assert scene.fablock("cat", url, "events") == "0\n1\n2\n"


def test_copy_at_another_address_never_stops_the_original(scene):
    original, drill = Lone(scene), Machine(scene, "drill")
    append(scene, original.url)
    original.while_stopped(lambda: copy(original.path, drill.folder / "region"))
    clone = Server(scene, drill.folder / "region").start("--moved", **drill.own)
    for _ in range(2):
        for url in clone.url, clone.url, original.url:
            append(scene, url)
        scene.fablock("restore", "--above", 1 << 44, clone.url)


def test_damaged_records_cause_no_refusal(scene):
    lone = Lone(scene)
    peer = Peer(scene, lone.url)
    peer.run("column = table.column('events'); column.append(b'row')")
    eventually(lambda: any(file.stat().st_size for file in on_disk(scene)))
    files = on_disk(scene) + in_memory(scene)
    for file in files:
        os.truncate(file, 0)
    peer.run("column.append(b'row'); table.close()")
    append(scene, lone.url)
    for file in files:
        data = bytearray(file.read_bytes())
        data[20::64] = b"\x7f" * len(data[20::64])  # Each line's position is far ahead.
        file.write_bytes(data)
    append(scene, lone.url)


def test_records_do_not_pile_up(scene):
    folder = scene.folder / "state/fablock/seen"
    folder.mkdir(parents=True)
    for number in range(LIMIT):
        (folder / f"old{number}").touch()
        os.utime(folder / f"old{number}", (number, number))
    append(scene, Lone(scene).url)
    eventually(lambda: any(not file.name.startswith("old") for file in on_disk(scene)))
    assert len(on_disk(scene)) < LIMIT
    assert (folder / f"old{LIMIT - 1}").exists() and not (folder / "old0").exists()


@needs_volumes
@pytest.mark.parametrize("fault", ["frozen", "full", "read-only", "absent"])
def test_unusable_state_folder_holds_nobody_up(scene, monkeypatch, fault):
    disk = Volume(scene).folder if fault == "frozen" else small_disk(scene, "64k")
    monkeypatch.setenv("XDG_STATE_HOME", str(disk))
    if fault == "absent":
        monkeypatch.delenv("XDG_STATE_HOME")
        monkeypatch.delenv("HOME", raising=False)
    lone = Lone(scene)
    lone.while_stopped(lone.snapshot)
    peer = Peer(scene, lone.url).holding("nightly")
    if fault == "frozen":
        run("fsfreeze", "--freeze", disk)
        scene.callback(run, "fsfreeze", "--unfreeze", disk)
    elif fault == "full":
        fill(disk)
    elif fault == "read-only":
        eventually(lambda: scene.start("mount", "-o", "remount,ro", disk).finish()[0] == 0)
    append(scene, lone.url)
    peer.run("guard.write(0, b'still held'); guard.unlock(); table.close(); del guard, table")
    assert peer.process.finish()[0] == 0
    lone.while_stopped(lone.go_back)
    expect_stopped(scene, lone.url)


def test_move_to_other_stripes_old_port_closes_region(scene):
    """The servers of two stripes swap their addresses, and neither has gone back."""
    region = scene.region("--stripes", 2, **SMALL)
    servers = [Server(scene, region), Server(scene, region)]
    for order in servers, servers[::-1], servers:
        for stripe, server in enumerate(order):
            server.start("--stripe", stripe)
        status, said = scene.attempt("run", url_of(*order), "job", "--", "true")
        promised(status == 0, said)
        for server in order:
            server.process.end(signal.SIGTERM)
