"""The founding of mirrors never chooses between files that clients have used."""
import signal

import pytest

from files import copy
from known import promised
from mirrors import Mirrors
from scene import FABLOCK, eventually
from servers import Server

COLUMNS = "one", "two"  # One on each stripe.


def expect_to_wait_for_operator(mirrors):
    eventually(lambda: mirrors.settled() or all("Choose one" in mirrors.said(number) for number in range(3)))
    promised(not mirrors.settled(), "one of the files was chosen")


def give_up_file(mirrors, number):
    mirrors.stop(number)
    mirrors.files[number].unlink()
    return mirrors.start(number)


@pytest.mark.parametrize("restarts", [0, 1])
def test_stale_stripe_wipes_moved_one(scene, restarts):
    mirrors = Mirrors(scene, stripes=2)
    old, new = (Server(scene, mirrors.files[0], "--stripe", stripe) for stripe in (0, 1))
    moved = Server(scene, mirrors.files[1], "--stripe", 1)
    scene.region("--stripes", 2, name="mirror0", size="64M")
    old.start(), new.start()
    for column in COLUMNS:
        scene.fablock("append", f"{old.url},{new.address}", column, stdin="before\n")
    old.process.end(signal.SIGTERM), new.process.end(signal.SIGTERM)
    copy(mirrors.files[0], mirrors.files[1])
    moved.start("--moved")
    # The first machine goes on serving both stripes, as a plain `serve` does. Nobody uses its stripe 1.
    old.start(), new.start()
    url = f"{old.url},{moved.address}"
    for column in COLUMNS:
        scene.fablock("append", url, column, stdin="after\n")
    epochs = [[scene.grant(url, column)[0] for _ in range(3)][-1] for column in COLUMNS]
    for _ in range(restarts):
        old.process.end(signal.SIGTERM), new.process.end(signal.SIGTERM)
        old.start(), new.start()
    assert all(scene.fablock("cat", url, column) == "before\nafter\n" for column in COLUMNS)
    for server in old, new, moved:
        server.process.end(signal.SIGTERM)

    # Each file has the only copy of one stripe. So each mirror serves the other stripe from no file.
    expect_to_wait_for_operator(mirrors.start())
    for number in 0, 1:
        mirrors.stop(number)
        mirrors.start(number, options=["--stripe", number])
        scene.start(FABLOCK, "serve", scene.folder / f"blank{number}", "--mirror", number,
                    "--stripe", 1 - number, "--cluster", mirrors.url, "--threads", 1)
    mirrors.settle()
    for column, highest in zip(COLUMNS, epochs):
        rows, (epoch, dirty) = scene.fablock("cat", mirrors.url, column), scene.grant(mirrors.url, column)
        promised(rows == "before\nafter\n" and epoch > highest,
                 f"{column} has {rows!r}, epoch {epoch} follows {highest}, and dirty is {dirty}")


def move_server(scene, idle_starts, sign=signal.SIGTERM):
    """From mirror 1's file to mirror 0's. Gives the mirrors, and the server that was left behind."""
    mirrors = Mirrors(scene)
    left = Server(scene, scene.region(name="mirror1", size="64M")).start()
    scene.fablock("append", left.url, "events", stdin="before\n")
    left.process.end(signal.SIGTERM)
    copy(mirrors.files[1], mirrors.files[0])
    live = Server(scene, mirrors.files[0]).start("--moved")
    scene.fablock("append", live.url, "events", stdin="after\n")
    live.process.end(sign)
    for _ in range(idle_starts):
        scene.fablock("status", left.start().url)
        left.process.end(sign)
    return mirrors, left


@pytest.mark.parametrize("sign", [signal.SIGTERM, signal.SIGKILL], ids=["stopped", "killed"])
def test_a_moved_servers_old_file_never_wins_however_often_it_was_started(scene, sign):
    mirrors, _ = move_server(scene, idle_starts=3, sign=sign)
    expect_to_wait_for_operator(mirrors.start())
    rows = scene.fablock("cat", give_up_file(mirrors, 1).settle().url, "events")
    promised(rows == "before\nafter\n", f"the column has {rows!r}")


@pytest.mark.parametrize("given_up, kept", [(0, "astray"), (1, "after")])
def test_copies_that_were_both_written_wait_for_the_operator(scene, given_up, kept):
    mirrors, left = move_server(scene, idle_starts=0)
    scene.fablock("append", left.start().url, "events", stdin="astray\n")
    left.process.end(signal.SIGTERM)
    expect_to_wait_for_operator(mirrors.start())
    assert scene.fablock("cat", give_up_file(mirrors, given_up).settle().url, "events") == f"before\n{kept}\n"


@pytest.mark.parametrize("use", ["by path", "served", "killed", "restored"])
def test_copies_with_the_same_last_write_are_founded(scene, use):
    mirrors = Mirrors(scene)
    region = scene.region(name="mirror0", size="64M")
    if use in ("by path", "restored"):
        scene.fablock("append", region, "events", stdin="row\n")
    else:
        server = Server(scene, region).start()
        scene.fablock("append", server.url, "events", stdin="row\n")
        server.process.end(signal.SIGKILL if use == "killed" else signal.SIGTERM)
    if use == "restored":
        scene.fablock("restore", region)
    copy(region, mirrors.files[1])
    Server(scene, mirrors.files[1]).start("--moved").process.end(signal.SIGTERM)
    assert scene.fablock("cat", mirrors.start().settle().url, "events") == "row\n"


def test_a_file_that_went_on_by_path_is_not_wiped_by_its_served_copy(scene):
    mirrors = Mirrors(scene)
    region = scene.region(name="mirror0", size="64M")
    copy(region, mirrors.files[1])
    scene.fablock("append", region, "events", stdin="by path\n")
    server = Server(scene, mirrors.files[1]).start("--moved")
    scene.fablock("append", server.url, "events", stdin="served\n")
    server.process.end(signal.SIGTERM)
    expect_to_wait_for_operator(mirrors.start())
    assert scene.fablock("cat", give_up_file(mirrors, 1).settle().url, "events") == "by path\n"


def test_a_stale_file_does_not_wipe_one_that_only_lacks_moved(scene):
    mirrors, _ = move_server(scene, idle_starts=2)
    copy(mirrors.files[0], mirrors.files[2])
    mirrors.files[0].unlink()
    expect_to_wait_for_operator(mirrors.start())
    give_up_file(mirrors, 1).stop(2)
    rows = scene.fablock("cat", mirrors.start(2, options=["--moved"]).settle().url, "events")
    promised(rows == "before\nafter\n", f"the column has {rows!r}")
