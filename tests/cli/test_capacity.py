"""Listing, growing and backing up, with real processes."""
import json
import os
import pathlib
import re
import shutil
import signal
import subprocess
import tempfile

import pytest

from harness import EX_CANTCREAT, EX_DATAERR, FABLOCK, Region, eventually, fablock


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
    listed = json.loads(fablock("ls", "--json", region).stdout)
    assert [domain["name"] for domain in listed] == ["events", "neighbour"]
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
    above = ("--above", epoch) if str(region).startswith("tcp://") else ()
    assert json.loads(fablock("restore", "--json", *above, backup).stdout)["losses"] == []
    fablock("check", backup)
    assert [rows(backup, name) for name in "acd"] == [name.encode() * 5000 for name in "acd"]
    assert int(fablock("run", backup, "a", "--", "sh", "-c", "echo $FABLOCK_EPOCH").stdout) > epoch


def test_mirrored_stripes_go_into_one_file_which_mirrors_can_serve_again(tmp_path):
    def in_cluster(file, script):
        return fablock("cluster", file, "--servers", 2, "--mirrors", 3, "--peers", 1, "--memory",
                       "--", "sh", "-ec", script.replace("fablock", FABLOCK)).stdout

    backup = tmp_path / "backup"
    in_cluster(tmp_path / "pool", f"""
        for name in a b; do echo row $name | fablock append $FABLOCK_REGION $name; done
        fablock backup $FABLOCK_REGION {backup}""")
    fablock("restore", "--above", 100, backup)
    # Two mirrors of each stripe have to be filled first, and `cat` waits only 3 s for a leader.
    output = in_cluster(backup, """
        until [ $(fablock status --json $FABLOCK_REGION | grep -o '"role":"leader"' | wc -l) = 2 ]
        do sleep 0.05; done
        for name in a b; do fablock cat $FABLOCK_REGION $name; done""")
    assert b"row a\nrow b\n" in output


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


def test_status_and_metrics_show_each_fill_and_what_is_left(region):
    before = region.status()
    fablock("append", "--size", "1M", region, "events", stdin=bytes(2**18 - 32))
    after = region.status()
    for key in "free_bytes", "largest_free_bytes":
        assert before["totals"][key] - after["totals"][key] == 2**20
    [disk] = after["disks"]
    assert 0 < disk["file_bytes"] and 0 < disk["free_bytes"]
    assert b"25%" in fablock("status", "--all", region).stdout
    metrics = fablock("metrics", "--label", "r", region).stdout.decode()
    assert 'fablock_domain_fill_ratio{domain="events",region="r"} 0.25' in metrics
    assert f'fablock_free_bytes{{region="r"}} {after["totals"]["free_bytes"]}' in metrics
    assert 'fablock_disk_free_bytes{region="r",stripe="0"}' in metrics


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can run a command as another user")
@pytest.mark.parametrize("kind", ["shim", "direct", "served"])
def test_looking_needs_only_read_permission_and_gives_no_more(kind):
    def as_nobody(*arguments):
        # That user may not be let into the checkout, which has the program and the sanitizers' suppressions.
        environment = {name: re.sub(r"(?<=suppressions=)[^:]*", lambda file: shutil.copy(file[0], folder),
                                    value)
                       for name, value in os.environ.items()}
        with open(FABLOCK, "rb") as program:
            return subprocess.run([f"/proc/self/fd/{program.fileno()}", *map(str, arguments)], input=b"",
                                  pass_fds=[program.fileno()], user=65534, group=65534, extra_groups=[],
                                  capture_output=True, env=environment)

    with tempfile.TemporaryDirectory(dir="/var/tmp") as name:
        folder = pathlib.Path(name)
        folder.chmod(0o1777)
        region = Region(folder / "pool", kind == "served", "--size", "16M", "--domains", 8,
                        "--fabric", "direct" if kind == "direct" else "shim")
        try:
            fablock("append", region, "events", stdin=b"row")
            holder = region.hold("leader")
            assert as_nobody("cat", region, "events").returncode != 0
            os.chmod(region.path, 0o644)
            assert as_nobody("cat", region, "events").stdout == b"row"
            for words in ["status"], ["metrics"], ["check"], ["ls"], ["backup", "--no-locks"]:
                done = as_nobody(*words, region, *[folder / "backup"] * (len(words) - 1))
                assert done.returncode == 0, done.stderr
            for words in (["append", "-w", 5, region, "events"], ["revoke", region, region.seat_of(holder)],
                          ["restore", "--above", 1, region], ["init", "--force", "--above", 1, region]):
                assert as_nobody(*words).returncode != 0
            assert region.domain("leader")["state"] == "held"
            holder.communicate()  # A killed one would leave its keeper at work in the folder that is to go.
        finally:
            region.close()
