"""Arrow streams that can be read only once. A second append of one would succeed, and store nothing."""

from __future__ import annotations

import weakref
from collections.abc import Iterator, Sized

from fablock.errors import InvalidArgument

_used: weakref.WeakValueDictionary[int, object] = weakref.WeakValueDictionary()
_left_halfway: weakref.WeakValueDictionary[int, object] = weakref.WeakValueDictionary()


def _holds_its_rows(source: object) -> bool:
    """A length is not enough: a query has one too, and may read from a stream."""
    makers = {kind.__module__.partition(".")[0] for kind in type(source).__mro__}
    return isinstance(source, Sized) and not makers.isdisjoint({"fablock", "pandas", "polars", "pyarrow"})


def begin_reading(source: object) -> None:
    """Until note_reading(), it counts as left halfway."""
    if id(source) in _left_halfway:
        raise InvalidArgument(f"an earlier call failed inside this {type(source).__name__}: open it anew")
    if not _holds_its_rows(source) and type(source).__weakrefoffset__:
        _left_halfway[id(source)] = source


def note_reading(source: object, had_batches: bool) -> bool:
    """Whether that may have used it up."""
    _left_halfway.pop(id(source), None)
    if not isinstance(source, Iterator):
        return not _holds_its_rows(source)
    if not had_batches and id(source) in _used:
        raise InvalidArgument(f"an earlier call has used up this {type(source).__name__}: open it anew")
    if had_batches and type(source).__weakrefoffset__:
        _used[id(source)] = source
    return True
