"""Commands and calls that refuse what they could do, harm what they should leave, or name a false cause."""
import os
import pathlib
import signal
import tempfile

import fablock
import pytest

from files import copy, find_all, flip
from known import known_bug, promised, promised_outcome
from mirrors import Mirrors
from peers import STUCK, Peer
from scene import FABLOCK
from servers import Server, url_of


def go_back_to(scene, backup, region):
    scene.fablock("restore", backup)
    backup.rename(region)


def test_better_backup_passes_lost_cursor(scene):
    def add(*rows):
        scene.fablock("append", "--lines", region, "orders", stdin="\n".join(rows) + "\n")
        return fablock.ColumnReader(region, "orders").bounds()[1]

    region, monday, tuesday = scene.region(), scene.folder / "monday", scene.folder / "tuesday"
    add("mon 1"), scene.fablock("backup", region, monday)
    add("tue 1", "tue 2"), scene.fablock("backup", region, tuesday)
    go_back_to(scene, monday, region)
    cursor = add("wed 1", "wed 2")
    go_back_to(scene, tuesday, region)
    add("thu 1")
    promised_outcome(scene.attempt("cat", "--from", cursor, region, "orders")[0], 75, bug=0)


def test_reader_at_gap_skips_rows_of_better_backup(scene):
    def add(value):
        with fablock.Table(region) as table:
            table.dataset("events", {"n": "int64"}).append((value,))

    region, monday, tuesday = scene.region(), scene.folder / "monday", scene.folder / "tuesday"
    add(100), scene.fablock("backup", region, monday)
    add(101), add(102), scene.fablock("backup", region, tuesday)
    go_back_to(scene, monday, region)
    with pytest.raises(fablock.errors.Truncated) as loss:
        fablock.follow(region, {"events": 2}).read()
    go_back_to(scene, tuesday, region)
    add(103)
    status, said = scene.attempt("cat", "--from", loss.value.next, region, "events")
    assert status in (0, 75), said
    promised(status == 75 or "102" in said, said)


@known_bug
def test_flipped_plain_byte_passes_check(scene):
    region = scene.region(domains=4, size="16M")
    with fablock.Table(region) as table, table.lock("account") as guard:
        guard.write(0, b"balance=1000")
    flip(region, find_all(region, b"balance=1000")[0] + 8, 3)
    promised_outcome(scene.attempt("check", region)[0], 1, bug=0)


@pytest.mark.parametrize("call, right", [("table.dataset('prices', {'price': 'double'})", "float64"),
                                         ("events.append((NaT(1, 1, 1),))", "give None"),
                                         ("events.add_column('c', 'int8 not null')", "nullable")])
def test_errors_name_false_causes(scene, call, right):
    peer = Peer(scene, scene.region())
    peer.run("""
        import datetime
        class NaT(datetime.datetime):  # As pandas has it.
            def __ne__(self, other):
                return True
            def utcoffset(self):
                raise ValueError("NaTType does not support utcoffset")
        events = table.dataset('events', {'at': 'timestamp[us]'})
    """)
    outcome = peer.attempt(call)
    assert outcome in ("done", "InvalidArgument")
    promised(outcome == "done" or right in peer.value, peer.value)


def test_added_column_inflates_scans(scene):
    def cat():
        return scene.start("prlimit", f"--data={256 << 20}", FABLOCK, "cat", region, "flags").finish()

    region = scene.region(size="64M", domains=4)
    with fablock.Table(region) as table:
        flags = table.dataset("flags", {"flag": "int8"})
        for _ in range(30_000):
            flags.submit((0,))
        table.flush()
        assert cat()[0] == 0
        flags.add_column("embedding", "fixed_size_binary[65536]")
    status, said = cat()
    assert status == 0 or "alloc" in said or "memory" in said, said
    promised(status == 0, said)


def test_long_queues_fail_backup(scene):
    url = Server(scene, scene.region(size="64M", domains=8), "--memory").start().url
    for _ in range(6):
        Peer(scene, url).run("""
            import random
            def work(domain):
                while True:
                    with domain.lock():
                        time.sleep(random.uniform(0.15, 0.45))
            for domain in table.domains([f"d{n}" for n in range(8)]):
                threading.Thread(target=work, args=(domain,)).start()
        """)
    promised_outcome(scene.attempt("backup", "-w", 10, url, scene.folder / "copy")[0], 0, bug=75)


def test_refused_restore_shuts_healthy_stripe(scene):
    region = scene.region("--stripes", 2, size="16M", domains=8)
    scene.fablock("append", region, "on-stripe-1", stdin="a marked row")
    scene.fablock("append", region, "on-stripe-0", stdin="row")
    flip(region, find_all(region, b"a marked row")[0], 0)
    servers = [Server(scene, region, "--stripe", stripe).start() for stripe in range(2)]
    scene.fablock("append", url_of(*servers), "on-stripe-0", stdin="row")
    leader = Peer(scene, url_of(*servers)).holding("on-stripe-0")
    servers[1].process.end(signal.SIGTERM)
    servers[1].path = scene.folder / "copy"
    copy(region, servers[1].path)
    servers[1].start()
    for _ in range(2):
        status, said = scene.attempt("restore", url_of(*servers))
        assert status == 65 and "damaged rows" in said and "stripe 0" not in said, said
        promised(leader.attempt("guard.check()") == "done", leader.value)
    scene.fablock("restore", "--accept-loss", url_of(*servers))
    assert scene.fablock("cat", url_of(*servers), "on-stripe-0") == "rowrow"


def test_added_columns_first_row_ignores_deadline(scene):
    server = Server(scene, scene.region()).start()
    writer = Peer(scene, server.url)
    writer.run("events = table.dataset('events', {'user': 'int64'})")
    Peer(scene, server.url).run("table.dataset('events').add_column('country', 'string')")
    server.process.pause()
    promised_outcome(writer.attempt("events.append({'user': 1, 'country': 'NZ'})", 4 * STUCK), "hung",
                     bug="Timeout")


def test_trial_restore_accuses_latest_copy(scene):
    def use(file):
        server = Server(scene, file).start()
        scene.fablock("append", server.url, "events", stdin="row")
        server.process.end(signal.SIGTERM)

    use(region := scene.region())
    for name in "trial", "latest", "outdated":
        copy(region, scene.folder / name)
    scene.fablock("restore", scene.folder / "trial")
    promised_outcome(scene.attempt("restore", scene.folder / "latest")[0], 0, bug=65)
    use(scene.folder / "latest")
    assert scene.attempt("restore", scene.folder / "outdated")[0] == 65


def test_second_cluster_from_template_refuses_client(scene):
    first, second = Mirrors(scene).init(), Mirrors(scene)
    second.files = [scene.folder / f"second{number}" for number in range(3)]
    copy(first.files[0], second.files[0])
    scene.fablock("append", first.start().settle().url, "events", stdin="row")
    status, _ = scene.attempt("append", "-w", 50, second.start().url, "events", stdin="row")
    promised_outcome(status, 0, bug=77)


def test_lost_cursor_reads_whole_column_and_fills_memory(scene):
    def add():
        scene.fablock("append", region, "orders", stdin="row")
        return fablock.ColumnReader(region, "orders").bounds()[1]

    # In memory, even a read takes pages.
    folder = pathlib.Path(scene.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
    region, backup = scene.region(name=folder / "region", domains=2, size="64M"), folder / "backup"
    add(), scene.fablock("backup", region, backup)
    cursor = add()
    go_back_to(scene, backup, region)
    add()
    blocks = os.stat(region).st_blocks
    assert scene.attempt("cat", "--from", cursor, region, "orders")[0] == 75
    promised((os.stat(region).st_blocks - blocks) * 512 < 8 << 20, "it has read the empty ring")
