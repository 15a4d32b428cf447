"""The commands on the direct back end, over a file."""
import json
import os
import shutil
import signal

import pytest

from harness import (EX_DATAERR, EX_TEMPFAIL, EX_USAGE, PATIENCE, fablock,
                     restore_older_copy, gone, parent_of, stop_with_ancestors)


@pytest.fixture
def direct(regions):
    return regions(options=["--fabric", "direct"])


def test_rows_and_the_dirty_notice_work_as_on_the_shim(direct):
    fablock("append", direct, "events", stdin=b"\x00row")
    assert fablock("cat", direct, "events").stdout == b"\x00row"
    fablock("run", direct, "events", "--", "false", status=1)
    assert direct.dirty("events")
    assert direct.status()["fabric"] == "direct"
    fablock("check", direct)


@pytest.mark.parametrize("blow", ["revoke", "kill"])
def test_losing_the_lock_ends_the_command(direct, blow):
    holder = direct.hold("job", "sleep 600 & echo $$ $!; wait")
    if blow == "revoke":
        fablock("revoke", direct, direct.seat_of(holder))
    else:
        holder.kill()
    holder.communicate(timeout=PATIENCE)
    assert holder.returncode == (EX_TEMPFAIL if blow == "revoke" else -signal.SIGKILL)
    assert direct.dirty("job")
    assert all(map(gone, holder.numbers))


def test_a_copy_of_a_region_in_use_needs_a_restore_and_the_original_carries_on(direct):
    holder = direct.hold("job")
    copies = [shutil.copy(direct.path, direct.path + suffix) for suffix in (".restored", ".formatted")]
    assert b"restore" in fablock("append", copies[0], "events", stdin=b"row", status=EX_DATAERR).stderr
    restore_older_copy(copies[0])
    fablock("append", copies[0], "events", stdin=b"row")
    fablock("init", "--force", "--size", "1G", copies[1])
    holder.communicate(timeout=PATIENCE)
    assert holder.returncode == 0


def stopped_peer_of_beta(region):
    peer = region.start("append", "--lines", "--json", "--host", "beta", region, "events")
    peer.stdin.write(b"row\n")
    peer.stdout.readline()
    peer.send_signal(signal.SIGSTOP)
    os.waitpid(peer.pid, os.WUNTRACED)
    return peer


def test_an_unfenced_peer_keeps_no_joiner_out(regions):
    region = regions(dead_after_ms=1000, options=["--fabric", "direct", "--hosts", "alpha,beta"])
    stopped_peer_of_beta(region)
    fablock("run", "--host", "alpha", region, "other", "--", "true")
    assert [peer["host"] for peer in region.status()["peers"]] == ["beta"]


def test_a_wait_is_bounded_while_an_unfenced_peer_holds_the_domain(regions):
    region = regions(dead_after_ms=1000, options=["--fabric", "direct", "--hosts", "alpha,beta"])
    script = "echo $PPID; exec cat"
    holder = region.start("run", "--host", "beta", "--lease", 1, region, "events", "--", "sh", "-c", script)
    keeper = int(holder.stdout.readline())
    stop_with_ancestors(holder.pid, parent_of(keeper))  # Or they would revoke the keeper.
    os.kill(keeper, signal.SIGKILL)
    words = ["--host", "alpha", "-w", "2", region, "events"]
    waiters = [region.start(*command) for command in
               [["run", *words, "--", "true"], ["truncate", *words], ["rm", *words]]]
    assert [waiter.wait(PATIENCE) for waiter in waiters] == [1, EX_TEMPFAIL, EX_TEMPFAIL]
    holder.send_signal(signal.SIGCONT)
    assert holder.wait(PATIENCE) == EX_TEMPFAIL


def test_without_a_confirmed_fence_the_revocation_is_held_up_and_status_says_why(regions):
    region = regions(options=["--fabric", "direct", "--hosts", "alpha,beta"])
    peer = stopped_peer_of_beta(region)

    revoke = ["revoke", "--host", "alpha", "--of-host", "beta", region]
    held_up = fablock(*revoke, "-w", "0.05", status=EX_TEMPFAIL)
    assert b"no confirmed fence" in held_up.stdout and b"run this again" in held_up.stderr
    assert "no confirmed fence" in region.status()["peers"][0]["revocation_held_up"]
    assert b"no confirmed fence" in fablock("status", region).stdout

    fablock(*revoke, "-w", PATIENCE, "--fence-command", f"kill -9 {peer.pid}")
    assert region.status()["peers"] == []


def test_the_self_test_passes_between_two_processes_and_says_that_they_are_coherent(direct):
    first = direct.start("self-test", "--first", "--rounds", 200, direct)
    report = json.loads(fablock("selftest", "--second", "--json", direct).stdout)
    assert report["ok"] and report["coherent"] and all(check["trials"] > 0 for check in report["checks"])
    assert b"a pass says little" in first.communicate(timeout=PATIENCE)[0]


def test_the_self_test_needs_a_role_and_a_partner(direct):
    fablock("self-test", direct, status=EX_USAGE)
    fablock("self-test", "--first", "-w", "0.05", direct, status=EX_TEMPFAIL)
