"""A value is stored as it was given, or refused."""
import collections
import csv
import datetime
import io
from decimal import Decimal
from fractions import Fraction

import fablock
import numpy
import pytest

from known import promised


class FarTimestamp(datetime.datetime):
    """Like pandas' own, it keeps a year that the base class cannot hold in an attribute."""
    year = 55840


def printed(scene, kind, values):
    """What `fablock cat` prints of a dataset with that one column. None if a value is refused by name."""
    region = scene.region()
    with fablock.Table(region) as table:
        try:
            for value in values:
                table.dataset("values", {"v": kind}).append((value,))
        except (fablock.errors.InvalidArgument, TypeError) as refusal:
            assert "column 'v'" in str(refusal)
            return None
    return scene.fablock("cat", region, "values")


def stored(scene, kind, value):
    text = printed(scene, kind, [value])
    return text and text.split()[1]


@pytest.mark.parametrize("kind, value, meaning", [
    ("timestamp[s]", FarTimestamp(1972, 11, 8), None),
    ("decimal32(4, 2)", b"9.99", None),
    ("decimal32(4, 2)", bytearray(b"\1\0\0\0"), None),
    ("decimal128(20, 10)", "1E-8", "0.0000000100"),
    ("decimal128(20, 10)", "0E-10", "0.0000000000"),
    ("decimal128(20, 10)", "-1.25e+2", "-125.0000000000"),
    ("decimal128(20, 10)", Decimal("0E+999999999"), "0.0000000000"),
    ("decimal128(20, 10)", Decimal("1E+999999999"), None),
    ("decimal128(20, 10)", "1E-11", None),
    ("decimal128(20, 10)", "1E+-1", None),
], ids=str)
def test_plain_values_change_silently(scene, kind, value, meaning):
    found = stored(scene, kind, value)
    promised(found == meaning, f"{value!r} became {found}")


@pytest.mark.parametrize("kind, value, meaning", [
    ("timestamp[s]", numpy.timedelta64(1500, "ns"), None),
    ("timestamp[s]", numpy.int64(1500), "1970-01-01T00:25:00"),
    ("float64", numpy.finfo(numpy.longdouble).max, None),
    ("float64", numpy.longdouble("inf"), "inf"),
    ("float64", Fraction(10**400), None),
    ("bool", numpy.ma.array(True, mask=True), None),
    ("bool", numpy.bool_(True), "true"),
    ("date64", 1234, None),
    ("date64", -86_400_000, "1969-12-31"),
    ("binary", memoryview(numpy.array(["a"], dtype=object)), None),
    ("binary", memoryview(numpy.ma.array([1], mask=[True])), None),
    ("binary", memoryview(b"ab"), "6162"),
], ids=lambda each: each if isinstance(each, str) else type(each).__name__)
def test_dataset_changes_numpy_values(scene, kind, value, meaning):
    found = stored(scene, kind, value)
    promised(found == meaning, f"{value!r} became {found}")


@pytest.mark.parametrize("kind, value, is_exact", [
    ("float64", 2**53, True), ("float64", 2**53 + 1, False), ("float64", -2**53 - 1, False),
    ("float64", 2**64 - 1, False), ("float64", 2**100, True), ("float64", 2**100 + 1, False),
    ("float64", 2**1024, False), ("float32", 2**24, True), ("float32", 2**24 + 1, False),
    ("float32", 2**100 + 2**60, False), ("float32", 2**128, False), ("float16", 2048, True),
    ("float16", 2049, False), ("float16", numpy.int16(2049), False), ("float32", numpy.int32(7), True),
    ("float64", numpy.uint64(2**63 + 1), False), ("float64", Fraction(2**53 + 1), False),
    ("float64", Fraction(1, 3), False), ("float16", Fraction(3, 4), True), ("float16", Fraction(2049), False),
    ("float64", Decimal(2**53 + 1), False),
], ids=lambda each: str(each)[:24])
def test_large_integer_is_rounded(scene, kind, value, is_exact):
    found = stored(scene, kind, value)
    promised(found and float(found) == value if is_exact else found is None, f"{value!r} became {found}")


def test_masked_values_stored_as_numbers(scene):
    readings = numpy.ma.array([1.5, -999.0], mask=[False, True])
    records = numpy.ma.array([(-999.0,)], dtype=[("degrees", "f8")], mask=[(True,)])
    with fablock.Table(scene.region()) as table:
        column = table.column("readings")
        for row in readings, readings[1], records[0], memoryview(readings):
            try:
                column.append(row)
            except TypeError as refusal:
                assert "mask" in str(refusal)
        promised(len(column.read()) == 0, "a masked value was stored")


def test_csv_hides_null_rows(scene):
    rows = list(csv.DictReader(io.StringIO(printed(scene, "int64", [7, None, 8]))))
    promised([row["v"] for row in rows] == ["7", "", "8"], f"it reads back as {rows}")


def test_csv_hides_blank_rows(scene):
    texts = ["a", " ", "\t", " \t ", " b"]
    text = printed(scene, "string", texts)
    promised(all(line.strip() for line in text.splitlines()), "pandas would pass over a blank line")
    assert [row["v"] for row in csv.DictReader(io.StringIO(text))] == texts


def test_a_lone_surrogate_is_refused_by_its_column(scene):
    assert stored(scene, "string", "\udc80") is None


def test_a_named_tuple_is_never_stored_against_its_names(scene):
    region = scene.region()
    with fablock.Table(region) as table:
        sales = table.dataset("sales", {"price": "int64", "count": "int64"})
        for names, values in ("count price", (1, 99)), ("price count", (99, 1)), ("cost count", (99, 1)):
            sales.append(collections.namedtuple("Row", names)(*values))
        with pytest.raises(fablock.errors.InvalidArgument, match="'cost'"):
            sales.append(collections.namedtuple("Row", "count cost")(1, 99))
    promised(scene.fablock("cat", region, "sales").split()[1:] == ["99,1"] * 3, "its values were swapped")
