"""No restore or format grants an epoch or a position again. Where it cannot tell, it asks."""
import contextlib
import json
import os
import pathlib
import re
import shutil
import subprocess

import pytest

from harness import EX_USAGE, FABLOCK, eventually, fablock, restore_older_copy

SHAPE = "--peers", 4, "--domains", 8, "--size", "16M"
REGION_AT = 2 << 20


@pytest.fixture(autouse=True)
def state(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))


@pytest.fixture(params=["shim", "direct"])
def pool(request, tmp_path):
    """A region with a row in it, and a backup of its whole folder."""
    path = tmp_path / "live" / "pool"
    path.parent.mkdir()
    fablock("init", path, "--fabric", request.param, *SHAPE)
    append(path)
    shutil.copytree(path.parent, tmp_path / "backup")
    return path


def append(region):
    fablock("append", region, "events", stdin=b"row")
    row = json.loads(fablock("cat", "--json", region, "events").stdout.splitlines()[-1])
    return row["epoch"], row["position"]


def put_back(pool):
    shutil.copy(pool.parents[1] / "backup" / pool.name, pool)


def note(pool):
    return pathlib.Path(f"{pool}.fablock-restores")


def assert_higher(later, earlier):
    assert later[0] > earlier[0] and later[1] > earlier[1]


def assert_asks(*arguments):
    assert b"--above" in fablock(*arguments, status=EX_USAGE).stderr


@pytest.mark.parametrize("command", [["restore", "--accept-loss"], ["init", "--force", *SHAPE]],
                         ids=["restore", "init"])
@pytest.mark.parametrize("loss", ["deleted", "damaged", "came back with the backup"])
def test_without_its_note_a_backup_needs_the_highest_epoch(pool, command, loss, tmp_path):
    for _ in range(2):
        fablock("restore", pool)
    highest = append(pool)
    put_back(pool)
    shutil.rmtree(tmp_path / "state")
    if loss == "deleted":
        note(pool).unlink()
    else:
        old = note(tmp_path / "backup/pool").read_bytes()
        note(pool).write_bytes(old[::-1] if loss == "damaged" else old)
    before = pool.read_bytes()[REGION_AT:]
    assert_asks(*command, pool)
    assert pool.read_bytes()[REGION_AT:] == before
    fablock(*command, "--above", highest[0], pool)
    assert_higher(append(pool), highest)
    fablock("restore", pool)


def test_what_one_user_remembers_does_not_stand_for_the_note(pool):
    fablock("restore", pool)
    note(pool).unlink()
    put_back(pool)
    assert_asks("restore", pool)


def test_copies_elsewhere_share_the_originals_note(pool, tmp_path):
    highest = append(pool)
    for name in "first", "second":
        copy = shutil.copy(tmp_path / "backup/pool", tmp_path / name)
        restore_older_copy(copy)
        earlier, highest = highest, append(copy)
        assert_higher(highest, earlier)
        os.unlink(note(copy))


@pytest.mark.parametrize("change", [put_back, os.unlink], ids=["an older copy", "no file"])
def test_a_format_goes_above_the_note(pool, change):
    fablock("restore", pool)
    highest = append(pool)
    change(pool)
    fablock("init", "--force", pool, *SHAPE)
    assert_higher(append(pool), highest)


@pytest.mark.parametrize("size", [100, 3 << 20])
def test_a_format_over_a_file_that_is_cut_short_asks(pool, size):
    os.truncate(pool, size)
    assert_asks("init", "--force", pool, *SHAPE)


def test_a_served_region_asks_too_and_its_file_is_formatted_above_its_epochs(regions):
    region = regions(True)
    fablock("restore", region)
    highest = append(region)
    note(region.path).unlink()
    assert_asks("restore", region)
    assert_higher(append(region), highest)
    region.close()
    fablock("init", "--force", region.path, *SHAPE)
    assert_higher(append(region.path), highest)


@contextlib.contextmanager
def serving(*arguments):
    """Gives the URL that a server or a cluster prints."""
    with subprocess.Popen([FABLOCK, *map(str, arguments)], stdout=subprocess.PIPE, text=True) as server:
        try:
            yield next(found[0] for line in server.stdout if (found := re.search(r"tcp://[\d.:+,]+\d", line)))
        finally:
            server.terminate()


@contextlib.contextmanager
def on_another_machine(tmp_path):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(tmp_path / "another state"))
        yield


@pytest.fixture
def file(tmp_path):
    """A region for servers, with a backup beside its folder."""
    path = tmp_path / "live" / "pool"
    path.parent.mkdir()
    (tmp_path / "backup").mkdir()
    fablock("init", path, *SHAPE)
    append(path)
    fablock("backup", path, tmp_path / "backup/pool")
    return path


def test_a_lone_servers_note_hears_of_restores_from_another_machine(file, tmp_path):
    with serving("serve", file, "--listen", "127.0.0.1:0") as url, on_another_machine(tmp_path):
        fablock("restore", "--above", 2**44, url)
        fablock("restore", url)
        highest = append(url)
    put_back(file)
    fablock("restore", file)
    assert_higher(append(file), highest)


@pytest.mark.parametrize("mirrors, command", [
    (1, ["init", "--force", *SHAPE]), (3, ["init", "--force", *SHAPE]), (3, ["restore"])])
def test_a_note_that_another_machine_has_outdated_is_not_trusted(file, mirrors, command, tmp_path):
    with serving("cluster", file, "--mirrors", mirrors, "--peers", 0) as url, on_another_machine(tmp_path):
        if mirrors > 1:  # Two have to be filled first, and a tool waits only 3 s for a leader.
            eventually(lambda: b'"role":"leader"' in fablock("status", "--json", url, status=None).stdout)
        fablock(*command, "--above", 2**44, url)
        highest = append(url)
    put_back(file)
    assert_asks("restore", file)
    assert_asks("init", "--force", file, *SHAPE)
    fablock("restore", "--above", highest[0], file)
    assert_higher(append(file), highest)


def test_a_note_that_no_server_keeps_does_not_speak_for_a_url(file, tmp_path):
    (tmp_path / "server").mkdir()
    moved = shutil.copy(file, tmp_path / "server")
    with contextlib.ExitStack() as stack:
        with on_another_machine(tmp_path):
            url = stack.enter_context(serving("serve", moved, "--moved", "--listen", "127.0.0.1:0"))
        assert_asks("restore", url)


def test_a_format_outdates_the_notes_of_copies(pool, tmp_path):
    copy = shutil.copy(tmp_path / "backup/pool", tmp_path / "copy")
    fablock("restore", copy)
    fablock("init", "--force", "--above", 2**44, pool, *SHAPE)
    put_back(pool)
    assert_asks("restore", pool)
