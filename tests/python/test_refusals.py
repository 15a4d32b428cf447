"""A refusal must send its reader the right way."""

import subprocess

import fablock
import pytest


@pytest.fixture
def region(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    return str(tmp_path / "pool")


def said_by(*arguments, succeeds=True):
    done = subprocess.run(["fablock", *arguments], input="row", capture_output=True, text=True, timeout=120)
    assert (done.returncode == 0) == succeeds, done.stderr
    return done.stdout + done.stderr


def test_room_on_another_stripe_is_not_offered_to_a_growth(region):
    said_by("init", region, "--stripes", "2", "--size", "64G", "--dead-after-ms", "600000")
    for name in "first", "second", "third":
        said_by("append", "--size", "10G", region, name)
    assert "in one piece on the roomiest stripe" in said_by("status", region)
    assert "its stripe, which it cannot leave," in said_by("grow", region, "first", "12G", succeeds=False)


def test_a_full_host_on_direct_is_not_called_a_full_region(region):
    said_by("init", region, "--fabric", "direct", "--size", "64M", "--domains", "4", "--peers", "2",
            "--hosts", "a,b", "--dead-after-ms", "600000")
    with fablock.Table(region, host="a"):
        with pytest.raises(fablock.errors.NoSeat, match="only its own equal share"):
            fablock.Table(region, host="a")


def test_append_to_a_dataset_names_the_command_that_can(region):
    fablock.format(region, dead_after=600)
    with fablock.Table(region) as table:
        table.dataset("sales", {"n": "int64"})
    assert "`fablock import`" in said_by("append", region, "sales", succeeds=False)


def test_keep_spares_a_consumers_cursors(region):
    fablock.format(region, dead_after=600)
    with fablock.Table(region) as table:
        table.column("orders")
        table.consumer("billing", ["orders"])
        with pytest.raises(fablock.errors.InvalidArgument, match="a consumer's cursors"):
            table.column(".consumer/billing").keep(seconds=1)
    for limit in ["--age", "1s"], ["--bytes", "4K"]:
        assert "a consumer's cursors" in said_by("keep", region, ".consumer/billing", *limit, succeeds=False)
    said_by("keep", region, ".consumer/billing", "--no-age", "--no-bytes")


def test_half_an_address_is_told_what_it_lacks(region):
    assert "write tcp://127.0.0.1:9431" in said_by("status", "127.0.0.1:9431", succeeds=False)
    assert "--metrics: needs HOST:PORT" in said_by("serve", region, "--metrics", "11449", succeeds=False)
