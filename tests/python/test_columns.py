import array
import ctypes
import itertools
import mmap
import pickle
from concurrent.futures import ThreadPoolExecutor

import fablock
import pytest
from conftest import is_dirty
from fablock import errors


def texts(rows):
    return [bytes(row) for row in rows]


def test_any_buffer_is_a_row(table):
    column = table.column("a")
    rows = [b"bytes", bytearray(b"array"), memoryview(b"a view")[::2], array.array("d", [1.5, 2.5]), b""]
    receipts = [column.append(row) for row in rows]
    read = column.read()
    assert texts(read) == texts(rows)
    assert read.positions() == [receipt.position for receipt in receipts]
    assert read.epochs() == [receipt.epoch for receipt in receipts]


@pytest.mark.parametrize("row", ["text", 3, [1, 2]])
def test_what_is_not_a_buffer_is_refused(table, row):
    with pytest.raises(TypeError, match="bytes-like"):
        table.column("a").append(row)
    assert len(table.column("a").read()) == 0


class Named(ctypes.Structure):
    _fields_ = [("size", ctypes.c_int64), ("name", ctypes.c_char_p)]


class Prices(ctypes.Structure):
    _fields_ = [("Open", ctypes.c_double), ("Prize", ctypes.c_double)]


class Packed(ctypes.Structure):
    _pack_ = 1
    _fields_ = [("flag", ctypes.c_byte), ("value", ctypes.py_object)]


class Either(ctypes.Union):
    _fields_ = [("number", ctypes.c_int64), ("named", Named)]


class Extended(Named):
    _fields_ = [("more", ctypes.c_int64)]


class PackedValues(ctypes.Structure):
    _pack_ = 1
    _fields_ = [("flag", ctypes.c_byte), ("prices", Prices * 2), ("bits", ctypes.c_uint, 3)]


def test_a_packed_structure_of_values_is_stored(table):
    table.column("a").append(PackedValues(7))
    assert bytes(table.column("a").read()[0]) == bytes(PackedValues(7))


@pytest.mark.parametrize("row", [(ctypes.py_object * 2)("a", "b"), ctypes.pointer(ctypes.c_int()), Named(),
                                 Packed(), (Packed * 2)(), memoryview(Either()), Extended()])
def test_a_buffer_of_pointers_is_refused(table, row):
    with pytest.raises(TypeError, match="pointers"):
        table.column("a").append(row)
    with table.lock("b") as guard, pytest.raises(TypeError, match="pointers"):
        guard.write(0, row)


def test_numpy_arrays_are_stored_unless_their_bytes_are_not_their_values(table):
    numpy = pytest.importorskip("numpy")
    column = table.column("a")
    for wrong in numpy.array(["a", 1], dtype=object), numpy.zeros(1, "i8,O"), numpy.ma.array([1], mask=[1]):
        with pytest.raises(TypeError):
            column.append(wrong)
    column.append(numpy.array([1j, 2j, 3j])[::2])
    assert numpy.frombuffer(column.read(), complex).tolist() == [1j, 3j]


def test_a_fields_name_is_not_taken_for_its_type(table):
    table.column("a").append(Prices(1.5, 2.5))
    assert table.column("a").read().view().cast("d").tolist() == [1.5, 2.5]


def test_a_read_with_no_limit_gives_every_row(table, region):
    column = table.column("a", size=2**25)
    rows = [bytes([number]) * 2**20 for number in range(20)]
    for row in rows:
        column.append(row)
    with table.lock("a") as guard:
        for read in column.read, guard.rows, fablock.ColumnReader(region, "a").read:
            assert texts(read()) == rows
            assert 0 < len(read(max_bytes=2**22)) <= 4


def test_a_buffer_that_another_thread_changes_does_not_damage_the_column(table):
    column, row = table.column("a", size=2**25), bytearray(2**20)
    with ThreadPoolExecutor() as pool:
        appends = pool.submit(lambda: [column.append(row) for _ in range(8)])
        while not appends.done():
            row[1000] = (row[1000] + 1) % 256
    assert len(column.read()) == len(appends.result())


def test_rows_are_one_read_only_buffer_that_their_views_keep_alive(table):
    column = table.column("a")
    assert bytes(column.read()) == b""
    for value in range(3):
        column.append(array.array("q", [value]))
    whole, last = memoryview(column.read()), column.read()[-1]
    assert whole.readonly and whole.cast("q").tolist() == [0, 1, 2]
    assert last.cast("q").tolist() == [2]


def test_a_scan_needs_neither_the_lock_nor_a_seat(table, other, region):
    with table.lock("a") as guard:
        guard.append(b"one")
        guard.append(b"two")
        first = other.column("a").read(max_bytes=1)
        assert texts(first) == [b"one"]
        assert texts(fablock.ColumnReader(region, "a").read(first.next)) == [b"two"]
        assert texts(guard.rows()) == [b"one", b"two"]


def test_a_full_column_refuses_rows_until_it_is_truncated(table):
    column = table.column("a", size=4096)
    row = bytes(column.domain.size // 2)
    column.append(row)
    with pytest.raises(errors.ColumnFull):
        column.append(row)
    with column.domain.lock() as guard:
        guard.truncate()
    with pytest.raises(errors.Truncated):
        column.read(0)
    assert column.append(row).position == column.bounds()[0]


def test_a_start_of_none_does_not_truncate_every_row(table):
    with table.lock("a") as guard:
        guard.append(b"unread")
        with pytest.raises(TypeError):
            guard.truncate(None)
        assert texts(guard.rows(None)) == [b"unread"]


def test_a_row_goes_to_all_its_columns_or_to_none(table, other):
    columns = [table.column("a"), table.column("b", size=4096)]
    with pytest.raises(errors.InvalidArgument):
        fablock.append_all(columns, [b"fits", bytes(columns[1].domain.size)])
    receipt = fablock.append_all(columns, [b"left", b"right"])
    assert [texts(column.read()) for column in columns] == [[b"left"], [b"right"]]
    assert other.settle(receipt.token)


def test_an_append_that_a_revocation_cuts_short_gives_a_token_that_settles_it(table, other, region, revoke):
    """The rows grow until a revocation meets a commit. On a shared core, it never meets a small row's."""
    def append():
        if len(expected) == 100:  # So the column has room for any number of rounds.
            assert texts(reader.read()) == expected
            other.column("a").truncate()
            expected.clear()
        expected.append((b"%d" % next(numbers)).ljust(size))
        column.append(expected[-1])

    column, reader = table.column("a", size=2**27), fablock.ColumnReader(region, "a")
    numbers, size, expected, token = itertools.count(), 1, [], None
    with ThreadPoolExecutor() as pool:
        while token is None:
            append()  # Only a life that has served a call is sure to be missed.
            revocation = pool.submit(revoke, table)
            try:
                while True:
                    append()
            except fablock.Revoked:
                expected.pop()
            except fablock.UnknownOutcome as unknown:
                token = pickle.loads(pickle.dumps(unknown)).token
            revocation.result()
            size = min(16 * size, 2**19)
    if not table.settle(token):
        expected.pop()
    assert texts(reader.read()) == expected


@pytest.mark.parametrize("mark_clean", [False, True])
def test_an_append_reports_a_dirty_grant_and_clears_it_only_if_asked(table, other, mark_clean):
    with other.lock("a") as guard:
        guard.mark_dirty()
    assert table.column("a", mark_clean=mark_clean).append(b"row").dirty
    assert is_dirty(other, "a") != mark_clean


def test_several_columns_are_read_and_truncated_together(table):
    columns = [fablock.Column(domain) for domain in table.domains(["names", "prices"])]
    fablock.append_all(columns, [b"pen", b"1.5"])
    tails = [tail for _, tail in fablock.bounds_all(columns)]
    fablock.append_all(columns, [b"ink", b"4.0"])
    assert texts(columns[0].read(stop=tails[0])) == [b"pen"]
    with pytest.raises(errors.InvalidArgument):
        fablock.truncate_all(columns, [])
    fablock.truncate_all(columns, tails)
    assert [texts(rows) for rows in fablock.read_all(columns)] == [[b"ink"], [b"4.0"]]
    table.remove_all(["names", "prices", "never-made"])
    with pytest.raises(errors.Deleted):
        columns[1].read()


@pytest.mark.parametrize("region", ["mapped"], indirect=True)
def test_a_whole_read_does_not_stop_quietly_at_a_damaged_row(table, region):
    column = table.column("a")
    positions = [column.append(row).position for row in (b"before", b"to be damaged", b"after")]
    with open(region, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        memory[memory.find(b"to be damaged")] ^= 1
    with pytest.raises(errors.Corrupt):
        column.read()
    rows = column.read(skip_damage=True)
    assert (texts(rows), rows.skipped) == ([b"before", b"after"], [tuple(positions[1:])])


def test_each_row_is_a_whole_view_that_outlives_its_read(table):
    column = table.column("views")
    written = [b"first", b"", b"12345678", b"x" * 300]
    for row in written:
        column.append(row)
    rows = iter(column.read())
    views = list(rows)
    assert next(rows, None) is None
    del rows
    assert views == written
    for view, row in zip([*views, column.read()[-2]], [*written, written[-2]]):
        assert (view.shape, view.nbytes) == ((len(row),), len(row)) and view.readonly and view.contiguous
        assert (hash(view), bytes(view[::-1])) == (hash(row), row[::-1])


def test_a_read_of_several_pieces_gives_every_row(table):
    column = table.column("long", 40 << 20)
    written = [bytes([number]) * (1 << 20) for number in range(35)]
    for row in written:
        column.append(row)
    assert list(map(bytes, column.read())) == written
