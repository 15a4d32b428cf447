"""Tied rows, the notice of a loss, and cancelled waits."""

import asyncio
import queue
import select
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import fablock
import fablock.aio
import pytest
from conftest import PATIENCE, expect_blame, is_dirty


def rows_of(column):
    return [bytes(row) for row in column.read()]


def test_every_way_to_append_can_be_tied_to_a_guard(table):
    column, second = table.column("x"), table.column("y")
    ways = [
        lambda guard: column.append(b"a", under=guard),
        lambda guard: column.under(guard).append(b"b"),
        lambda guard: column.submit(b"c", under=guard).wait(),
        lambda guard: column.submit_many([b"d"], under=guard).wait(),
        lambda guard: fablock.append_all([column, second], [b"e", b""], under=guard),
        lambda guard: fablock.submit_all([column, second], [b"f", b""], under=guard).wait(),
        lambda guard: asyncio.run(fablock.aio.append(column, b"g", under=guard)),
    ]
    with table.lock("leader") as guard:
        for way in ways:
            way(guard)
    for way in ways:
        with pytest.raises(fablock.errors.NotHeld):
            way(guard)
    assert b"".join(rows_of(column)) == b"abcdefg"


def test_a_worker_thread_of_a_revoked_leader_appends_nothing(table, revoke):
    column = table.column("x")
    guard = table.lock("leader")
    revoke(table)
    with ThreadPoolExecutor(1) as worker:
        for _ in range(3):
            with pytest.raises(fablock.Revoked):
                worker.submit(column.append, b"late", under=guard).result()
        worker.submit(column.independent().append, b"untied").result()
    assert rows_of(column) == [b"untied"]


def test_the_unlock_cancels_tied_rows_that_wait(table, other):
    column = table.column("x")
    with other.lock("x"), ThreadPoolExecutor(1) as worker:
        with table.lock("leader") as guard:
            submission = column.submit(b"a", under=guard)
            appending = worker.submit(column.under(guard).append, b"b")
        with pytest.raises(fablock.Cancelled):
            submission.wait(0)
        with pytest.raises((fablock.Cancelled, fablock.errors.NotHeld)):
            appending.result()
    with pytest.raises(fablock.Cancelled):
        table.flush()
    assert rows_of(column) == []


def test_a_holder_hears_of_its_loss(table, revoke):
    causes = queue.SimpleQueue()
    with table.lock("unlocked") as guard:
        guard.on_loss(causes.put)
    guard = table.lock("leader")
    guard.on_loss(causes.put)
    assert select.select([guard.loss_fileno()], [], [], 0)[0] == []
    revoke(table)
    assert isinstance(causes.get(timeout=PATIENCE), fablock.Revoked)
    assert select.select([guard.loss_fileno()], [], [], PATIENCE)[0]
    for thread in threading.enumerate():
        if thread.name == "fablock-loss":
            thread.join()
    assert causes.empty()


def test_a_stop_cancels_the_waits_inside_its_block_and_no_others(region, table, other):
    column, stop = table.column("x"), fablock.Stop()
    with other.lock("x"):
        threading.Timer(0.05, stop.request).start()
        with stop, fablock.Stop():
            with pytest.raises(fablock.Cancelled):
                table.lock("x")
            with pytest.raises(fablock.Cancelled):
                column.append(b"a")
            with pytest.raises(fablock.Pending):
                column.submit(b"b").wait()
        expect_blame(region, f"seat {other.identity.seat}, epoch", lambda: table.lock("x", timeout=0.2))
    table.flush()
    assert stop.requested and rows_of(column) == [b"b"] and not is_dirty(table, "x")


def test_a_signal_handler_may_request_the_stop(table, child):
    with table.lock("leader"):
        standby = child("""
            stop = fablock.Stop()
            signal.signal(signal.SIGTERM, lambda *_: stop.request())
            print("waiting", flush=True)
            try:
                with stop:
                    table.lock("leader")
            except fablock.Cancelled:
                print("cancelled")
        """)
        assert standby.stdout.readline() == "waiting\n"
        standby.send_signal(signal.SIGTERM)
        assert standby.communicate(timeout=PATIENCE)[0] == "cancelled\n"
