"""Shared holds, from threads, tasks and other processes."""
import asyncio
import json
import subprocess

import fablock
import pytest
from conftest import PATIENCE, expect_blame, is_dirty
from fablock import aio, errors


def command(*words):
    return subprocess.run(["fablock", *map(str, words)], check=True, capture_output=True, text=True).stdout


def test_readers_are_inside_together_and_keep_writers_out(region, table, other):
    with table.lock("a") as guard:
        guard.write(0, b"whole")
        with pytest.raises(errors.Busy):
            other.try_lock("a", shared=True)
    with table.lock("a", shared=True) as one:
        with other.try_lock("a", shared=True) as two:
            assert one.shared and one.read(0, 5) == two.read(0, 5) == b"whole"
        expect_blame(region, "shared by", lambda: other.lock("a", 0.05))
    assert not is_dirty(other, "a")


def test_a_reader_changes_nothing(table, other):
    with pytest.raises(KeyError), table.lock("a", shared=True) as guard:
        for change in (lambda: guard.write(0, b"x"), lambda: guard.append(b"x"), guard.mark_clean):
            with pytest.raises(errors.InvalidArgument, match="is shared"):
                change()
        with pytest.raises(errors.InvalidArgument, match="cannot be upgraded"):
            table.lock("a")
        raise KeyError
    assert not is_dirty(other, "a")


def test_a_killed_reader_leaves_the_domain_clean(table, child):
    reader = child("guard = table.lock('a', shared=True); print('in', flush=True); sys.stdin.read()")
    assert reader.stdout.readline() == "in\n"
    reader.kill()
    with table.lock("a", PATIENCE) as guard:
        assert not guard.dirty


def test_rows_wait_for_a_reader_and_its_own_results_do_not(table, other):
    events, totals = table.column("events"), other.column("totals")
    events.append(b"first")
    with other.lock("events", shared=True) as guard:
        sent = events.submit(b"second")
        totals.under(guard).append(b"1")
        assert not sent.done() and [bytes(row) for row in guard.rows()] == [b"first"]
    assert sent.wait(PATIENCE)
    assert [bytes(row) for row in events.read()] == [b"first", b"second"]


def test_tasks_read_together_and_a_writer_waits_for_them(table):
    async def read(everyone):
        async with aio.lock(domain, shared=True) as guard:
            seen.append(guard.read(0, 1))
            await everyone.wait()

    async def main():
        everyone = asyncio.Event()
        readers = asyncio.gather(*(read(everyone) for _ in range(20)))
        while len(seen) < 20:
            await asyncio.sleep(0.01)
        writer = asyncio.ensure_future(write())
        await asyncio.sleep(0.05)
        assert not writer.done()
        everyone.set()
        await asyncio.gather(readers, writer)
        async with aio.lock(domain, shared=True) as guard:
            assert guard.read(0, 1) == b"w"
            with pytest.raises(errors.InvalidArgument, match="cannot be upgraded"):
                await write()

    async def write():
        async with aio.lock(domain) as guard:
            guard.write(0, b"w")

    domain, seen = table.domain("a"), []
    asyncio.run(asyncio.wait_for(main(), PATIENCE))
    assert seen == [b"\0"] * 20


def test_a_backup_waits_for_no_reader_and_its_restore_has_none(region, table, other, tmp_path):
    with table.lock("a") as guard:
        guard.write(0, b"kept")
    with other.lock("a", shared=True):
        readers = json.loads(command("describe", region, "a", "--json"))["readers"]
        assert [reader["seat"] for reader in readers] == [other.identity.seat]
        assert not table.back_up(tmp_path / "copy", PATIENCE)
    command("restore", *(["--above", 100] if region.startswith("tcp://") else []), tmp_path / "copy")
    with fablock.Table(tmp_path / "copy") as restored, restored.lock("a", PATIENCE) as guard:
        assert guard.read(0, 4) == b"kept"
