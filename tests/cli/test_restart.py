"""A file on a disk, after its machine has restarted. The restart is played by changing the stored boot id."""
import pathlib
import random
import shutil
import tempfile

import pytest

from harness import EX_CANTCREAT, EX_DATAERR, Region, fablock

BOOT_AT, CONTROL_AT, PAGE = 64, 4096, 4096

BEYOND_THE_CLOCK = 2**32  # The clock's floor alone would pass the few epochs that a test can lose.


@pytest.fixture(params=["shim", "direct"])
def disk(request):
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        region = Region(pathlib.Path(folder) / "pool", False, "--fabric", request.param, "--peers", 4,
                        "--domains", 8, "--size", "16M", "--dead-after-ms", 120_000)
        fablock("append", region, "events", stdin=b"row")
        yield region
        region.close()


def overwrite(path, offset, data):
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(data)


def restart(path):
    overwrite(path, BOOT_AT, b"earlier!")


def refusal(*arguments):
    return fablock(*arguments, status=EX_DATAERR).stderr


def restore_older_file(region):
    assert b"remembers later state" in refusal("restore", region)
    fablock("restore", "--accept-loss", region)


def test_it_can_be_looked_at_but_neither_used_nor_served(disk):
    restart(disk.path)
    assert b"restarted" in refusal("run", disk, "events", "--", "true")
    assert b"fablock restore" in refusal("append", disk, "events")
    served = refusal("serve", disk, "--listen", "127.0.0.1:0")
    assert (b"restarted" if disk.status()["fabric"] == "shim" else b"direct back end") in served
    assert fablock("cat", disk, "events").stdout == b"row"
    checked = fablock("check", disk, status=1).stdout
    assert b"restarted" in checked and b"1 fault" in checked


@pytest.mark.parametrize("lost", ["every page", "the control plane"])
def test_a_restore_goes_past_the_lost_epochs_and_lives(disk, lost):
    old = pathlib.Path(disk.path).read_bytes()[CONTROL_AT:None if lost == "every page" else 2 << 20]
    for _ in range(8):
        highest, dirty = disk.grant("events")
    assert not dirty
    overwrite(disk.path, CONTROL_AT, old)
    restart(disk.path)
    restore_older_file(disk)
    epoch, dirty = disk.grant("events")
    assert epoch > highest + BEYOND_THE_CLOCK and dirty
    assert disk.grant("new")[0] > highest + BEYOND_THE_CLOCK
    assert disk.status()["peers"] == []
    assert fablock("cat", disk, "events").stdout == b"row"
    fablock("check", disk)


@pytest.mark.parametrize("created", [[], ["second", "third"]], ids=["grants", "creations"])
def test_any_mix_of_old_and_new_pages_is_restored_or_stays_refused(disk, created):
    names = ["events", *created]
    old = pathlib.Path(disk.path).read_bytes()
    highest = max(disk.grant(name)[0] for name in names * 3)
    new = pathlib.Path(disk.path).read_bytes()
    changed = [at for at in range(0, len(new), PAGE) if old[at:at + PAGE] != new[at:at + PAGE]]
    chance = random.Random(1)
    restored = 0
    for odds in [0, 1] + [0.5] * 10:
        overwrite(disk.path, 0, new)
        for at in changed:
            if chance.random() < odds:
                overwrite(disk.path, at, old[at:at + PAGE])
        restart(disk.path)
        mixed = pathlib.Path(disk.path).read_bytes()
        ending = fablock("restore", disk, status=None)
        if b"--accept-loss" in ending.stderr:
            losses = ending.stderr.splitlines()[1:-1]
            assert created or all(b"remembers later state" in loss for loss in losses)
            assert pathlib.Path(disk.path).read_bytes() == mixed
            ending = fablock("restore", "--accept-loss", disk, status=None)
        if ending.returncode != 0:
            assert created and b"half restored" in refusal("append", disk, "events")
            continue
        restored += 1
        assert disk.dirty("events")
        assert all(disk.grant(name)[0] > highest + BEYOND_THE_CLOCK for name in names)
        assert sorted(domain["name"] for domain in disk.status("--all")["domains"]) == names
        fablock("check", disk)
    assert restored >= 2


def test_a_restore_frees_what_was_held_and_may_be_repeated(disk):
    holder = disk.hold("events")
    held = pathlib.Path(disk.path).read_bytes()
    assert b"another process" in fablock("restore", disk, status=EX_CANTCREAT).stderr
    holder.communicate()
    overwrite(disk.path, 0, held)
    restart(disk.path)
    restore_older_file(disk)
    assert disk.grant("events", "-n")[1]
    fablock("restore", disk)
    assert disk.grant("events", "-n")[1]


def test_a_restore_that_cannot_succeed_changes_nothing(disk):
    assert b"cannot be raised" in fablock("restore", "--above", 2**48 - 1, disk, status=None).stderr
    assert not disk.dirty("events")
    fablock("restore", disk)
    assert disk.dirty("events")


def test_a_backup_that_is_put_back_grants_no_epoch_again(disk):
    backup = shutil.copy(disk.path, disk.path + ".backup")
    highest = disk.grant("events")[0]
    shutil.move(backup, disk.path)
    assert b"is a copy" in refusal("run", disk, "events", "--", "true")
    assert fablock("cat", disk, "events").stdout == b"row"
    restore_older_file(disk)
    epoch, dirty = disk.grant("events")
    assert epoch > highest and dirty


def test_an_older_copy_in_the_originals_place_is_a_fault_and_is_not_used(disk):
    old = pathlib.Path(disk.path).read_bytes()
    disk.grant("events")
    overwrite(disk.path, 0, old)
    assert b"older copy" in fablock("check", disk, status=1).stdout
    assert b"older copy" in refusal("append", disk, "events")


def test_a_backup_is_served_only_if_it_is_said_to_be_the_latest_state(regions):
    used = regions()
    epoch = used.grant("events")[0]
    used.path = shutil.copy(used.path, used.path + ".backup")
    assert b"--moved" in refusal("serve", used.path, "--listen", "127.0.0.1:0")
    used.serve("--moved")
    assert used.domain("events")["epoch"] == epoch
    later, dirty = used.grant("events")
    assert epoch < later < 2**32 and not dirty  # A server's start skips some epochs, and a restore far more.


def test_a_copy_that_was_never_joined_opens_as_it_is_and_is_then_watched_too(disk):
    fablock("init", "--force", "--size", "16M", "--domains", 8, disk)
    restart(disk.path)
    copy = shutil.copy(disk.path, disk.path + ".copy")
    for _ in range(2):
        fablock("append", copy, "events", stdin=b"more")
    restart(copy)
    assert b"restarted" in refusal("append", copy, "events")


def test_it_can_be_formatted_again(disk):
    restart(disk.path)
    fablock("init", "--force", disk)
    assert not disk.dirty("events")
