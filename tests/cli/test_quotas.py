"""The quotas of a mirrored region, and the seats that are kept for tools."""
import json
import subprocess

import pytest

from harness import eventually, fablock


def rows(region, name):
    return fablock("cat", region, name).stdout


def mirrored(regions, **shape):
    region = regions(options=("--mirrors", 3, "--stripes", 1), **shape)
    region.server = region.start("cluster", region.path, "--memory", "--peers", 0,
                                 stderr=subprocess.DEVNULL)
    region.name = next(line.split()[1] for line in region.server.stdout if line[:7] == b"region ").decode()
    eventually(lambda: b'"role":"leader"' in fablock("status", "--json", region, status=None).stdout)
    return region


def refusal(*arguments):
    done = fablock(*arguments, status=None)
    assert done.returncode != 0
    return done.stderr.decode()


@pytest.mark.parametrize("kind", ["shim", "direct", "served", "mirrored"])
def test_the_tools_work_when_every_seat_is_taken(regions, kind, tmp_path):
    options = ("--fabric", "direct") if kind == "direct" else ()
    if kind == "mirrored":
        region = mirrored(regions, peers=2)
    else:
        region = regions(kind == "served", peers=2, options=options)
    for name in "events", "old":
        fablock("append", "--size", "4K", region, name, stdin=b"row")
    region.hold("first"), region.hold("second")
    assert "none of the region's 2 seats" in refusal("append", region, "events")
    fablock("grow", region, "events", "1M")
    fablock("keep", region, "events", "--bytes", "512K")
    fablock("truncate", region, "old")
    fablock("rm", region, "old")
    assert b"room for 2 peers" in fablock("resize", region).stdout
    assert json.loads(fablock("backup", "--json", region, tmp_path / "pool.backup").stdout)["domains"] == 3


def test_each_host_has_a_seat_for_its_tools_on_direct(regions):
    region = regions(peers=2, options=("--fabric", "direct", "--hosts", "east,west"))
    for host in "east", "west":
        fablock("append", "--host", host, region, "old")
        holder = region.start("run", "--host", host, region, host, "--", "sh", "-c", "echo held; exec cat")
        assert holder.stdout.readline() == b"held\n"
        assert "seats" in refusal("append", "--host", host, region, "old")
        fablock("rm", "--host", host, region, "old")


def test_quotas_rise_beside_a_running_peer(regions):
    region = mirrored(regions, peers=1, domains=1, size="1M")
    holder = region.hold("leader")
    assert "resize --peers" in refusal("append", region, "events")
    fablock("resize", region, "--peers", 200)
    assert "resize --domains" in refusal("append", region, "events")
    fablock("resize", region, "--domains", 30_000)
    assert "resize --size" in refusal("append", region, "events")
    fablock("resize", region, "--size", "200G", "--peers", 2)
    fablock("append", region, "events", stdin=b"row")
    status = region.status()
    assert [status[key] for key in ("max_peers", "max_domains", "size_bytes")] == [200, 30_000, 200 << 30]
    assert status["totals"]["free_bytes"] == (200 << 30) - (2 << 20)
    assert "at most" in refusal("resize", region, "--size", "9T")
    assert "lies in one stripe" in refusal("append", "--size", "9T", region, "huge")
    assert holder.poll() is None and rows(region, "events") == b"row"
    fablock("check", region)


def test_a_backup_with_blank_slots_is_restored_for_use_by_path(regions, tmp_path):
    region, backup = mirrored(regions, peers=2), tmp_path / "pool.backup"
    fablock("resize", region, "--peers", 100)
    fablock("append", region, "events", stdin=b"first")
    fablock("backup", region, backup)
    fablock("check", backup)
    fablock("restore", "--above", 2**33, backup)
    for name in "events", "new":
        fablock("append", backup, name, stdin=b"second")
    assert rows(backup, "events") == b"firstsecond"
    fablock("check", backup)  # By path it would name a blank slot.
    assert b"room for 100 peers" in fablock("resize", backup).stdout
    assert "only through its servers" in refusal("resize", backup, "--peers", 200)


def test_a_format_through_the_servers_keeps_the_layout_and_no_slot(regions):
    region = mirrored(regions, peers=1)
    region.hold("leader")
    fablock("init", "--force", "--above", 2**33, "--peers", 3, "--domains", 5, region)
    assert b"room for 3 peers, 5 domains" in fablock("resize", region).stdout
    assert region.grant("leader")[1] is False
    fablock("check", region)
