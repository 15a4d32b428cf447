"""Turns a Parquet file into Arrow's plain buffers and back, for `fablock import` and `export`.

The command has this text inside it, so it needs only pyarrow. Its argument is a verb. The file is
descriptor 3, and descriptor 4 has a request in JSON. Batches pass through standard input or output: a count
of rows, and then each column's validity, offsets and values, each after its size. A count of 0 ends them.
Those numbers have 64 bits.
"""

import json
import os
import re
import signal
import struct
import sys
from collections.abc import Iterator
from typing import Any

NUMBER = struct.Struct("=Q")
FILE, REQUEST = 3, 4
# Parquet has no timestamps in seconds and no date64, so a column notes its type under this key.
OWN_TYPE = b"fablock.type"
MOST_ROWS_IN_A_BATCH = 65536
BYTES_IN_A_ROW_GROUP = 32 << 20
NO_PYARROW = 69

signal.signal(signal.SIGINT, signal.SIG_DFL)
signal.signal(signal.SIGPIPE, signal.SIG_DFL)
try:
    import pyarrow as pa
    import pyarrow.parquet as pq
except ImportError as missing:
    print(f"{sys.executable}: {missing}", file=sys.stderr)
    sys.exit(NO_PYARROW)


def type_named(name: str) -> Any:
    if match := re.fullmatch(r"timestamp\[(\w+)(?:, tz=(.*))?\]", name):
        return pa.timestamp(*match.groups())
    if match := re.fullmatch(r"(decimal\d+)\((\d+), (-?\d+)\)", name):
        return getattr(pa, match[1])(int(match[2]), int(match[3]))
    if match := re.fullmatch(r"fixed_size_binary\[(\d+)\]", name):
        return pa.binary(int(match[1]))
    return pa.type_for_alias(name)


def type_in_the_pipe(name: str) -> Any:
    return type_named(name.removeprefix("large_"))


def name_of(kind: Any) -> str:
    return str(kind.value_type if pa.types.is_dictionary(kind) else kind).removesuffix("_view")


def family_of(kind: Any) -> str:
    """A value may be converted only within its own."""
    name = name_of(kind)
    if name.startswith("timestamp"):
        return "instant" if "tz=" in name else "time"
    if re.match("u?int|decimal|double|float|halffloat", name) and not name.startswith("interval"):
        return "number"
    return next((word for word in ("string", "binary", "date") if word in name), name)


def open_file() -> Any:
    return pq.ParquetFile(os.fdopen(FILE, "rb"), buffer_size=1 << 20, pre_buffer=False)


def describe(_: object) -> None:
    def type_of(field: Any) -> str:
        return str((field.metadata or {}).get(OWN_TYPE, b"").decode()) or name_of(field.type)

    fields = open_file().schema_arrow
    print(json.dumps([dict(name=each.name, type=type_of(each), nullable=each.nullable) for each in fields]))


def converted(values: Any, column: Any, first_row: int) -> Any:
    """A failure names the first row that it is for."""
    wanted = type_in_the_pipe(column["type"])
    try:
        rounds = pa.types.is_floating(values.type) and pa.types.is_decimal(wanted)
        if values.null_count < len(values) and (rounds or family_of(values.type) != family_of(wanted)):
            raise ValueError(f"the file has {values.type}, and the dataset {column['type']}")
        if values.null_count > 0 and not column["nullable"]:
            raise ValueError("there is no value, and the column cannot be null")
        result = pa.nulls(len(values), wanted) if values.null_count == len(values) else values.cast(wanted)
        result.validate(full=True)
        return pa.concat_arrays([result])  # The copy's buffers start with its first row.
    except (ValueError, pa.ArrowException) as error:
        if len(values) == 1:
            raise LookupError(f"row {first_row + 1}, column '{column['name']}': {error}") from None
        half = len(values) // 2
        converted(values[:half], column, first_row)
        converted(values[half:], column, first_row + half)
        raise


def batches_from(request: Any) -> Iterator[tuple[int, Any]]:
    """Each has about the bytes that were asked for, and comes with the number of its first row."""
    file, row, names = open_file(), 0, [column["name"] for column in request["columns"]]
    for number in range(file.num_row_groups):
        group = file.metadata.row_group(number)
        if row + group.num_rows <= request["from"]:
            row += group.num_rows
            continue
        fitting = request["bytes"] * group.num_rows // max(group.total_byte_size, 1)
        for batch in file.iter_batches(max(1, min(fitting, MOST_ROWS_IN_A_BATCH)), [number], names):
            step = max(1, request["bytes"] * len(batch) // max(batch.nbytes, 1))
            for start in range(max(request["from"] - row, 0), len(batch), step):
                yield row + start, batch.slice(start, step)
            row += len(batch)


def read(request: Any) -> None:
    out = sys.stdout.buffer
    for first_row, batch in batches_from(request):
        arrays = [converted(batch.column(each["name"]), each, first_row) for each in request["columns"]]
        out.write(NUMBER.pack(len(batch)))
        for array in arrays:
            buffers = array.buffers()
            for buffer in (buffers[0], buffers[1] if len(buffers) == 3 else None, buffers[-1]):
                out.write(NUMBER.pack(0 if buffer is None else buffer.size))
                out.write(b"" if buffer is None else buffer)
    out.write(NUMBER.pack(0))


def write(request: Any) -> None:
    def take_number() -> int:
        return int(NUMBER.unpack(sys.stdin.buffer.read(NUMBER.size))[0])

    def take_array(name: str, stored: Any, rows: int) -> Any:
        validity, offsets, values = (pa.py_buffer(sys.stdin.buffer.read(take_number())) for _ in range(3))
        kind = type_in_the_pipe(name)
        buffers = [validity if validity.size else None, *([offsets] if kind.num_buffers == 3 else []), values]
        return pa.nulls(rows) if name == "null" else pa.Array.from_buffers(kind, rows, buffers).cast(stored)

    columns = request["columns"]
    schema = pa.schema(pa.field(each["name"], type_named(each["type"].replace("date64", "date32")),
                                each["nullable"], {OWN_TYPE: each["type"]}) for each in columns)
    with os.fdopen(FILE, "wb") as file, pq.ParquetWriter(file, schema) as writer:
        batches: list[Any] = []
        rows, size = 1, 0
        while rows != 0:
            if rows := take_number():
                arrays = [take_array(each["type"], field.type, rows) for each, field in zip(columns, schema)]
                batches.append(pa.RecordBatch.from_arrays(arrays, schema=schema))
                size += batches[-1].nbytes
            if batches and (rows == 0 or size >= BYTES_IN_A_ROW_GROUP):
                writer.write_table(pa.Table.from_batches(batches))
                batches, size = [], 0


try:
    {"describe": describe, "read": read, "write": write}[sys.argv[1]](json.load(open(REQUEST, "rb")))
except (OSError, LookupError, ValueError, struct.error, pa.ArrowException) as failure:
    sys.exit(str(failure))
