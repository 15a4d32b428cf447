"""The table "Sizes": every command and option, on a region of over 4,096 domains and 64 seats.

Each step compares its answers with the truth, and tells the truth what it has changed.
"""
import base64
import contextlib
import json
import os
import re
import subprocess

import pytest

from harness import EX_DATAERR, EX_TEMPFAIL, FABLOCK, eventually, fablock
from large_region import COLUMNS, DATASETS, PEERS, LargeRegion

SANITIZER = os.environ.get("FABLOCK_SANITIZE")
LAST, LAST_DATASET, LAST_HELD = f"c{COLUMNS - 1}", f"d{DATASETS - 1}", f"h{PEERS - 1}.1"
EDGES = ["c0", *(f"c{each}" for each in range(985, 4100, 995)), LAST]  # At least one of each batch.

# What does the same work in a region of any size. Other tests have these.
SIZELESS = {
    "*": {"--help", "--secret-file", "--host", "--fence-command"},  # They only say how to connect.
    "run": {"--pid-namespace", "--allow-sudo"},  # They only say how the command is started.
    "key": {"--read-only"},  # It opens no region.
    "import": {"--separator", "--skip", "--null", "--decimal-comma", "--date-order"},  # For the file.
    "init": {"--hosts", "--mirrors"},
    # A server knows pages, and no domains.
    "serve": {"--mirror", "--cluster", "--join", "--advertise", "--moved", "--unmirrored"},
    "cluster": {"--servers", "--mirrors"},  # They are for a new region.
    "restore": {"--hosts", "--force"},  # They are for a device.
    "resize": {"--peers", "--domains", "--size", "--wait"},  # It writes a few lines of each stripe.
    # These two know mirrors, and no domains.
    "rebalance": {"--dry-run", "--give-up-after"},
    "drain": {"--dry-run", "--give-up-after"},
    "self-test": {"--first", "--second", "--rounds", "--wait", "--json"},  # It uses a few lines of memory.
}


def expect_listing(large, on=None):
    listed = large.report("ls", "--long", on=on)
    assert {each["name"]: each["size_bytes"] for each in listed} == large.sizes
    assert {each["name"] for each in listed if each["kind"] == "dataset"} == set(large.datasets)
    assert {each["name"]: (each["first"], each["next"]) for each in listed if each["next"]} == large.bounds()


def expect_rows(large, on=None):
    for name in set(EDGES) & set(large.rows):
        assert large.run("cat", name, on=on).split() == large.rows[name]
    checked = large.report("check", on=on)
    assert (checked["domains"], checked["rows"]) == (len(large.sizes), large.row_count())


def listing(large):
    expect_listing(large)
    assert {name: int(size) for name, size in map(str.split, large.run("ls").splitlines())} == large.sizes
    lines = map(str.split, large.run("ls", "--long").splitlines()[1:])
    assert {name: (int(first), int(end)) for *_, first, end, _, name in lines if int(end)} == large.bounds()


def status(large):
    whole = large.report("status", "--all", "--sample", 0.01)
    assert {each["name"]: each["size_bytes"] for each in whole["domains"]} == large.sizes
    for report in whole, large.report("top", "--count", 1, "--interval", 0.1):
        held = {each["name"]: each["holder"]["host"] for each in report["domains"] if each["state"] == "held"}
        assert held == large.holders
        assert {each["name"] for each in report["domains"] if each["dirty"]} == large.dirty
        assert {each["host"] for each in report["peers"] if each["holds"] == 2} == set(held.values())
    assert set(large.sizes) <= set(large.run("status", "--all").split())


def metrics(large):
    def series(name):
        found = re.findall(rf'^{name}{{domain="(.*?)",region="big"}} (\d+)$', said, re.M)
        return {domain: int(value) for domain, value in found}

    said = large.run("metrics", "--label", "big")
    firsts, ends = series("fablock_domain_first"), series("fablock_domain_next")
    assert {name: (firsts[name], end) for name, end in ends.items()} == large.bounds()
    totals = large.report("metrics", "--no-domains")
    assert totals["fablock_domains"]["samples"][0]["value"] == len(large.sizes)
    assert totals["fablock_domains_held"]["samples"][0]["value"] == len(large.holders)


def reading(large):
    expect_rows(large)
    assert large.report("check", "--no-rows")["domains"] == len(large.sizes)
    second = large.positions(large.rows[LAST][:1])
    lines = large.run("cat", LAST, "--json", "--from", second, "--skip-damaged").splitlines()
    rows = [base64.b64decode(json.loads(line)["base64"]).decode().strip() for line in lines]
    assert rows == large.rows[LAST][1:]
    assert large.run("cat", LAST_DATASET, "--column", "n").split() == ["n", *map(str, range(DATASETS))]
    assert large.report("describe", LAST_DATASET)["next"] == DATASETS


def consuming(large):
    large.order(["consume all"])
    large.run("append", LAST, stdin=b"unread\n")
    large.rows[LAST].append("unread")
    [found] = large.report("consumers", "all")["consumers"]
    assert found["domains"] == COLUMNS and f"all {COLUMNS}" in " ".join(large.run("consumers").split())
    assert [each["name"] for each in found["cursors"] if each["lag_bytes"]] == [LAST]


def appending(large):
    """The rows are more than `cat` reads, or a backup copies, at once."""
    large.run("grow", LAST, "8M", "--wait", 60)
    large.sizes[LAST] = 8 << 20
    follower = large.start("cat", LAST, "--follow", bufsize=-1)
    rows = [f"{number:030}" for number in range(20_000)]
    for first in range(0, len(rows), 4000):  # Under a sanitizer, all of them could take a minute.
        lines = "\n".join([*rows[first:][:4000], ""])
        large.run("append", LAST, "--lines", "--wait", 60, stdin=lines.encode())
    large.rows[LAST] += rows
    assert [follower.stdout.readline().decode().strip() for _ in large.rows[LAST]] == large.rows[LAST]
    follower.kill()
    receipt = large.report("append", "new", "--size", "64K", "--mark-clean", stdin=b"row")
    large.rows["new"], large.sizes["new"] = ["row"], 1 << 16
    assert large.report("settle", receipt["token"], "--wait", 60)["position"] == receipt["position"] == 0


def copying(large):
    file = large.folder / "copy.txt"
    assert large.report("export", LAST_DATASET, file, "--format", "csv", "--from", 1, "--column", "n",
                        "--null", "none", "--force", "--progress")["rows"] == DATASETS - 1
    assert large.report("import", "copy", file, "--column", "n", "--type", "n=int32", "--size", "1M",
                        "--again", "--progress")["added"] == DATASETS - 1
    assert large.run("cat", "copy") == file.read_text()
    large.run("rm", "copy")


def dropping(large):
    large.firsts[LAST] = large.positions(large.rows[LAST][:10_000])
    large.rows[LAST] = large.rows[LAST][10_000:]
    large.run("truncate", LAST, "--before", large.firsts[LAST], "--wait", 60)
    assert large.report("keep", LAST, "--bytes", "1G", "--age", "30d", "--wait", 60)["exceeds_size"]
    assert large.report("keep", LAST, "--no-bytes", "--no-age")["limits"]["bytes"] is None
    large.run("rm", ".consumer/all")
    large.run("rm", "c4097", "--wait", 60)
    del large.rows["c4097"], large.sizes["c4097"]
    large.run("rm", LAST_HELD, "--wait", 0.1, status=EX_TEMPFAIL)


def revoking(large):
    large.run("run", LAST_HELD, "-n", "-x", "-E", 99, "--verbose", "--", "true", status=99)
    peers = {each["host"]: each for each in large.report("status")["peers"]}
    last = peers[large.holders[LAST_HELD]]
    by_seat = large.report("revoke", last["seat"], "--life", last["life"], "--grace", 0, "--wait", 60)
    by_host = large.report("revoke", "--of-host", "host0", "--pid", large.crowd.pid)
    hosts = [each["host"] for each in by_seat["revocations"] + by_host["revocations"]]
    assert hosts == [last["host"], "host0"]
    large.dirty = {name for name, host in large.holders.items() if host in hosts}
    for name in large.dirty:
        del large.holders[name]
        said = large.run("run", name, "--wait", 60, "--lease", 120, "--", "printenv", "FABLOCK_DIRTY")
        assert said == "1\n"
    large.run("run", LAST_HELD, "--mark-clean", "--size", "64K", "--lease", 120, "--", "true")
    large.dirty.remove(LAST_HELD)
    assert large.run("run", LAST_HELD, "-s", "--lease", 120, "--", "printenv", "FABLOCK_DIRTY") == "0\n"


def helpers(large):
    """By path, a row goes to a steward only if its column is busy."""
    def send_rows():
        large.order(["submit sent"])
        for rows in large.rows.values():
            rows.append("sent")
        return not is_served or any(each["rows"] for each in large.report("status")["offices"])

    is_served = large.region.name.startswith("tcp:")
    started = [large.start("relay", stderr=subprocess.STDOUT)] if is_served else []
    started.append(large.start("steward", "--stripe", 1, stderr=subprocess.STDOUT))
    assert all(helper.stdout.readline() for helper in started)
    large.order(["peer sender"])
    eventually(send_rows)
    expect_rows(large)
    for helper in reversed(started):
        helper.terminate()
        assert helper.wait() == 0


def backing_up(large):
    for number, options in enumerate([("--wait", 600), ("--no-locks",)]):
        copy = large.folder / f"pool-copy{number}"
        report = large.report("backup", copy, *options)
        assert report["domains"] == len(large.sizes)
        assert "--no-locks" in options or set(report["held"]) == set(large.holders)
        restored = large.report("restore", "--above", 2**45, on=copy)
        assert restored["epochs_above"] >= 2**45 and not restored["losses"]
        expect_rows(large, on=copy)


def reshaping(large):
    new = large.folder / "pool-reshaped"
    shape = "--peers 100 --domains 5000 --size 16G --stripes 3 --mirrors 1 --fabric shim".split()
    restored = large.report("restore", "--above", 2**46, "--to", new, *shape, on=large.folder / "pool-copy0")
    assert not restored["losses"]
    expect_rows(large, on=new)


def salvaging(large):
    """One row of the last batch of columns is damaged in the restored copy."""
    copy, name = large.folder / "pool-copy0", "c4098"
    damage(copy, large.rows[name][1].encode())
    assert name in json.dumps(large.report("check", on=copy, status=1)["faults"])
    restored = large.report("restore", "--accept-loss", "--save-to", large.folder / "saved", on=copy)
    assert set(re.findall(r"\bc\d+\b", json.dumps(restored["losses"]))) == {name}
    left = large.run("cat", name, "--skip-damaged", on=copy, status=EX_DATAERR).split()
    assert left == large.rows[name][:1] + large.rows[name][2:]


def damage(path, text):
    with open(path, "r+b") as file, contextlib.suppress(OSError):
        end = 0
        while True:
            start = os.lseek(file.fileno(), end, os.SEEK_DATA)
            end = os.lseek(file.fileno(), start, os.SEEK_HOLE)
            if (found := os.pread(file.fileno(), end - start, start).find(text)) >= 0:
                os.pwrite(file.fileno(), b"?", start + found)


def clustering(large):
    script = f'{FABLOCK} cat "$FABLOCK_REGION" {EDGES[-2]}'
    said = large.run("cluster", "--memory", "--peers", 1, "--seconds", 600, "--", "sh", "-c", script,
                     on=large.folder / "pool-copy1")
    assert set(large.rows[EDGES[-2]]) <= set(said.split())


def formatting(large):
    copy = large.folder / "pool-copy0"
    large.run("init", "--force", "--above", 1000, "--size", "8G", on=copy)
    assert large.report("ls", on=copy) == []
    assert large.report("append", LAST, on=copy, stdin=b"row")["epoch"] > 2**45


STEPS = [listing, status, metrics, reading, helpers, consuming, appending, copying, dropping, revoking,
         listing, status, metrics, backing_up, reshaping, salvaging, clustering, formatting]


def options_in_help(*command):
    """Each is the set of its spellings."""
    said = fablock(*command, "--help").stdout.decode()
    return [set(found.split(",")) for found in re.findall(r"^  (-[-\w,]+)", said, re.M)]


def untried(tried):
    listed = fablock("--help").stdout.decode().partition("Subcommands:")[2].partition("Examples:")[0]
    for command in re.findall(r"^  ([-\w]+)", listed, re.M):
        if command not in tried and command not in SIZELESS:
            yield command
        known = tried.get(command, set()) | SIZELESS["*"] | SIZELESS.get(command, set())
        yield from (f"{command} {min(each)}" for each in options_in_help(command) if each.isdisjoint(known))


# Through servers, the thread sanitizer would take over five minutes.
@pytest.mark.parametrize("served", [False] if SANITIZER == "thread" else [False, True])
def test_every_command_is_right_in_a_large_region(regions, served):
    large = LargeRegion(regions, served)
    for step in STEPS:
        step(large)
    assert [each for each in untried(large.tried) if served or not each.startswith(("serve", "relay"))] == []
