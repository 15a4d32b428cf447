"""The manual's recipes and alerts, as an operator follows them."""
import glob
import json
import os
import pathlib
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import fablock
import pytest

from known import needs_root, promised
from links import Link
from mirrors import Mirrors
from scene import FABLOCK, PATIENCE, eventually, within
from servers import Server

DOCS = pathlib.Path(__file__).parents[2] / "docs"
SERVICE = 61207


def series(scene, region, name):
    lines = scene.fablock("metrics", region).splitlines()
    return [float(line.split()[-1]) for line in lines if line.startswith(name + "{")]


def test_mirror_recipe_cannot_listen(scene):
    """Its `kill -9` is made to take two seconds, as it can while a large file is freed."""
    mirrors = Mirrors(scene)
    recipe = re.search(r"```sh\n(.*?)fablock cat", (DOCS / "mirrors.md").read_text(), re.DOTALL)[1]
    recipe = re.sub(r"tcp://\S*", mirrors.url, recipe).replace("--size 2T", "--size 64M")
    slow_kill = "kill() { builtin kill -STOP $2; (sleep 2; builtin kill -9 $2) & }\n"
    ending = """until test $(fablock status $URL | grep -cE ' (leader|follower) ') = 3; do sleep 0.1; done
                echo settled; wait"""
    environment = os.environ | {"PATH": f"{FABLOCK.parent}:{os.environ['PATH']}"}
    shell = scene.start("bash", "-c", slow_kill + recipe + ending, cwd=scene.folder, env=environment)
    for line in iter(shell.hear, "settled"):
        assert line is not None, "the mirrors never settled"
        promised("cannot listen" not in line, line)


@needs_root
def test_refused_restore_replaces_service_users_note(scene):
    region, backup = scene.region(size="16M"), scene.folder / "backup"
    server = Server(scene, region).start()
    scene.fablock("append", server.url, "events", stdin="a row")
    scene.fablock("backup", server.url, backup)
    server.process.end(signal.SIGTERM)
    for companion in glob.glob(f"{region}.*"):
        os.chown(companion, SERVICE, SERVICE)
    backup.replace(region)

    def files():
        paths = map(pathlib.Path, glob.glob(f"{region}*"))
        return {path.name: (path.stat().st_uid, hash(path.read_bytes())) for path in paths}

    before = files()
    status, said = scene.attempt("restore", "--above", 100, region)
    assert status == 71 and f"belongs to user {SERVICE}" in said, said
    promised(files() == before, "a refused restore has changed a file")
    os.chown(region, SERVICE, SERVICE)
    scene.fablock("restore", "--above", 100, region)
    assert os.stat(f"{region}.fablock-restores").st_uid == SERVICE


def test_kept_column_never_clears_the_alert_on_fill(scene):
    region = scene.region()
    with fablock.Table(region) as table:
        kept, filling = (table.column(name, size=1 << 16) for name in ("kept", "filling"))
        kept.keep(bytes=1 << 16)
        for _ in range(200):
            kept.append(bytes(1000))
        for _ in range(38):
            filling.append(bytes(1000))
        fills = sorted(series(scene, region, "fablock_domain_fill_ratio"))
        assert 0.5 < fills[0] < 0.7 < fills[1]
        promised(series(scene, region, "fablock_fullest_column_ratio") == fills[:1], "it shows the kept one")


def test_kept_dataset_can_fill_up_while_it_is_held(scene):
    region = scene.region()
    with fablock.Table(region) as table:
        events = table.dataset("events", {"noise": "binary"}, size=4 << 20)
        events.keep(bytes=4 << 20)
        while sum(series(scene, region, "fablock_domain_fill_ratio")) < 0.55:
            for _ in range(20):
                events.append((os.urandom(10_000),))
        with events.snapshot(hold=600):
            assert series(scene, region, "fablock_fullest_column_ratio")[0] > 0.5
        eventually(lambda: series(scene, region, "fablock_fullest_column_ratio") == [0])


def test_metrics_reads_kept_columns_one_by_one(scene):
    """One column can fill up, and all that are fuller make their own room."""
    count = 200
    server = Server(scene, scene.region(domains=256)).start()
    with fablock.Table(server.url) as table, ThreadPoolExecutor(16) as threads:
        def fill(number):
            column = table.column(f"kept{number}", size=1 << 16)
            column.keep(bytes=60_000)
            column.append(bytes(50_000))

        list(threads.map(fill, range(count)))
        table.column("filling", size=1 << 16).append(bytes(38_000))
    link, sends = Link(scene, server), []
    link.on_request = lambda connection, data: sends.append(len(data))
    assert 0.5 < series(scene, link.url, "fablock_fullest_column_ratio")[0] < 0.7
    promised(len(sends) < 2 * count, f"{len(sends)} sends")


def test_alert_on_mirrors_misses_refusing_stripe(scene):
    mirrors = Mirrors(scene).init().start().settle()
    scene.fablock("append", mirrors.url, "events", stdin="a row")
    mirrors.stop()
    for number in 1, 2:
        mirrors.files[number].unlink()
    mirrors.start()

    def all_run_and_refuse():
        seen = mirrors.look()
        return seen and all("have lost their data" in one["note"] for one in seen)

    eventually(all_run_and_refuse)
    assert series(scene, mirrors.url, "fablock_stripe_up") == [0]
    promised(0 in series(scene, mirrors.url, "fablock_mirror_up"), "every mirror is up")


def test_status_waits_twice_for_dead_mirrors(scene):
    """Two waits of 3 s can never pass, and one has many tries to pass in."""
    url = Mirrors(scene).url

    def waits_once():
        began = time.monotonic()
        assert scene.attempt("status", url)[0] == 69
        return time.monotonic() - began < 6

    promised(within(PATIENCE, waits_once), "it waited twice")


@pytest.mark.parametrize("options, servers", [((), 3), (("--mirrors", 1), 1)])
def test_cluster_serves_mirrors_backup_alone(scene, options, servers):
    region, backup = scene.region("--mirrors", 3, size="64M"), scene.folder / "backup"
    work = f"echo kept | {FABLOCK} append $FABLOCK_REGION events && {FABLOCK} backup $FABLOCK_REGION {backup}"
    scene.fablock("cluster", region, "--peers", 1, "--", "sh", "-c", work)
    for number in 1, 2:
        os.unlink(f"{region}.mirror{number}")
    backup.replace(region)
    scene.fablock("restore", "--above", 2**33, region)
    for given in options, ():
        said = scene.fablock("cluster", region, "--peers", 1, *given, "--",
                             "sh", "-c", f"{FABLOCK} append $FABLOCK_REGION other </dev/null")
        promised(said.count("server 0 is process") == servers, said)


def test_backup_with_no_locks_omits_a_long_holder(scene):
    region = scene.region()
    scene.grant(region, "free")
    scene.spawn("run", region, "job", "--", "sh", "-c", "echo started; exec sleep 999").expect("started")
    said = json.loads(scene.fablock("backup", "--no-locks", "--json", region, scene.folder / "backup"))
    promised(said["held"] == ["job"], said)
