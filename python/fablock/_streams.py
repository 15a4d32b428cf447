"""What Python knows about an Arrow stream, and Arrow's C interface does not tell.

A batch may have other types than its stream declares, and would be stored as garbage. And if a stream can be
read only once, a second append of it would succeed, and store nothing.
"""

from __future__ import annotations

import weakref
from collections.abc import Callable, Iterator, Sized
from typing import Any

from fablock.errors import InvalidArgument

_used: weakref.WeakValueDictionary[int, object] = weakref.WeakValueDictionary()
_left_halfway: weakref.WeakValueDictionary[int, object] = weakref.WeakValueDictionary()


def types_each_batch(source: object) -> bool:
    """Whether it is a reader like pyarrow's, which gives each batch with that batch's own schema."""
    schema = getattr(source, "schema", None) if hasattr(source, "read_next_batch") else None
    return hasattr(schema, "__arrow_c_schema__")


def _is_a_copy(column: Any, index: Any) -> bool:
    if column.ndim != 1:
        return False
    if column.dtype == index.dtype:  # Some types of columns cannot be made into an index.
        values = column.to_frame("index").set_index("index").index
        if values.dtype == index.dtype:
            return bool(index.equals(values))
    # Between two types, equals() may round, or call equal values different.
    same_nulls = bool((index.isna() == column.isna().to_numpy()).all())
    return same_nulls and bool(index.dropna().tolist() == column.dropna().tolist())


def _differing_index(name: object) -> InvalidArgument:
    return InvalidArgument(f"both a column and the index are named '{name}', and their values differ")


class _ExportedIndexes:
    """Compares pyarrow's rows with an index that is named as a column, which only their metadata names."""

    def __init__(self) -> None:
        self._rows = 0
        self._differing: dict[object, int] = {}  # The evenly spaced ones, with their lengths.

    def add(self, rows: Any) -> None:
        """Takes a table, or the next batch of one."""
        first, self._rows = self._rows, self._rows + len(rows)
        try:
            frame = rows.schema.pandas_metadata or {}
            indexes = list(frame.get("index_columns", ()))
            names = {column.get("field_name"): column.get("name") for column in frame.get("columns", ())}
        except (AttributeError, TypeError, ValueError):  # That is not the metadata of a frame.
            return
        for index in indexes:
            name = index.get("name") if isinstance(index, dict) else names.get(index)
            if name is None or name == index or rows.schema.names.count(str(name)) != 1:
                continue
            column = rows.column(str(name))
            if isinstance(index, dict):
                values = range(index["start"], index["stop"], index["step"])
                if self._rows <= len(values) and column.to_pylist() != list(values[first:self._rows]):
                    self._differing[name] = len(values)
                continue
            copy = rows.column(index) if index in rows.schema.names else column
            if not column.equals(copy) and column.to_pylist() != copy.to_pylist():
                raise _differing_index(name)

    def finish(self) -> None:
        """With another length a range is no longer these rows' index, and pyarrow ignores it too."""
        for name, length in self._differing.items():
            if length == self._rows:
                raise _differing_index(name)


def _refuse_objects(frame: Any) -> None:
    """Polars exports a column of Python objects as their addresses, which pass for binary values."""
    for name, kind in getattr(frame, "schema", {}).items():
        if str(kind) == "Object":
            raise InvalidArgument(f"the Polars column '{name}' holds Python objects: convert them first")


def with_index(source: Any) -> object:
    """pandas exports no values for an evenly spaced index, and no name for one that is named as a column."""
    if "polars" in _makers(source):
        _refuse_objects(source)
    if "pyarrow" in _makers(source) and hasattr(source, "column"):
        indexes = _ExportedIndexes()
        indexes.add(source)
        indexes.finish()
    index = getattr(source, "index", None) if "pandas" in _makers(source) else None
    if index is None:
        return source
    evenly_spaced = []
    for name in (name for name in index.names if name is not None):
        if source.ndim == 1:
            raise InvalidArgument(f"a Series does not export its index '{name}': make it a frame first")
        if sum(other is not None and str(other) == str(name) for other in index.names) > 1:
            raise InvalidArgument(f"two levels of the index are named '{name}'")
        level = index.get_level_values(0 if index.nlevels == 1 else name)  # A name may be a number.
        if name in source and not _is_a_copy(source[name], level):
            raise _differing_index(name)
        if name not in source and type(level).__name__ == "RangeIndex":
            evenly_spaced.append(name)
    if not evenly_spaced:
        return source
    if index.nlevels == 1:
        return source.reset_index()
    # pandas would take a name that is a number for a level's position.
    spelled = index.set_names([None if name is None else str(name) for name in index.names])
    return source.set_axis(spelled).reset_index(level=[str(name) for name in evenly_spaced])


def batches_of(reader: Any) -> Callable[[], object]:
    """Each call of the result gives the capsules of a batch's schema and its array, or None at the end."""
    indexes = _ExportedIndexes()

    def next_batch() -> object:
        try:
            batch = reader.read_next_batch()
        except StopIteration:
            indexes.finish()
            return None
        if "pyarrow" in _makers(batch):
            indexes.add(batch)
        return batch.__arrow_c_array__()

    return next_batch


def _makers(source: object) -> set[str]:
    return {kind.__module__.partition(".")[0] for kind in type(source).__mro__}


def _holds_its_rows(source: object) -> bool:
    """A length is not enough: a query has one too, and may read from a stream."""
    makers = _makers(source)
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
