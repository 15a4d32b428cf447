"""Machines that serve all of their stripes on one address, and machines from which a stripe has left."""
import contextlib
import json
import pathlib
import re
import signal
import subprocess

import pytest

from mirrors import Mirrors
from scene import eventually
from servers import reserve_port

COLUMNS = [f"column{number}" for number in range(6)]


class Machines(Mirrors):
    """Three of them, with one address each."""

    def init(self, **shape):
        self.scene.region("--mirrors", 3, "--stripes", 3, name="mirror0", size="256M", **shape)
        return self


def new_address(scene):
    return f"127.0.0.1:{reserve_port(scene)}"


def serve(scene, name, *options):
    with open(scene.folder / f"{name}.log", "w") as log:
        return scene.spawn("serve", scene.folder / name, "--threads", 1, *options, stdout=log)


def machines_of(scene, url):
    said = scene.attempt("status", "--json", "--sample", 0, url)[1]
    machines = json.loads(said).get("machines", []) if said.startswith("{") else []
    return {one["address"]: one for one in machines}


def await_machines(scene, url, addresses, expected):
    """Whether each is up, and its stripes. One that stalls for a second is shown as down."""
    def look():
        return {address: (one["up"], one["mirrors"]) for address, one in machines_of(scene, url).items()}

    eventually(lambda: look() == dict(zip(addresses, expected)))


def addresses_called_by(process):
    sockets = set()
    for descriptor in pathlib.Path(f"/proc/{process}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            sockets.add(str(descriptor.readlink()))
    rows = [line.split() for line in pathlib.Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return {f"127.0.0.1:{int(row[2][-4:], 16)}" for row in rows if f"socket:[{row[9]}]" in sockets}


def append_to_all(scene, url, row):
    for column in COLUMNS:
        scene.fablock("append", url, column, stdin=f"{row}\n")


def assert_all_have(scene, url, *rows):
    assert [scene.fablock("cat", url, column).split() for column in COLUMNS] == [list(rows)] * len(COLUMNS)


def move_by_hand(scene, cluster):
    """Mirror 0 of stripe 1 goes to a process of its own."""
    cluster.addresses[1][0] = new_address(scene)
    serve(scene, "heir", "--mirror", 0, "--stripe", 1, "--cluster", cluster.url)
    eventually(lambda: [one["role"] in ("leader", "follower") for one in cluster.look()][3:] == [True] * 3)


def test_any_of_the_machines_leads_to_every_stripe(scene):
    cluster = Machines(scene).init().start().settle()
    append_to_all(scene, cluster.url, "first")
    bound = new_address(scene)
    fourth = bound.replace("127.0.0.1", "localhost")
    serve(scene, "joined", "--join", cluster.url, "--listen", bound, "--advertise", fourth)
    eventually(lambda: machines_of(scene, cluster.url).get(fourth, {}).get("up"))
    cluster.stop(0, sign=signal.SIGKILL)
    append_to_all(scene, f"tcp://{fourth}", "second")
    assert_all_have(scene, cluster.url, "first", "second")

    await_machines(scene, f"tcp://{fourth}", [*cluster.addresses[0], fourth],
                   [(False, [0, 1, 2]), (True, [0, 1, 2]), (True, [0, 1, 2]), (True, [])])
    eventually(lambda: "MACHINE" in scene.attempt("status", cluster.url)[1])


def test_machines_serve_exactly_the_mirrors_at_their_address(scene):
    addresses = [new_address(scene) for _ in range(4)]
    url = "tcp://" + ",".join("+".join(addresses[n] for n in stripe) for stripe in ((0, 1, 2), (3, 0, 1)))
    scene.region("--mirrors", 3, "--stripes", 2, name="pool0", size="64M")
    for number, address in enumerate(addresses):
        serve(scene, f"pool{number}", "--cluster", url, "--listen", address)
    eventually(lambda: sum(len(one["leads"]) for one in machines_of(scene, url).values()) == 2)
    await_machines(scene, url, addresses, [(True, [0, 1]), (True, [0, 1]), (True, [0]), (True, [1])])
    append_to_all(scene, url, "row")
    assert_all_have(scene, f"tcp://{addresses[3]}", "row")


def test_stewards_relays_backups_and_restores_follow_the_mirrors(scene, monkeypatch):
    (secret := scene.folder / "secret").touch(0o600)
    secret.write_text("a secret of more than sixteen bytes")
    monkeypatch.setenv("FABLOCK_SECRET_FILE", str(secret))
    cluster = Machines(scene).init(peers=16).start().settle()
    relay = scene.spawn("relay", cluster.url)
    relay.hear()
    # Among 16 peers, every row goes to a steward.
    sender = scene.python("""
        table, *others = (fablock.Table(sys.argv[1], independent=True) for _ in range(16))
        columns = [table.column(name) for name in sys.argv[2:]]
        for line in sys.stdin:
            for submission in [column.submit(line.encode()) for column in columns]:
                submission.wait()
            print("sent")
    """, cluster.url, *COLUMNS)
    rows = []

    def send():
        sender.say(rows.append(f"row{len(rows)}") or rows[-1])
        sender.expect("sent")

    send()
    heirs = [new_address(scene) for _ in range(3)]
    for number, address in enumerate(heirs):
        serve(scene, f"heir{number}", "--join", cluster.url, "--listen", address)
    eventually(lambda: sum(one["up"] for one in machines_of(scene, cluster.url).values()) == 6)
    scene.fablock("drain", cluster.url, *cluster.addresses[0])
    cluster.stop()
    url = f"tcp://{heirs[0]}"

    def rows_go_through_the_relay_to_the_servers_stewards():
        send()
        leaders = {address for address, one in machines_of(scene, url).items() if one["leads"]}
        said = scene.attempt("metrics", url)[1]
        offices = re.findall(r"^fablock_office_rows_total{(.*)} [1-9]", said, re.M)
        beside_leaders = re.findall(r'^fablock_office_info{.*rank="beside', said, re.M)
        is_relayed = leaders and leaders <= addresses_called_by(relay.pid)
        return is_relayed and len(offices) == len(beside_leaders) == 3

    eventually(rows_go_through_the_relay_to_the_servers_stewards)
    sender.end()
    scene.fablock("backup", url, scene.folder / "backup")
    scene.fablock("restore", "--above", 1 << 41, url)
    assert_all_have(scene, url, *rows)


def test_rollback_is_refused_through_any_machine(scene):
    cluster = Machines(scene).init().start().settle()
    append_to_all(scene, cluster.url, "kept")
    cluster.stop()
    snapshot = scene.folder / "snapshot"
    snapshot.mkdir()
    subprocess.run(["cp", "--sparse=always", *cluster.files, snapshot], check=True)
    cluster.start().settle()
    append_to_all(scene, cluster.url, "lost")
    cluster.stop()

    # New machines have no marks, so only a client can tell.
    for number, file in enumerate(cluster.files):
        cluster.files[number] = snapshot / file.name
    cluster.addresses = [[new_address(scene) for _ in range(3)]]
    cluster.start(options=["--moved"]).settle()
    status, said = scene.attempt("cat", f"tcp://{cluster.addresses[0][1]}", COLUMNS[0])
    assert status == 77 and "confirmed writes are missing" in said, said


@pytest.mark.parametrize("was_running", [True, False])
def test_machine_restarts_after_one_stripe_has_left_by_hand(scene, was_running):
    cluster = Mirrors(scene, stripes=2).init().start().settle()
    append_to_all(scene, cluster.url, "first")
    if not was_running:
        cluster.stop(0)
    move_by_hand(scene, cluster)
    if was_running:
        eventually(lambda: "has replaced it" in cluster.said(0))
        assert "remove" not in cluster.said(0), "the file has a sound mirror of stripe 0"
        cluster.stop(0)
    cluster.start(0).settle()
    assert "stripe 1: mirror 0 is left to the server at" in cluster.said(0)
    append_to_all(scene, cluster.url, "second")
    assert_all_have(scene, cluster.url, "first", "second")


def test_stripe_that_has_left_does_not_come_back_with_a_new_disk(scene):
    cluster = Mirrors(scene, stripes=2).init().start().settle()
    old_url = cluster.url
    cluster.stop(0)
    cluster.files[0].unlink()
    move_by_hand(scene, cluster)
    cluster.start(0, url=old_url).settle()
    assert cluster.look()[3]["address"] == cluster.addresses[1][0]
    assert "replaced" not in (scene.folder / "heir.log").read_text()


@pytest.mark.parametrize("words, cause", [
    ("--join tcp://A", "requires --listen"),
    ("--join tcp://A --listen 0.0.0.0:7411", "at which others call"),
    ("--join tcp://A --listen 127.0.0.1:0", "at which others call"),
    ("--join A --listen B", "takes tcp://"),
    ("--join tcp://A --listen B --cluster tcp://A+B+C", "excludes"),
    ("--listen A --advertise B", "requires --join"),
    ("--cluster tcp://A+B+C", "requires --mirror"),
    ("--cluster tcp://A+B+C --listen D", "has no mirror at"),
    ("--cluster tcp://A+B+C,B+C+A --mirror 0", "give --listen"),
])
def test_command_lines_that_make_no_machine_are_refused(scene, words, cause):
    for name in "ABCD":
        words = words.replace(name, new_address(scene))
    status, said = scene.attempt("serve", scene.folder / "pool", *words.split())
    assert status == 64 and cause in said and not (scene.folder / "pool").exists(), said


def test_format_with_a_removed_key_is_refused_as_such(scene, monkeypatch):
    secret, removed = scene.folder / "secret", scene.folder / "removed"
    for name in ("kept", "removed"):
        scene.fablock("key", "add", secret, name)
    removed.write_text(scene.fablock("key", "show", secret, "removed"))
    scene.fablock("key", "remove", secret, "removed")
    address = new_address(scene)
    scene.spawn("serve", scene.region(), "--listen", address, "--secret-file", secret).hear()
    monkeypatch.setenv("FABLOCK_SECRET_FILE", str(removed))
    status, said = scene.attempt("init", "--force", f"tcp://{address}")
    assert status == 77 and "--above" not in said, said
