"""Large batches in which few rows have a value for an added column."""

import fablock
import pyarrow as pa
import pytest
from fablock import errors

SIZE = 16 << 20


@pytest.fixture
def events(tmp_path):
    fablock.format(tmp_path / "region", peers=2, domains=4, size=2**26, dead_after=600, profile="free")
    with fablock.Table(tmp_path / "region") as table:
        dataset = table.dataset("events", {"id": "int64"}, SIZE)
        dataset.keep(bytes=SIZE)
        dataset.add_column("trace", "fixed_size_binary[16]")
        yield dataset


def sparse(rows):
    traces = pa.concat_arrays([pa.array([b"x" * 16], pa.binary(16)), pa.nulls(rows - 1, pa.binary(16))])
    return pa.table({"id": pa.repeat(7, rows), "trace": traces})


def test_sparse_added_column_jams_kept_dataset(events):
    batch = sparse(200_000)
    for _ in range(20):
        events.append(batch)
    first, end = events.bounds()
    assert end == 20 * len(batch) and 0 < first < end - 5 * len(batch)


def test_a_sparse_batch_is_judged_by_what_it_stores(events):
    events.append(sparse(SIZE // 16))
    with pytest.raises(errors.InvalidArgument, match="even when it is empty"):
        events.append(sparse(SIZE // 8))
    assert events.bounds() == (0, SIZE // 16)
