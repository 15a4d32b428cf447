"""Turns the values that the compiled part does not know into those that it does."""

from __future__ import annotations

import datetime
import decimal
import numbers
from typing import Any

from fablock.errors import InvalidArgument

_EPOCH = datetime.datetime(1970, 1, 1)
_EPOCH_IN_UTC = _EPOCH.replace(tzinfo=datetime.timezone.utc)
_MICROSECOND = datetime.timedelta(microseconds=1)
_MILLISECONDS_PER_DAY = 86_400_000


def _ticks(moment: datetime.datetime, kind: str, digits: int) -> int:
    zoned = "tz=" in kind
    if zoned != (moment.utcoffset() is not None):
        raise ValueError("a time with no zone" if zoned else "a time that has a zone")
    # A subclass, as pandas has, may count nanoseconds too.
    since = datetime.datetime.__sub__(moment, _EPOCH_IN_UTC if zoned else _EPOCH)
    ticks, rest = divmod(since // _MICROSECOND * 1000 + getattr(moment, "nanosecond", 0), 10**(9 - digits))
    if rest != 0 or not -2**63 <= ticks < 2**63:
        raise ValueError(f"{moment} exactly")
    return int(ticks)


def _plain(value: Any, kind: str, digits: int) -> int | float | str | bytes:
    if isinstance(value, datetime.datetime):
        if kind.startswith("timestamp"):
            return _ticks(value, kind, digits)
    elif isinstance(value, datetime.date):
        if kind.startswith("date"):
            return (value - _EPOCH.date()).days * (_MILLISECONDS_PER_DAY if kind == "date64" else 1)
    elif isinstance(value, (decimal.Decimal, int)) and kind.startswith("decimal"):
        return format(decimal.Decimal(value), "f")
    elif isinstance(value, (bytearray, memoryview)):
        return bytes(value)
    elif getattr(value, "dtype", None) == "bool" and getattr(value, "ndim", None) == 0:
        return bool(value)
    elif isinstance(value, numbers.Integral):
        if not -2**63 <= int(value) < 2**64:
            raise ValueError(str(value))
        return int(value)
    elif isinstance(value, numbers.Real):
        return float(value)
    raise ValueError(f"a value of type {type(value).__name__}")


def plain(value: Any, column: str, kind: str, digits: int) -> int | float | str | bytes:
    """`kind` is the column's type, and `digits` are those after the second if that is a timestamp."""
    try:
        return _plain(value, kind, digits)
    except (ValueError, TypeError) as fault:
        raise InvalidArgument(f"column '{column}', of type {kind}, cannot hold {fault}") from None
