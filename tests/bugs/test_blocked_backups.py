"""A live region can be backed up, and the backup put into service."""
import os
import re
import time

import pytest

from files import find_all, flip
from known import known_bug, needs_namespaces, promised
from links import serve_stripes
from peers import Peer, kill_among_transactions
from records import LINE, record_of
from scene import FABLOCK, eventually
from servers import Server, url_of


def backs_up(scene, region, *options, **how):
    backup = scene.folder / "backup"
    ending = scene.attempt("backup", *options, region, backup, **how)
    promised(backup.exists() and ending[0] is not None, ending)
    return backup


def test_backup_needs_hard_links(scene):
    region = scene.region()
    scene.fablock("append", region, "events", stdin="a row")
    backup = backs_up(scene, region, env=os.environ | {"LD_PRELOAD": str(scene.program("no_hard_links"))})
    assert scene.fablock("cat", backup, "events") == "a row"


def test_killed_backup_leaves_empty_file(scene):
    region, backup = scene.region(), scene.folder / "backup"
    killing = os.environ | {"LD_PRELOAD": str(scene.program("killed_at_rename"))}
    scene.attempt("backup", region, backup, env=killing)
    promised(not backup.exists() or backup.stat().st_size != 0, "it left an empty file")


def test_leader_blocks_every_backup(scene):
    """Leaders hold their domains for good, and keep moving a cursor there."""
    server = Server(scene, scene.region(), "--memory").start()
    for number in range(3):
        leader = Peer(scene, server.url).holding(f"leader{number}")
        leader.begin("while True: guard.write_all([(0, os.urandom(8))])")
    backs_up(scene, server.url)


def test_leaders_on_two_stripes_block_every_backup(scene):
    url = url_of(*serve_stripes(scene))
    for number in range(2):
        Peer(scene, url).holding(f"leader{number}").begin("while True: guard.write_all([(0, os.urandom(8))])")
    backs_up(scene, url)


@pytest.mark.parametrize("served", [False, True], ids=["path", "served"])
def test_restless_leaders_are_backed_up_at_one_moment(scene, served):
    """One leader counts in a large domain and in two columns, always in the same order."""
    region = url_of(*serve_stripes(scene)) if served else scene.region("--stripes", 2)
    leader = Peer(scene, region, lease=600)
    leader.run("""
        plain, first, second = (table.lock(name) for name in ("plain", "first", "second"))
        plain.write(0, bytes(256 << 10))
    """)
    leader.begin("""
        for count in range(1, 1 << 62):
            first.append(b"row")
            plain.write(0, count.to_bytes(8, "little"))
            second.append(b"row")
            if count == 1:
                print("counting", flush=True)
            time.sleep(0.001)
    """)
    leader.process.expect("counting")
    backup = backs_up(scene, region)
    scene.fablock("restore", "--above", 1 << 20, backup)
    first, second = (scene.fablock("cat", backup, name).count("row") for name in ("first", "second"))
    count = Peer(scene, backup).run("int.from_bytes(table.lock('plain').read(0, 8), 'little')")
    assert second <= count <= first <= second + 1


def test_backup_blocks_its_own_obstacle(scene):
    """Each leader's term is short, but needs a column that the backup takes first."""
    region = scene.region()
    for _ in range(2):
        leader = Peer(scene, region)
        leader.run("plans = table.column('plans'); table.domain('leader')")
        leader.begin("""
            while True:
                with table.lock('leader') as guard:
                    for _ in range(100):
                        plans.append(b'step', under=guard)
                        time.sleep(0.001)
        """)
    backs_up(scene, region)


@pytest.mark.parametrize("options", [[], ["--no-locks"]])
@pytest.mark.parametrize("line", [0, 4], ids=["record", "head"])
def test_damaged_domain_blocks_backup(scene, line, options):
    """The damaged column is copied as it is, so a restore makes of it what it makes of the original."""
    region = scene.region(peers=2, domains=8)
    writer = Peer(scene, region).holding("scratch")
    damaged = record_of(region, writer) + line * LINE
    writer.run("guard.unlock(); table.column('scratch').append(b'kept')")
    assert writer.process.finish()[0] == 0
    kept = scene.fablock("cat", region, "scratch")
    flip(region, damaged + 1, 3)
    scene.fablock("append", region, "orders", stdin="a row")
    assert "scratch" in scene.attempt("check", region)[1]
    backup = backs_up(scene, region, *options)
    assert scene.attempt("restore", backup)[0] == scene.attempt("restore", region)[0]
    assert [scene.fablock("cat", backup, name) for name in ("orders", "scratch")] == ["a row", kept]


@pytest.mark.parametrize("options", [[], ["--no-locks"]])
@pytest.mark.parametrize("part", ["name", "state", "vacant state", "origin"])
def test_damaged_name_blocks_every_backup(scene, part, options):
    """A restore makes of the backup what it makes of the original."""
    region = scene.region("--fabric", "direct", peers=2, domains=8)
    for name in "healthy", "unlucky-name":
        scene.fablock("append", region, name, stdin=f"of {name[:4]}")
    [at] = find_all(region, b"unlucky-name")
    if part == "vacant state":
        scene.fablock("rm", region, "unlucky-name")
    flip(region, at + {"name": 2, "origin": 24 - LINE}.get(part, 9 - LINE), 0)
    assert scene.attempt("check", region)[0] == 1
    backup = backs_up(scene, region, *options)
    assert scene.attempt("restore", backup)[0] == scene.attempt("restore", region)[0]
    assert scene.fablock("ls", backup).split() == scene.fablock("ls", region).split()
    assert scene.fablock("cat", backup, "healthy") == "of heal"
    assert part == "vacant state" or scene.fablock("cat", backup, "unlucky-name") == "of unlu"


@pytest.mark.parametrize("part", ["name", "extent", "state", "origin", "origin and writer"])
def test_ruined_name_blocks_every_backup(scene, part):
    """Two bits are past mending. A restore makes of the backup what it makes of the original."""
    region = scene.region("--fabric", "direct", peers=2, domains=8)
    scene.fablock("append", region, "unlucky-name", stdin="a row")
    if part == "origin and writer":
        Peer(scene, region).holding("unlucky-name").process.end()
    [at] = find_all(region, b"unlucky-name")
    at += {"name": 2, "extent": 56, "state": 9 - LINE}.get(part, 24 - LINE)
    flip(region, at, 0)
    flip(region, at + 1, 0)
    status, said = scene.attempt("backup", region, backup := scene.folder / "backup")
    assert status is not None and (backup.exists() or "catalogue entry 1 is damaged" in said), said
    promised(backup.exists(), said)
    endings = [scene.attempt("restore", "--accept-loss", path)[0] for path in (backup, region)]
    assert endings[0] == endings[1]
    assert (listing := scene.fablock("ls", backup)) == scene.fablock("ls", region)
    [name] = re.findall(r"unlucky-name|recovered-\S+", listing)
    assert scene.fablock("cat", backup, name) == "a row"


@known_bug
def test_ruined_name_and_extent_block_backups(scene):
    region = scene.region("--fabric", "direct", peers=2, domains=8)
    writer = Peer(scene, region).holding("unlucky-name")
    deliveries = record_of(region, writer) + 5 * LINE
    writer.run("guard.unlock(); table.close()")
    [name] = find_all(region, b"unlucky-name")
    for at in name + 2, name + 3, *range(deliveries, deliveries + LINE):
        flip(region, at, 0)
    status, said = scene.attempt("backup", region, scene.folder / "backup")
    assert status == 0 or "catalogue entry 1 is damaged" in said, said
    promised(status == 0, said)


@pytest.mark.parametrize("damaged", [b"first-name", b"second-name"], ids=["first", "second"])
def test_ruined_origin_halves_row_in_backup(scene, damaged):
    """A writer is killed among its rows for two columns, whose origins are not 0."""
    for number in range(8):
        region = scene.region("--fabric", "direct", name=f"region{number}", domains=4, size="64M",
                              dead_after_ms=1000)
        scene.fablock("append", region, "earlier", stdin="a row")
        scene.fablock("rm", region, "earlier")
        writer = Peer(scene, region, lease=600)
        writer.run("columns = [table.column(name, 16 << 20) for name in ('first-name', 'second-name')]")
        writer.begin("""
            for count in range(50_000):
                fablock.append_all(columns, [b"row"] * 2)
                if count == 5:
                    print("counting", flush=True)
        """).process.expect("counting")
        writer.process.end()
        origin = find_all(region, damaged)[0] + 24 - LINE
        flip(region, origin, 0)
        flip(region, origin + 1, 0)
        status, said = scene.attempt("backup", "--no-locks", region, backup := region + ".backup")
        promised(status == 0, said)
        scene.fablock("restore", "--accept-loss", backup)
        first, second = (len(scene.fablock("cat", backup, name)) for name in ("first-name", "second-name"))
        promised(first == second != 0, "the backup has half of a row")


@pytest.mark.parametrize("options", [[], ["--no-locks"]], ids=["locks", "no locks"])
@pytest.mark.parametrize("bits", [1, 3])
@pytest.mark.parametrize("at", [0x200840 + 25, 0x203000 + 11], ids=["root", "lock"])
def test_flipped_catalogue_lock_blocks_backups(scene, at, bits, options):
    """A restore makes of the backup what it makes of the original."""
    region = scene.region(peers=2, domains=16, size="64M")
    scene.fablock("append", region, "events", stdin="a row")
    for bit in range(bits):
        flip(region, at, 3 + bit)
    assert scene.attempt("check", region)[0] != 0
    status, said = scene.attempt("backup", *options, region, backup := scene.folder / "backup")
    assert status in (0, 65), said
    promised(status == 0, said)
    for path in backup, region:
        scene.fablock("restore", "--accept-loss", path)
        assert scene.fablock("cat", path, "events") == "a row"


@pytest.mark.parametrize("damaged", [b"first-name", b"second-name"], ids=["first", "second"])
def test_damaged_name_halves_transaction_in_backup(scene, damaged):
    """A writer is killed among its commits to two domains, and one's name is then damaged."""
    for number in range(20):
        region = scene.region("--fabric", "direct", name=f"region{number}", domains=4, size="4M",
                              dead_after_ms=1000)
        writer = Peer(scene, region, lease=600)
        kill_among_transactions(writer, "first-name", "second-name", after=0.002 + number / 10_000)
        flip(region, find_all(region, damaged)[0] + 2, 0)
        status, said = scene.attempt("backup", region, backup := region + ".backup")
        assert status == 0, said
        scene.attempt("restore", backup)
        first, second = Peer(scene, backup).run(
            "[table.lock(name).read(0, 8).hex() for name in ('first-name', 'second-name')]")
        promised(first == second, "the backup has half of a transaction")


@pytest.mark.parametrize("state", ["held", "delegated"])
def test_paused_appender_blocks_backup(scene, state):
    """It is paused as it commits the others' rows, under the lock or as a steward, and its lease is long."""
    too_small_for_an_office = "512K"
    region = scene.region(peers=4, domains=1, size=too_small_for_an_office if state == "held" else "16M")
    url = Server(scene, region, "--memory", "--no-steward").start().url
    writers = [Peer(scene, url) for _ in range(3)]
    for writer in writers:
        writer.run("events = table.column('events')")
        writer.begin("while True:\n try: events.submit(b'row').wait()\n"
                     " except fablock.errors.ColumnFull: pass")

    def pause_while_one_serves():
        for writer in writers:
            writer.process.resume()
        if state == "held":  # That column is small.
            scene.fablock("truncate", url, "events")
        time.sleep(0.3)
        for writer in writers:
            writer.process.pause()
        return scene.domain(url, "events")["state"] == state

    eventually(pause_while_one_serves)
    backs_up(scene, url)


@needs_namespaces
def test_backup_forgets_hosts(scene):
    """The hosts that had seats in a `direct` region have them in its backup, whoever made that."""
    def on(host, *arguments):
        renaming = "sh", "-c", 'hostname "$0" && exec "$@"', host
        return scene.start("unshare", "--uts", *renaming, FABLOCK, *arguments).finish()

    region, backup = scene.region("--fabric", "direct", "--hosts", "alpha,beta"), scene.folder / "backup"
    assert on("alpha", "run", region, "job", "--", "true")[0] == 0
    assert on("vault", "backup", "--no-locks", region, backup)[0] == 0
    assert on("alpha", "restore", backup)[0] == 0
    promised((ending := on("beta", "run", backup, "job", "--", "true"))[0] == 0, ending)


def test_old_death_and_ruined_origin_block_backups(scene):
    """The domain has no rows, and has been marked clean since its holder died."""
    region = scene.region("--fabric", "direct", peers=4, domains=8)
    Peer(scene, region).holding("unlucky-name").process.end()
    heir = Peer(scene, region).holding("unlucky-name")
    heir.run("guard.write(0, b'hello'); guard.mark_clean(); guard.unlock(); table.close()")
    origin = find_all(region, b"unlucky-name")[0] + 24 - LINE
    flip(region, origin, 0)
    flip(region, origin + 1, 0)
    status, said = scene.attempt("backup", region, scene.folder / "backup")
    assert status == 0 or "its last writer did not finish" in said, said
    promised(status == 0, said)
