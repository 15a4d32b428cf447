"""init, help and bad input."""
import json
import os
import pathlib
import re
import subprocess

import pytest

from harness import EX_CANTCREAT, EX_DATAERR, EX_NOINPUT, EX_OSERR, EX_USAGE, FABLOCK, PATIENCE, fablock

MANUAL = pathlib.Path(__file__).parents[2] / "docs/fablock.1"
SUBCOMMANDS = re.findall(r"\n  (\w[\w-]*)(?:,|  )", fablock("--help").stdout.decode())
READERS = [["status"], ["top", "-n", "1"], ["metrics"], ["revoke", "--pid", "1"]]


@pytest.mark.parametrize("subcommand", SUBCOMMANDS)
def test_help_has_examples_and_the_manual_has_every_option(subcommand):
    options, _, examples = fablock(subcommand, "--help").stdout.decode().partition("Examples:")
    assert f"fablock {subcommand} " in examples
    manual = MANUAL.read_text().replace("\\-", "-")
    section = re.search(rf"^\.SS {subcommand}\n(.*?)^\.S[SH] ", manual, re.MULTILINE | re.DOTALL)[1]
    common = manual.partition(".SS ")[0]
    for option in re.findall(r"^  (?:-\w,)?(--[a-z-]+)", options, re.MULTILINE):
        assert option in section + common


def test_a_mistyped_subcommand_is_named_and_a_missing_one_gets_the_help():
    assert b"stauts" in fablock("stauts", "pool", status=EX_USAGE).stderr
    assert fablock(status=EX_USAGE).stderr == fablock("--help").stdout


def test_restore_reports_as_json(regions):
    region = regions()
    fablock("append", region, "events", stdin=b"row")
    report = json.loads(fablock("restore", "--json", region).stdout)
    assert report["dirty_domains"] == 1 and report["epochs_above"] > 1


def test_init_records_its_options_and_the_file_is_sparse(tmp_path):
    pool = tmp_path / "pool"
    gigabytes = 100 if "thread" in os.environ.get("FABLOCK_SANITIZE", "") else 2048  # It cannot map more.
    fablock("init", pool, "--peers", 5, "--domains", 7, "--size", f"{gigabytes}G", "--dead-after-ms", 900)
    status = json.loads(fablock("status", "--json", pool).stdout)
    assert [status[key] for key in ("max_peers", "max_domains", "size_bytes", "dead_after_ms", "fabric")] == [
        5, 7, gigabytes << 30, 900, "shim"]
    assert pool.stat().st_blocks * 512 < 64 << 20
    pool.unlink()


def test_init_replaces_a_region_only_by_force_and_that_ends_its_holders(regions):
    region = regions()
    fablock("append", region, "events", stdin=b"row")
    holder = region.hold("job")
    assert b"--force" in fablock("init", region, status=EX_CANTCREAT).stderr
    assert fablock("cat", region, "events").stdout == b"row"
    fablock("init", "--force", "--size", "1G", region)
    assert holder.wait(60) != 0
    fablock("cat", region, "events", status=EX_NOINPUT)


@pytest.mark.parametrize("option, value", [
    ("--peers", 0), ("--peers", 1025), ("--peers", -1), ("--domains", "many"), ("--size", "1K"),
    ("--size", "2X"), ("--size", "-1G"), ("--size", "99999999999T"), ("--fabric", "magic"),
    ("--profile", "fast"), ("--dead-after-ms", 0), ("--stripes", 0)])
def test_init_refuses_a_bad_option_and_makes_no_file(tmp_path, option, value):
    assert fablock("init", tmp_path / "pool", option, value, status=EX_USAGE).stderr
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("arguments", [[], ["frobnicate"], ["status"], ["cat", "pool"], ["status", "a", "b"]])
def test_a_bad_command_line_is_a_usage_error(arguments):
    assert b"--help" in fablock(*arguments, status=EX_USAGE).stderr


def test_leading_zeros_do_not_make_a_number_octal(regions):
    region = regions(peers="010", domains="09", size="0100M", dead_after_ms="0120000")
    status = region.status()
    assert [status[key] for key in ("max_peers", "max_domains", "size_bytes", "dead_after_ms")] == [
        10, 9, 100 << 20, 120_000]
    fablock("append", "--lines", region, "events", stdin=b"".join(b"%d\n" % row for row in range(11)))
    assert fablock("cat", "--from", "010", region, "events").stdout == b"10\n"


@pytest.mark.parametrize("size", ["-1", "1.5G", "1e9"])
def test_a_size_that_is_no_whole_number_is_named(regions, size):
    refusal = fablock("append", "--size", size, regions(), "events", stdin=b"row", status=EX_USAGE).stderr
    assert b"whole number" in refusal and size.encode() in refusal


@pytest.mark.parametrize("epoch", [-1, 1 << 60])
def test_a_restore_above_an_impossible_epoch_leaves_the_region_in_service(regions, epoch):
    region = regions()
    fablock("restore", "--above", epoch, region, status=EX_USAGE)
    assert not region.dirty("job")


def test_the_command_of_a_cluster_gets_its_words_untouched(tmp_path):
    cluster = ["cluster", "--memory", "--servers", 1, "--peers", 1, tmp_path / "pool"]
    assert b"<[a,b]><[]>" in fablock(*cluster, "--", "printf", "<%s>", "[a,b]", "[]").stdout


def redirected(redirection, *arguments):
    """The exit status, when a shell has redirected or closed some of the standard streams."""
    shell = ["sh", "-c", f'exec "$@" {redirection}', "sh", FABLOCK, *map(str, arguments)]
    return subprocess.run(shell, capture_output=True, timeout=PATIENCE).returncode


def test_output_to_a_closed_stream_fails_and_harms_nothing(region):
    fablock("append", region, "events", stdin=b"row")
    assert redirected(">&-", "cat", region, "events") == EX_OSERR
    assert redirected("<&- >&- 2>&-", "run", region, "job", "--", "test", "!", "-e", "/dev/fd/1") == 0
    assert fablock("cat", region, "events").stdout == b"row"


@pytest.mark.parametrize("redirection", ["2>&-", "2>/dev/full"])
def test_a_message_that_cannot_be_written_does_not_change_the_exit_status(regions, redirection):
    assert redirected(redirection, "cat", regions(), "absent") == EX_NOINPUT


def test_a_missing_region_is_named(tmp_path):
    pool = tmp_path / "absent"
    for command in [*READERS, ["check"]]:
        assert b"absent" in fablock(*command, pool, status=EX_NOINPUT).stderr
    assert fablock("run", pool, "job", "--", "echo", "ran", status=EX_NOINPUT).stdout == b""


def test_a_foreign_file_is_refused_and_left_alone(tmp_path):
    notes = tmp_path / "notes"
    notes.write_bytes(b"not a region\n" * 1000)
    for command in READERS:
        fablock(*command, notes, status=EX_DATAERR)
    fablock("append", notes, "events", stdin=b"row", status=EX_DATAERR)
    fablock("init", notes, status=EX_CANTCREAT)
    assert fablock("check", notes, status=1).stdout.startswith(b"header: ")
    assert notes.read_bytes() == b"not a region\n" * 1000
