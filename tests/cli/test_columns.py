"""append, settle, cat, truncate and rm."""
import base64
import json
import os
import random
import re
import signal
import subprocess

import pytest

from harness import (EX_CANTCREAT, EX_NOINPUT, EX_OSERR, EX_TEMPFAIL, EX_USAGE, FABLOCK, PATIENCE, eventually,
                     fablock, state)
from relay import Relay


def json_lines(done):
    return [json.loads(line) for line in done.stdout.splitlines()]


def rows(region, name, *options):
    done = fablock("cat", "--json", *options, region, name)
    return [base64.b64decode(row["base64"]) for row in json_lines(done)]


@pytest.mark.parametrize("size", [0, 1, 63, 65_536, 3_000_001])
def test_any_bytes_come_back_as_they_went_in(region, size):
    row = random.Random(size).randbytes(size)
    for _ in range(2):
        fablock("append", "--size", "8M", region, "events", stdin=row)
    assert fablock("cat", region, "events").stdout == row + row


def test_lines_become_rows_and_keep_their_endings(region):
    lines = [b"one\r\n", b"\n", b"x" * 200_000 + b"\n", b"\x00\xff no newline"]
    receipts = json_lines(fablock("append", "--lines", "--json", region, "events", stdin=b"".join(lines)))
    assert rows(region, "events") == lines
    assert [receipt["bytes"] for receipt in receipts] == [len(line) for line in lines]
    assert rows(region, "events", "--from", receipts[2]["position"]) == lines[2:]


def test_concurrent_appenders_lose_nothing_even_when_they_are_revoked(region):
    appenders = [region.start("append", "--lines", region, "events") for _ in range(3)]
    sent = [[f"{who} {count}\n".encode() for count in range(600)] for who in range(3)]
    for start in range(0, 600, 100):
        for appender, lines in zip(appenders, sent):
            appender.stdin.write(b"".join(lines[start:start + 100]))
        fablock("revoke", "--pid", appenders[start // 100 % 3].pid, region, status=None)
    assert [appender.communicate(timeout=PATIENCE)[1] for appender in appenders] == [b""] * 3
    landed = rows(region, "events")
    assert [[row for row in landed if row.startswith(b"%d " % who)] for who in range(3)] == sent


@pytest.mark.parametrize("delivered", [False, True])
def test_an_append_whose_link_breaks_in_its_commit_gives_a_token_that_settles_it(regions, delivered):
    region = regions(served=True)
    relay = Relay(region.name, b"the row in doubt", delivered)
    appender = region.start("append", "--lines", "--json", "-w", 2, relay.url, "events")
    appender.stdin.write(b"first\n")
    appender.stdout.readline()
    complaint = appender.communicate(b"the row in doubt\n", timeout=PATIENCE)[1]
    assert appender.returncode == EX_OSERR, complaint
    fablock("revoke", "--pid", appender.pid, region, status=None)  # Nobody would, for two minutes.

    token = re.search(rb"token ([0-9a-f-]+)", complaint)[1].decode()
    verdict = fablock("settle", region, token, status=None)
    landed = len(rows(region, "events")) == 2
    assert verdict.returncode == (0 if landed else 1)
    assert verdict.stdout == (b"committed\n" if landed else b"not committed\n")
    assert delivered or not landed


def test_a_token_is_settled_only_by_its_own_table_and_while_its_column_exists(region, regions):
    receipt = json_lines(fablock("append", "--lines", "--json", region, "events", stdin=b"a\nb\n"))[1]
    token = receipt["token"]
    verdict = json_lines(fablock("settle", "--json", region, token))
    assert verdict == [{"committed": True, "position": receipt["position"]}]
    assert b"five hexadecimal" in fablock("settle", region, "nonsense", status=EX_USAGE).stderr
    assert b"not from this table" in fablock("settle", regions(), token, status=EX_USAGE).stderr
    holder = region.hold("events")
    fablock("settle", "-w", "0.05", region, token, status=EX_TEMPFAIL)
    holder.communicate(timeout=PATIENCE)
    fablock("rm", region, "events")
    fablock("settle", region, token, status=EX_NOINPUT)


def test_cat_takes_no_lock_and_no_seat(regions, served):
    region = regions(served, peers=1)
    fablock("append", region, "events", stdin=b"row")
    region.hold("events")
    assert fablock("cat", region, "events").stdout == b"row"


def test_a_full_column_refuses_the_row_until_it_is_truncated(region):
    row = b"x" * 3000
    fablock("append", "--size", "4K", region, "events", stdin=row)
    assert b"events" in fablock("append", region, "events", stdin=row, status=EX_CANTCREAT).stderr
    assert rows(region, "events") == [row]
    fablock("truncate", region, "events")
    assert rows(region, "events") == []
    fablock("append", region, "events", stdin=row)
    assert not region.dirty("events")


def test_a_failure_among_lines_says_how_many_went_in(region):
    done = fablock("append", "--lines", "--size", "4K", region, "events", stdin=(b"x" * 1499 + b"\n") * 4,
                   status=EX_CANTCREAT)
    assert b"line 3" in done.stderr
    assert len(rows(region, "events")) == 2


def test_truncating_drops_only_earlier_rows_and_a_reader_of_those_is_told(region):
    receipts = json_lines(fablock("append", "--lines", "--json", region, "events", stdin=b"a\nb\nc\n"))
    fablock("truncate", "--before", receipts[1]["position"], region, "events")
    assert fablock("cat", region, "events").stdout == b"b\nc\n"
    fablock("cat", "--from", receipts[0]["position"], region, "events", status=EX_TEMPFAIL)


def test_a_refused_truncation_changes_nothing(region):
    fablock("append", region, "events", stdin=b"row")
    fablock("truncate", "--before", 1 << 40, region, "events", status=EX_USAGE)
    fablock("truncate", "--before", -1, region, "events", status=EX_USAGE)
    assert rows(region, "events") == [b"row"]
    assert not region.dirty("events")


def test_a_removed_name_comes_back_empty_with_a_higher_epoch(region):
    before = json_lines(fablock("append", "--json", region, "events", stdin=b"old"))[0]["epoch"]
    fablock("rm", region, "events")
    fablock("cat", region, "events", status=EX_NOINPUT)
    assert region.grant("events")[0] > before
    assert rows(region, "events") == []


@pytest.mark.parametrize("command", ["cat", "truncate", "rm"])
def test_a_missing_domain_is_named(region, command):
    assert b"absent" in fablock(command, region, "absent", status=EX_NOINPUT).stderr
    assert region.status("--all")["domains"] == []


@pytest.mark.parametrize("command", ["append", "truncate", "rm"])
def test_a_wait_for_a_held_column_can_be_bounded(region, command):
    fablock("append", region, "events", stdin=b"kept")
    region.hold("events")
    fablock(command, "-w", "0.05", region, "events", stdin=b"late", status=EX_TEMPFAIL)
    assert rows(region, "events") == [b"kept"]


def test_append_reports_the_dirty_notice_and_clears_it_only_when_asked(region):
    fablock("run", region, "events", "--", "false", status=1)
    assert json_lines(fablock("append", "--json", region, "events", stdin=b"a"))[0]["dirty"]
    assert json_lines(fablock("append", "--json", "--mark-clean", region, "events", stdin=b"b"))[0]["dirty"]
    assert not region.dirty("events")


def test_cat_fails_when_its_output_is_lost(region):
    fablock("append", region, "events", stdin=b"x" * 1_000_000)
    with open("/dev/full", "wb") as full:
        assert subprocess.run([FABLOCK, "cat", str(region), "events"], stdout=full).returncode == EX_CANTCREAT
    reader = region.start("cat", region, "events")
    reader.stdout.close()
    assert reader.wait(PATIENCE) == -signal.SIGPIPE


def test_a_receipt_that_cannot_be_printed_says_that_its_row_went_in(regions):
    region = regions()
    with open("/dev/full", "wb") as full:
        appender = region.start("append", "--lines", "--json", region, "events", stdout=full)
    assert b"row 1 was appended" in appender.communicate(b"one\ntwo\n", timeout=PATIENCE)[1]
    assert appender.returncode == EX_OSERR
    assert rows(region, "events") == [b"one\n"]


def test_a_file_too_large_for_a_row_is_refused_without_being_read(region, tmp_path):
    with open(tmp_path / "huge", "w+b") as huge:
        huge.truncate(1 << 40)
        appender = region.start("append", region, "events", stdin=huge)
        assert b"at most" in appender.communicate(timeout=PATIENCE)[1]
        assert (appender.returncode, huge.tell()) == (EX_USAGE, 0)
    (tmp_path / "huge").unlink()


def test_a_non_blocking_input_and_output_are_waited_for(regions):
    region, row = regions(), b"x" * (1 << 20)
    writer = region.start("append", region, "rows", preexec_fn=lambda: os.set_blocking(0, False))
    eventually(lambda: state(writer.pid) in ("S", "Z"))
    assert writer.communicate(row) == (b"", b"")
    reader = region.start("cat", region, "rows", preexec_fn=lambda: os.set_blocking(1, False))
    assert reader.communicate() == (row, b"")
