"""Listing, growing and backing up, with real processes."""
import json
import os
import signal

import pytest

from harness import EX_CANTCREAT, EX_DATAERR, FABLOCK, eventually, fablock


@pytest.fixture(autouse=True)
def state(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))


def rows(region, name):
    return fablock("cat", region, name).stdout


def test_a_full_column_takes_more_once_it_has_grown(region):
    row = os.urandom(3000)
    fablock("append", "--size", "4K", region, "events", stdin=row)
    fablock("append", region, "neighbour", stdin=b"")
    fablock("append", region, "events", stdin=row, status=EX_CANTCREAT)
    assert b"no free extent" in fablock("grow", region, "events", "1T", status=EX_CANTCREAT).stderr
    assert fablock("grow", region, "events", "8K").stdout == b"events has 8192 bytes\n"
    fablock("append", region, "events", stdin=row)
    assert rows(region, "events") == row + row
    assert fablock("ls", region).stdout.splitlines()[0] == b"events\t8192"
    assert [domain["name"] for domain in json.loads(fablock("ls", "--json", region).stdout)] == ["events", "neighbour"]
    fablock("check", region)


@pytest.mark.parametrize("kind", ["shim", "direct", "served"])
def test_a_backup_is_restored_with_no_loss_and_passes_over_a_long_hold(regions, kind, tmp_path):
    region = regions(True) if kind == "served" else regions(options=["--fabric", kind])
    for name in "abcd":
        fablock("append", region, name, stdin=name.encode() * 5000)
    fablock("rm", region, "b")
    holder = region.hold("c")
    backup = tmp_path / "pool.backup"
    assert json.loads(fablock("backup", "--json", region, backup).stdout)["held"] == ["c"]
    holder.communicate()
    epoch, dirty = region.grant("a")
    assert not dirty

    assert backup.stat().st_blocks * 512 < 8 << 20
    assert sorted(tmp_path.glob("pool.*")) == [backup]
    fablock("check", backup)
    assert b"fablock restore" in fablock("append", backup, "a", status=EX_DATAERR).stderr
    assert b"exists" in fablock("backup", region, backup, status=EX_CANTCREAT).stderr
    assert json.loads(fablock("restore", "--json", backup).stdout)["losses"] == []
    fablock("check", backup)
    assert [rows(backup, name) for name in "acd"] == [name.encode() * 5000 for name in "acd"]
    assert int(fablock("run", backup, "a", "--", "sh", "-c", "echo $FABLOCK_EPOCH").stdout) > epoch


def test_mirrored_stripes_go_into_one_file_which_mirrors_can_serve_again(tmp_path):
    def in_cluster(file, script):
        return fablock("cluster", file, "--servers", 2, "--mirrors", 3, "--peers", 1, "--memory",
                       "--", "sh", "-ec", script.replace("fablock", FABLOCK)).stdout

    backup = tmp_path / "backup"
    in_cluster(tmp_path / "pool", f"""for name in a b; do echo row $name | fablock append $FABLOCK_REGION $name; done
                                      fablock backup $FABLOCK_REGION {backup}""")
    fablock("restore", backup)
    assert b"row a\nrow b\n" in in_cluster(backup, "for name in a b; do fablock cat $FABLOCK_REGION $name; done")


def test_a_backup_that_is_stopped_leaves_no_file_and_nothing_dirty(regions, tmp_path):
    region = regions()
    fablock("append", region, "events", stdin=b"row")
    region.hold("leader")
    backup = region.start("backup", region, tmp_path / "backup")
    eventually(lambda: list(tmp_path.glob("backup*")))
    backup.terminate()
    assert backup.wait() in (-signal.SIGTERM, 0)
    assert list(tmp_path.glob("backup.*")) == []
    assert not region.dirty("events")


def test_a_backup_with_no_locks_takes_no_seat(regions, tmp_path):
    region = regions(peers=1)
    fablock("append", region, "events", stdin=b"row")
    region.hold("leader")
    backup = tmp_path / "pool.backup"
    fablock("backup", "--no-locks", region, backup)
    fablock("restore", backup)
    assert rows(backup, "events") == b"row"
