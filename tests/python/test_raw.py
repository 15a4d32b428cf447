"""Transactions, and reads with no lock."""

import functools
import threading

import fablock
import pytest
from conftest import expect_blame
from fablock import errors


@pytest.fixture
def domain(table):
    plain = table.domain("plain", 8192)
    with plain.lock() as guard:
        guard.write_all([(0, b"\x64"), (100, bytearray(b"hello"))])
    return plain


def follow(moment):
    [pointer] = moment.read([(0, 1)])
    return moment.read([(pointer[0], 5)])[0]


def test_a_peek_gives_a_list_of_bytes_and_the_notice(region, domain):
    for reader in domain, fablock.DomainReader(region, "plain"):
        peeked = reader.peek([(101, 4), (8191, 1), (7, 0)])
        assert peeked == [b"ello", b"\0", b""] and not peeked.dirty
        assert reader.peek(follow) == b"hello"
    with domain.lock() as guard:
        guard.mark_dirty()
    peeked = domain.peek([])
    assert peeked.dirty and peeked.epoch == guard.epoch


def test_steps_run_again_after_a_writer_and_at_last_under_the_lock(other, domain):
    runs = []

    def meddle(moment):
        first = moment.read([(1, 1)])
        runs.append(first)
        try:
            with other.domain("plain").try_lock() as guard:
                guard.write(1, bytes([len(runs)]))
        except fablock.Busy:
            pass
        return first == moment.read([(1, 1)])

    assert domain.peek(meddle) and len(runs) > 2


def test_a_reader_with_no_seat_waits_for_a_writer_or_times_out(region, domain):
    reader = fablock.DomainReader(region, "plain")
    guard = domain.lock()
    guard.write(100, b"later")
    for what in [(100, 5)], follow:
        expect_blame(region, "seat", functools.partial(reader.peek, what, timeout=0.01))
    unlock = threading.Timer(0.05, guard.unlock)
    unlock.start()
    assert reader.peek(follow, timeout=None) == b"later"
    unlock.join()


def test_what_the_steps_raise_reaches_the_caller_and_their_moment_ends_with_them(domain):
    with pytest.raises(ZeroDivisionError):
        domain.peek(lambda moment: 1 / 0)
    with pytest.raises(RuntimeError, match="serves only"):
        domain.peek(lambda moment: moment).read([(0, 1)])


def test_bad_ranges_are_refused(domain):
    for what in [(8192, 1)], [(0, 2**60)], lambda moment: moment.read([(8192, 1)]):
        with pytest.raises(errors.OutOfRange):
            domain.peek(what)
    with pytest.raises(TypeError):
        domain.peek([(-1, 1)])
    with domain.lock() as guard:
        with pytest.raises(errors.OutOfRange):
            guard.write_all([(100, b"never"), (8192, b"x")])
        assert guard.read(100, 5) == b"hello"


def test_a_transaction_moves_rows_with_their_cursor(table, domain):
    source, target = (fablock.Column(table.domain(name)) for name in ("source", "target"))
    source.append(b"row")
    with domain.lock() as cursor, source.domain.lock() as taken, target.domain.lock() as given:
        rows = taken.rows()
        move = fablock.Transaction().append(given, rows[0]).truncate(taken, rows.next)
        receipt = move.write(cursor, 100, b"moved").commit()
    assert [bytes(row) for row in target.read()] == [b"row"] and len(source.read()) == 0
    assert domain.peek([(100, 5)]) == [b"moved"] and table.settle(receipt.token)


def test_a_transaction_needs_every_guard_held(table, domain):
    leader = table.domain("leader").lock()
    with domain.lock() as guard:
        transaction = fablock.Transaction().write(guard, 100, b"never").under(leader)
        leader.unlock()
        with pytest.raises(errors.NotHeld):
            transaction.commit()
        with pytest.raises(TypeError):
            transaction.under(None)
    assert domain.peek([(100, 5)]) == [b"hello"]


def test_retried_transaction_commits_nothing(table):
    with table.column("rows", 4096).domain.lock() as guard:
        guard.append(bytes(3000))
        transaction = fablock.Transaction().append(guard, bytes(3000))
        with pytest.raises(errors.ColumnFull):
            transaction.commit()
        guard.grow(8192)
        for _ in range(2):
            with pytest.raises(errors.InvalidArgument, match="add its steps again"):
                transaction.commit()
            transaction.under(guard)
        transaction.append(guard, bytes(3000)).commit()
        transaction.commit()
    assert len(table.column("rows").read()) == 2
