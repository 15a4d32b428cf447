"""What `settle` and `fablock append` say of a row: its position, and its fate across a restore."""
import json
import os
import re
import time

import pytest

import fablock
from known import promised
from scene import eventually
from servers import Server


def crash_holders(scene, region, count):
    for _ in range(count):
        holder = scene.python("""
            guard = fablock.Table(sys.argv[1]).lock("orders")
            guard.append(b"later")
            print("held")
            input()
        """, region)
        holder.expect("held")
        holder.end()


def back_up(scene, region):
    backup = str(scene.folder / "backup")
    scene.fablock("backup", region, backup)
    return backup


def go_back(scene, backup, region):
    scene.fablock("restore", backup)
    os.rename(backup, region)


def append(scene, region, name):
    return json.loads(scene.fablock("append", "--json", region, name, stdin="row"))["token"]


def order_and_go_back(scene, region):
    """The token of a row that a restore has undone."""
    backup = back_up(scene, region)
    token = append(scene, region, "orders")
    go_back(scene, backup, region)
    return token


def rows_by_position(region, name):
    rows = fablock.ColumnReader(region, name).read()
    return dict(zip(rows.positions(), map(bytes, rows)))


def test_settle_names_another_row(scene):
    region = scene.region()
    with fablock.Table(region) as table, fablock.Table(region) as other:
        column = table.column("orders")
        with other.lock("orders"):
            submissions = [column.submit(b"row %d" % number) for number in range(3)]
        receipts = [submission.wait() for submission in submissions]
    assert len({receipt.epoch for receipt in receipts}) == 1
    for receipt in receipts:
        printed = json.loads(scene.fablock("settle", "--json", region, receipt.token))["position"]
        promised(printed == receipt.position, f"the row at {receipt.position} settles at {printed}")


@pytest.mark.parametrize("attempt", range(6))
def test_append_prints_position_zero(scene, attempt):
    """The command's time runs out while its row lies in a steward's mailbox, and other writers are paused.

    About one attempt in three goes just so. The position must be right however it goes.
    """
    url = Server(scene, scene.region(), "--memory").start().url
    scene.fablock("append", url, "orders", stdin="first")
    writer = """
        import select
        with fablock.Table(sys.argv[1]) as table:
            column = table.column("orders")
            while table.append_counts.served + table.append_counts.offered < 50:
                column.append(b"busy")
            print("sharing")
            while not select.select([sys.stdin], [], [], 0)[0]:
                column.append(b"busy")
    """
    command = scene.spawn("append", "--lines", "--json", "-w", 2, url, "orders")
    command.say("warm")
    assert "position" in command.hear()
    writers = [scene.python(writer, url) for _ in range(2)]
    for each in writers:
        each.expect("sharing")
    for each in writers:
        each.pause()
    command.say("row")
    time.sleep(0.5)
    command.pause()
    for each in writers:
        each.resume()
        each.stdin.close()
    eventually(lambda: all(each.poll() is not None for each in writers))
    time.sleep(2)
    command.resume()
    status, printed = command.finish()
    if token := re.search(r"given the token ([-0-9a-f]+)", printed):  # A busy machine left it no time to ask.
        status, printed = scene.attempt("settle", "--json", url, token[1])
    places = [at for at, row in rows_by_position(url, "orders").items() if row == b"row\n"]
    promised(places == ([json.loads(printed)["position"]] if status == 0 else []), f"{places}: {printed}")


def test_settle_after_restore_guesses(scene):
    region = scene.region()
    append(scene, region, "other")
    token = order_and_go_back(scene, region)
    with fablock.Table(region) as table:
        table.column("orders")
        with pytest.raises(fablock.errors.Deleted):
            table.settle(token)


def test_settle_calls_restored_column_corrupt(scene):
    region = scene.region()
    append(scene, region, "orders")
    token = order_and_go_back(scene, region)
    crash_holders(scene, region, 4)
    answer = scene.attempt("settle", region, token)
    promised(answer == (1, "not committed\n"), answer)


def test_a_backup_has_the_cuts_that_settle_a_dropped_row(scene):
    region = scene.region()
    token = append(scene, region, "orders")
    crash_holders(scene, region, 6)
    scene.fablock("truncate", region, "orders")
    go_back(scene, back_up(scene, region), region)
    assert scene.attempt("settle", region, token) == (0, "committed\n")
