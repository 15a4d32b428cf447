"""Turns the values that the compiled part does not know into those that it does, or refuses them.

A class that only claims kinship with a number or a time may mean something else by it. So each conversion is
one that cannot lose anything, or is checked afterwards.
"""

from __future__ import annotations

import contextlib
import datetime
import decimal
import math
import numbers
import operator
import struct
import sys
from typing import Any

from fablock.errors import InvalidArgument

_EPOCH = datetime.datetime(1970, 1, 1)
_MICROSECOND = datetime.timedelta(microseconds=1)
_MILLISECONDS_PER_DAY = 86_400_000
_FLOAT_FORMATS = {"float16": "<e", "float32": "<f", "float64": "<d"}


def _since_epoch(day: datetime.date) -> datetime.timedelta:
    """By its attributes, since a subclass, as pandas has, may keep a stand-in for a year past 9999."""
    return datetime.date(day.year, day.month, day.day) - _EPOCH.date()


def _ticks(moment: datetime.datetime, kind: str, digits: int) -> int:
    zoned, offset = "tz=" in kind, moment.utcoffset()
    if zoned != (offset is not None):
        raise ValueError("a time with no zone" if zoned else "a time that has a zone")
    since = _since_epoch(moment) - (offset or datetime.timedelta()) + datetime.timedelta(
        hours=moment.hour, minutes=moment.minute, seconds=moment.second, microseconds=moment.microsecond)
    # A subclass may count nanoseconds too.
    ticks, rest = divmod(since // _MICROSECOND * 1000 + getattr(moment, "nanosecond", 0), 10**(9 - digits))
    if rest != 0 or not -2**63 <= ticks < 2**63:
        raise ValueError(f"{moment} exactly")
    return int(ticks)


def _is_numpy_bool(value: object) -> bool:
    return "numpy" in sys.modules and isinstance(value, sys.modules["numpy"].bool_)


def _exact_float(number: Any, kind: str) -> float:
    """Only a float may be rounded, since it does not claim to be exact."""
    form = _FLOAT_FORMATS[kind]
    with contextlib.suppress(OverflowError):
        stored: float = struct.unpack(form, struct.pack(form, float(number)))[0]
        if stored == number:
            return stored
    raise ValueError(f"{number} exactly: give a float if it may be rounded")


def _plain(value: Any, kind: str, digits: int) -> int | float | str:
    if isinstance(value, datetime.datetime):
        if value != value:
            raise ValueError(f"{value}: give None for a missing time")
        if kind.startswith("timestamp"):
            return _ticks(value, kind, digits)
    elif isinstance(value, datetime.date):
        if kind.startswith("date"):
            return _since_epoch(value).days * (_MILLISECONDS_PER_DAY if kind == "date64" else 1)
    elif isinstance(value, (decimal.Decimal, int)) and kind.startswith("decimal"):
        return str(decimal.Decimal(value))
    elif isinstance(value, str):
        raise ValueError("text that is not UTF-8")
    elif _is_numpy_bool(value):
        return bool(value)
    elif isinstance(value, numbers.Integral):
        if hasattr(value, "__index__"):  # NumPy's durations pass for integers, but for this.
            if kind in _FLOAT_FORMATS:
                return _exact_float(operator.index(value), kind)
            if not -2**63 <= operator.index(value) < 2**64:
                raise ValueError(str(value))
            return operator.index(value)
    elif isinstance(value, numbers.Rational):
        if kind in _FLOAT_FORMATS:
            return _exact_float(value, kind)
    elif isinstance(value, numbers.Real):
        if math.isinf(float(value)) and value != float(value):
            raise ValueError(str(value))
        return float(value)
    raise ValueError(f"a value of type {type(value).__name__}")


def plain(value: Any, column: str, kind: str, digits: int) -> int | float | str:
    """`kind` is the column's type, and `digits` are those after the second if that is a timestamp."""
    try:
        return _plain(value, kind, digits)
    except (ValueError, TypeError, OverflowError) as fault:
        raise InvalidArgument(f"column '{column}', of type {kind}, cannot hold {fault}") from None
